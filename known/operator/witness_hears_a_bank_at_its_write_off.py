# Promise: a bank that is written off answers for no job. Needs nft, and a network namespace of its own.
# Bank 2 tells the command that it misses bank 1, which spares the wait for the lease. It then hears bank 1 once more
# before the order is taken, and only the first bank looks again (bank/src/server/absence.rs: part_with).
# CONTROL=1: the cut between those two stays.
import os
import signal
import time

from rig import (
    CONTROL,
    create,
    has,
    need,
    no_scene,
    replica,
    run,
    seats,
    start,
    verdict,
)


def nft(command):
    run(command, program="nft")[0] == 0 or no_scene("nft")


def cut(bank):
    """Parts bank 1 from another, both ways. A connection is marked with its caller's group."""
    for one, other in (1, bank), (bank, 1):
        ports = f"{7400 + 10 * other}-{7402 + 10 * other}"
        for end in "dport", "sport":
            nft(
                f"add rule inet cuts bank{bank} ct mark {7400 + one} tcp {end} {ports} drop"
            )


def status_at_bank_1(name):
    """What a client is told on that side of the cuts."""
    os.setegid(7401)
    said = run("status", name, "--join", seats(1), "--connect-timeout", "2s")[1]
    os.setegid(0)
    return said


nft("add table inet cuts")
nft("add chain inet cuts marks { type filter hook output priority -1; }")
for bank in 0, 1, 2:
    nft(f"add chain inet cuts bank{bank} {{ type filter hook output priority 0; }}")
    nft(
        f"add rule inet cuts marks ct state new meta skgid {7400 + bank} ct mark set {7400 + bank}"
    )
    create(bank)
    os.setegid(7400 + bank)
    for n in range(3):
        replica(bank, n)
    os.setegid(0)
need(lambda: has(9), "three banks")
names = (f"job-{n}" for n in range(50))
name = next(it for it in names if '"1.' in run("submit", it, "task", "0", "--json")[1])
status_at_bank_1(name) or no_scene("a job at bank 1")

cut(0)
cut(2)
time.sleep(16)
status_at_bank_1(name) and no_scene("bank 1 answers behind both cuts")
# The operator is on the side of the first bank.
os.setegid(7400)
order = start("order", "allback", "write-off", "bank", 1)
os.setegid(0)
# It looks three times, and each look waits 2 s for that bank. This is amid the last.
time.sleep(5)
order.poll() is None or no_scene("it was paused too late")
order.send_signal(signal.SIGSTOP)
if not CONTROL:
    nft("flush chain inet cuts bank2")
    need(lambda: status_at_bank_1(name), "bank 1 is a home again")
    time.sleep(1)
    cut(2)
order.send_signal(signal.SIGCONT)
code = order.wait(60)
answer = code == 0 and status_at_bank_1(name)
verdict(
    bool(answer),
    f"the write-off has exited with {code}, and then bank 1 said: {answer!r:.80}",
)
