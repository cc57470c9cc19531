# A halted replica tells its callers why for a second, and exits. If no other bank hears that, only
# its own log has the reason, and `status` says that nothing answers.
import shutil

from rig import create, has, log, need, replica, run, top, verdict, worker


def restart(bank, source, target):
    bank.kill()
    bank.wait()
    shutil.rmtree(f"{top}/{target}", ignore_errors=True)
    shutil.copytree(f"{top}/{source}", f"{top}/{target}")
    return replica(0, 0)


create(0, 1)
bank = replica(0, 0)
need(lambda: has(1), "a bank")
bank = restart(bank, "data/b0-0", "old")
worker("w")
need(lambda: has(1, 1), "a witness")
bank = restart(bank, "old", "data/b0-0")
need(lambda: bank.poll() is not None and "halted" in log("b0-0"), "the halt")
said = "".join(run("status", "--connect-timeout", "3s")[1:])
verdict("halted" not in said, said)
