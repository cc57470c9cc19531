"""Programs that travel with their jobs: `programs.py NAME NUMBER` runs one, and fails if it ends wrongly.

Where the runtime cannot tell what was meant, it may fail the job. It must never give another answer.
The workers have the folder `installed` on their path, with an old edition of the package `solver`.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import allback

PATIENCE = 120


def expect(what, got, *right):
    if got not in right:
        sys.exit(f"{what} gave {got!r}, and not {right[0]!r}")


def run(name, task, *arguments, may_fail=False):
    """Ships a job, and gives its results and counters. A fence only makes it start again."""
    while True:
        with suppress(allback.Fenced), allback.Client(ship=True, timeout=PATIENCE) as client:
            made = [client.put(it) if isinstance(it, bytes) else it for it in arguments]
            name += "+"
            job = client.submit(name, task, *made)
            status = job.wait(check=False)
            results = list(job.results(check=False))
            with suppress(allback.NotFound):
                job.delete()
            if may_fail and status.verdict == "failed":
                return None
            expect(f"{task.__name__} ({status.reason})", status.verdict, "done")
            return results, dict(status.counters)


@allback.task
def wrap(cx, inner, left):
    assert bytes(cx.map(inner)) == b"%d" % (left + 1) * 5_000
    cx.add("steps")
    if left == 0:
        return "the end"
    cx.spawn(wrap.options(key=left), cx.put(b"%d" % left * 5_000, references=[inner]), left - 1)


def tables(name):
    expect("a line", run(name, wrap, b"21" * 5_000, 20), (["the end"], {"steps": 21}))


@allback.task
def count(cx, counter):
    cx.add(counter)


@allback.task
def overlap(cx):
    def expand(goal):
        time.sleep(0.1 * goal)
        with cx.scope(count, "continuations"):
            time.sleep(0.3)
            cx.spawn(count, "leaves")

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(expand, [0, 1]))
    for _ in range(10):
        cx.spawn(count, "leaves")


def threads(name):
    right = ([], {"leaves": 12, "continuations": 2})
    expect("scopes in two threads", run(name, overlap, may_fail=True), right, None)


@allback.task
def interrupted(cx, first, second):
    def time_is_up(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, time_is_up)
    with suppress(TimeoutError):
        signal.setitimer(signal.ITIMER_REAL, 0.002)
        cx.map(first)
        signal.setitimer(signal.ITIMER_REAL, 0)
    return bytes(cx.map(second)[:6]).decode()


def alarm(name):
    got = run(name, interrupted, b"first " * 2_000_000, b"second", may_fail=True)
    expect("a map after an alarm", got, (["second"], {}), None)


@allback.task
def ask(cx):
    with cx.scope(count, "answers"):
        cx.wait_for("a = a", prove)


@allback.task
def prove(cx):
    return "by reflexivity"


def lemma(name):
    with suppress(allback.Fenced), allback.Client(ship=True, timeout=PATIENCE) as client:
        job = client.submit_keeping_lemmas(name, ask)
        job.wait()
        found = job.lemma("a = a")
        job.delete()
        expect("a shipped job's lemma", found and found.results, ["by reflexivity"])


def edited(name):
    with tempfile.TemporaryDirectory() as folder:
        write_solver(Path(folder), name)
        sys.path.insert(0, folder)
        from solver.search.tasks import solve

        expect("an edited task", run(name, solve), ([name], {}))


def write_solver(folder, answer):
    (folder / "solver/search").mkdir(parents=True)
    (folder / "solver/__init__.py").touch()
    (folder / "solver/search/__init__.py").touch()
    source = f"import allback\n@allback.task\ndef solve(cx): return {answer!r}\n"
    (folder / "solver/search/tasks.py").write_text(source)


PROVER = r"""
echo allback 2 root leaf large
while read -r _ id type _ _ n; do
    case $type:$n in
    root:*) for i in 1 2 3 4 5 6 7 8 9 10 11 12; do echo "$id spawn leaf key=0 : $i"; done; answer=done ;;
    leaf:3) answer='error : the solver failed\ndone' ;;
    leaf:*) answer=done ;;
    large:*) answer='emit : 18446744073709551617\ndone' ;;
    esac
    printf "$answer\n" | sed "s/^/$id /"
done
"""


def run_prover(name, task):
    """Gives the command's exit code, and the job's results."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "prover.sh").write_text(PROVER)
        command = os.environ["ALLBACK"]
        submit = [command, "submit", name, task, "--wait", "--json", "--program", folder]
        ran = subprocess.run(
            [*submit, "--", "sh", "prover.sh"], stdout=subprocess.PIPE, check=False
        )
    subprocess.run([command, "delete", name], stdout=subprocess.DEVNULL, check=True)
    lines = map(json.loads, ran.stdout.splitlines())
    return ran.returncode, [line["result"] for line in lines if "result" in line]


def late_line(name):
    expect("a prover that says `done` after `error`", run_prover(name, "root"), (3, []))


def large_integer(name):
    code, results = run_prover(name, "large")
    expect("a prover's large integer", (code, results), (0, [2**64 + 1]), (3, []))


TRIALS = [tables, threads, alarm, lemma, edited, late_line, large_integer]

if __name__ == "__main__":
    if sys.argv[1:] == ["install"]:
        write_solver(Path("installed"), "the old answer")
    else:
        signal.alarm(PATIENCE)
        TRIALS[int(sys.argv[2]) % len(TRIALS)](sys.argv[1])
