# An empty replica that reaches nobody at its `--join` believes two callers with different
# credentials on who is revoked (replica/src/revocations.rs). CONTROL=1: the two share one.
import os

from rig import CONTROL, address, create, has, need, no_scene, replica, run, status, top, until, verdict


def must(*words):
    code, _, error = run(*words)
    code == 0 or no_scene(error)


must("credentials", "cr")
os.environ["ALLBACK_CREDENTIALS"] = f"{top}/cr"
create(0, 1)
bank = replica(0, 0)
need(lambda: has(1), "the bank")
for name in "one", "two":
    must("credentials", "cr", "--add", name, "--role", "replica")
    must("revoke", f"cr/{name}")
bank.kill()
bank.wait()
replica(0, 3)
others = ",".join(address(0, n) for n in (1, 2, 3))
must("bank", "create", "--dir", "data/b0-1", "--peers", others)
for n, name in (1, "one"), (2, "one" if CONTROL else "two"):
    replica(0, n, "--join", others, "--credentials", f"{top}/cr/{name}")
serves = until(lambda: status("--join", others), 15)
verdict(bool(serves), "the spare " + ("has taken their log" if serves else "keeps them out"))
