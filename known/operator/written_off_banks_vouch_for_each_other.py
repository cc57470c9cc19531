# A bank that was down acts as a home once any other has let it in (bank/src/server/absence.rs), also
# one that was written off with it. Two such banks were killed, and return while the first is down.
# Expected: they answer for no job. Got: a lost job's result, and confirmed jobs that then vanish.
# CONTROL=1: only one of them returns.
import json
import os
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, seats, start, verdict, worker

PROVER = (
    'echo allback 2 say; while read -r _ n _ _ _ a; do echo "$n emit : $a"; echo "$n done"; done'
)


def said(*words):
    return [json.loads(line) for line in run(*words, "--json")[1].splitlines()]


def bank(number):
    return [replica(number, n, "--join", seats(0)) for n in range(3)]


def kill(processes):
    for it in processes:
        it.kill()
        it.wait()


for number in range(3):
    create(number)
os.environ["ALLBACK_JOIN"] = ",".join(map(seats, range(3)))
first, others = bank(0), bank(1) + bank(2)
worker("w", "--bank", 0, "--slots", 1, "--", "sh", "-c", PROVER)
need(lambda: has(9, 1), "the cluster")
time.sleep(2)
names = (f"j{n}" for n in range(99))
job = next(it for it in names if said("submit", it, "say", 1, "--wait")[-1]["id"].startswith("1."))
kill(others)
gone = {}


def is_written_off(number):
    if number not in gone or gone[number].poll():
        gone[number] = start(f"off{number}", "allback", "write-off", "bank", number)
    return gone[number].poll() == 0


need(lambda: is_written_off(1) & is_written_off(2), "the write-offs")
said("submit", job, "say", 2, "--wait")[0] == {"result": 2} or no_scene("the name's second job")
kill(first)
for number in [1] if CONTROL else [1, 2]:
    bank(number)
time.sleep(4)
read = said("wait", job, "--connect-timeout", "3s", "--timeout", "5s")
tries = {
    name: start(name, "allback", "submit", name, "say", 3, "--connect-timeout", "3s")
    for name in (f"new{n}" for n in range(8))
}
time.sleep(6)
confirmed = [name for name, it in tries.items() if it.poll() == 0]
bank(0)
need(lambda: has(3, 1), "the first bank's return")
time.sleep(3)
lost = [name for name in confirmed if run("status", name)[0] != 0]
verdict(
    bool(lost) or {"result": 1} in read,
    f"`wait {job}` gave {read[:1]} (2 is right); confirmed and then unknown: {lost}",
)
