"""Jobs that share processes: `warm.py NAME NUMBER` runs some, and prints what each gave, for the judge.

In each round two owners run one edition of a program, beside a job that misbehaves. Then the program is edited.
An edition is one letter each in the program's code, in a file beside it, and in its arguments.
"""

from __future__ import annotations

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import allback

T = TypeVar("T")

PATIENCE = 120
LEAVES = 12
ROUNDS = 4
MISCHIEFS = ["hang", "crash", "err", "write"]

PYTHON = """
import os, subprocess, time
from pathlib import Path
import allback

@allback.setup
def configure(letter):
    global ARGUMENT, PROCESS
    ARGUMENT, PROCESS = letter, os.urandom(8).hex()

def reply(cx, job, index, mischief):
    while mischief == "hang" and not cx.is_cancelled():
        time.sleep(0.02)
    if mischief == "crash":
        os._exit(3)
    if mischief == "write":
        subprocess.run("chmod u+w data; printf X >data", shell=True)
    if mischief in ("hang", "err"):
        raise ValueError("a planned error")
    time.sleep(0.03)
    edition = "CODE" + Path("data").read_text() + ARGUMENT
    return dict(job=job, index=index, process=PROCESS, edition=edition)

@allback.task
def leaf(cx, job, index, mischief):
    return reply(cx, job, index, mischief)

@allback.task(batch=8, wait=0.02)
def row(batch):
    return [reply(cx, *arguments) for cx, arguments in batch]

@allback.task
def root(cx, job, leaves, mischief):
    for index in range(leaves):
        task = row if index % 2 else leaf
        cx.spawn(task.options(key=index), job, index, mischief if index < 2 else "none")
"""

PROVER = r"""
argument=$1 process=$(cat /proc/sys/kernel/random/uuid)
echo allback 2 root leaf
while read -r _ id type _ _ rest; do
    set -- $(echo "$rest" | tr -d '"')
    case $type:$3:$2 in
    root:*) for i in $(seq 0 $(($2 - 1))); do echo "$id spawn leaf key=$i : $1 $i $3"; done ;;
    leaf:hang:[01]) sleep 1000 ;;
    leaf:crash:[01]) exit 3 ;;
    leaf:err:[01]) echo "$id error : a planned error"; continue ;;
    leaf:write:[01]) chmod u+w data; printf X >data ;;
    leaf:*)
        sleep 0.03
        printf '%s emit : {"job": "%s", "index": %s, "process": "%s", "edition": "%s"}\n' \
            "$id" "$1" "$2" "$process" "CODE$(cat data)$argument" ;;
    esac
    echo "$id done"
done
"""


def persist(call: Callable[[], T]) -> T:
    while True:
        with suppress(allback.Fenced):
            return call()


class Project:
    def __init__(self, client: allback.Client, folder: Path, name: str, is_python: bool) -> None:
        self.client, self.folder, self.name, self.is_python = client, folder, name, is_python
        self.file = folder / ("prover.py" if is_python else "prover.sh")
        self.edition = "aaa"

    def edit(self, place: int) -> None:
        """Changes one letter, and neither the size nor the date of any file."""
        letters = list(self.edition)
        letters[place] = "a" if letters[place] == "b" else "b"
        self.edition = "".join(letters)
        source = (PYTHON if self.is_python else PROVER).replace("CODE", letters[0])
        files = {self.file: f"# {self.name}{source}", self.folder / "data": letters[1]}
        for path, text in files.items():
            path.write_text(text)
            os.utime(path, (1e9, 1e9))

    def submit(self, job: str, owner: str, mischief: str) -> None:
        if self.is_python:
            root = allback.Program(self.file, letter=self.edition[2]).root
            client = self.client.with_job_options(owner=owner)
            persist(lambda: client.submit(job, root, job, LEAVES, mischief))
            return
        task = [job, "root", f'"{job} {LEAVES} {mischief}"', "--owner", owner]
        program = ["--program", str(self.folder), "--", "sh", self.file.name, self.edition[2]]
        command = [os.environ["ALLBACK"], "submit", "--connect-timeout", "10m", *task, *program]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def collect(self, name: str, owner: str, **facts: Any) -> None:
        job = persist(lambda: self.client.job(name))
        status = persist(lambda: job.wait(check=False))
        replies = persist(lambda: list(job.results(check=False)))
        facts.update(job=name, owner=owner, edition=self.edition, size=LEAVES, replies=replies)
        print(json.dumps({**facts, "verdict": status.verdict, "reason": status.reason}), flush=True)
        with suppress(allback.NotFound):
            persist(job.delete)

    def round(self, name: str, mischief: str) -> None:
        """The first owner's jobs begin before, beside and after the one that misbehaves."""
        one, other, bad = f"{self.name}-one", f"{self.name}-other", f"{name}-{mischief}"
        sound = {f"{name}-before": one, f"{name}-other": other, f"{name}-beside": one}
        jobs = [(job, owner, "none") for job, owner in sound.items()]
        for job in [*jobs[:2], (bad, one, mischief), jobs[2]]:
            self.submit(*job)
        time.sleep(random.uniform(0.2, 2))
        persist(lambda: self.client.job(bad).cancel())
        sound[f"{name}-after"] = one
        self.submit(f"{name}-after", one, "none")
        self.collect(bad, one, misbehaves=True, is_beside_a_write=False)
        for job_name, owner in sound.items():
            is_beside = mischief == "write" and owner == one
            self.collect(job_name, owner, misbehaves=False, is_beside_a_write=is_beside)


def main(name: str, number: int) -> None:
    with tempfile.TemporaryDirectory() as folder, allback.Client(timeout=PATIENCE) as client:
        project = Project(client, Path(folder), name, is_python=number % 2 == 0)
        for turn, mischief in enumerate(random.sample(MISCHIEFS, ROUNDS)):
            if Path("finish").exists():
                break
            signal.alarm(PATIENCE)
            project.edit(turn % 3)
            project.round(f"{name}-{turn}", mischief)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
