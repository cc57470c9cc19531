# Promise: "a name never means two jobs". Needs a network namespace of its own (ports 7400-7412). The
# only other bank is written off behind a cut, which needs nft. It goes on while the first is down.
# Clients with both in --join believe it.
# Expected: calls wait or give up. Got: `wait` gives the lost job's result, and `submit` confirms
# jobs that then vanish.
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL, top, started = os.environ.get("CONTROL") == "1", tempfile.mkdtemp(), []


def end(code, text):
    print(["ok:", "BUG:", "no scene:"][code], text, flush=True)
    for it in started:
        it.kill()
        it.wait()
    time.sleep(0.3)
    shutil.rmtree(top, ignore_errors=True)
    os._exit(code)


sys.excepthook = lambda *error: (traceback.print_exception(*error), end(2, "an error"))


def nft(command):
    subprocess.run(["nft", command], check=True)


def start(*words, group=None):
    log = open(f"{top}/log", "a")
    command = ["allback", *map(str, words)]
    started.append(subprocess.Popen(command, cwd=top, stdout=log, stderr=log, group=group))
    return started[-1]


def run(*words):
    it = subprocess.run(
        ["allback", *map(str, words), "--json"], cwd=top, capture_output=True, text=True, timeout=50
    )
    return it.returncode, [json.loads(line) for line in it.stdout.splitlines()]


def need(test, what):
    limit = time.time() + 40
    while not test():
        time.sleep(0.1)
        time.time() < limit or end(2, what)


def seats(bank):
    return [f"127.0.0.1:{7400 + 10 * bank + n}" for n in range(3)]


def create(bank):
    run("bank", "create", "--bank", bank, "--dir", f"b{bank}-0", "--peers", ",".join(seats(bank)))


def replicas(bank):
    return [
        start(
            "bank",
            "--bank",
            bank,
            "--dir",
            f"b{bank}-{n}",
            "--listen",
            at,
            "--domain",
            n,
            "--join",
            ",".join(seats(0)),
            group=7400 + 10 * bank,
        )
        for n, at in enumerate(seats(bank))
    ]


def kill(processes):
    for it in processes:
        it.kill()
        it.wait()


def has(healthy, workers):
    code, out = run("status", "--connect-timeout", "3s")
    banks = out[0]["banks"] if code == 0 else []
    return (
        sum(it["healthy"] for b in banks for it in b["replicas"]),
        sum(len(b["workers"]) for b in banks),
    ) == (healthy, workers)


os.environ["ALLBACK_JOIN"] = ",".join(seats(0) + seats(1))
PROVER = (
    'echo allback 2 say; while read -r _ n _ _ _ a; do echo "$n emit : $a"; echo "$n done"; done'
)
create(0)
create(1)
first, second = replicas(0), replicas(1)
start("worker", "--bank", 0, "--slots", 1, "--", "sh", "-c", PROVER)
need(lambda: has(6, 1), "the cluster")
time.sleep(1)
job = next(
    f"j{n}"
    for n in range(99)
    if run("submit", f"j{n}", "say", 1, "--wait")[1][-1]["id"].startswith("1.")
)
# Each bank dials the other, so the second's calls are told from the rest by its group.
RULES = "tcp dport 7410-7412 drop; tcp dport 7400-7402 meta skgid 7410 drop"
OWN = "tcp dport 7410-7412 meta skgid 7410 accept"
nft(f"table ip cut {{ chain out {{ type filter hook output priority 0; {OWN}; {RULES}; }}; }}")
need(lambda: run("write-off", "bank", 1)[0] == 0, "the write-off")
assert run("submit", job, "say", 2, "--wait")[1][0] == {"result": 2}
kill(first)
kill(second if CONTROL else [])
nft("delete table ip cut")
time.sleep(2)
code, read = run("wait", job, "--connect-timeout", "3s")
tries = {
    f"new{n}": start("submit", f"new{n}", "say", 3, "--connect-timeout", "3s") for n in range(8)
}
time.sleep(6)
confirmed = [name for name, it in tries.items() if it.poll() == 0]
replicas(0)
need(lambda: has(3, 1), "the first bank's return")
time.sleep(3)
lost = [name for name in confirmed if run("status", name)[0] != 0]
end(
    int(bool(lost) or {"result": 1} in read),
    f"`wait {job}` exited with {code} and gave {read[0]} (2 is right); confirmed and then unknown: {lost}",
)
