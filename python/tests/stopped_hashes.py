"""Makes the archive of a stopped cluster whose results and running jobs have objects that store their hashes.

    python stopped_hashes.py stopped/COMMIT-hashes.tar.xz

Run it with the package of a release. Add an archive for each release, and never replace one.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from stopped_cluster import JOIN, client, cluster

from allback._local import COMMAND

TASKS = """\
import os, time
import allback

SYMBOLS = {}

class Term:
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.key == other.key

class Plain(Term):
    def __init__(self, key):
        self.key = key
        self._hash = hash((key, ()))

class Mixed(Term):
    def __init__(self, key):
        self.key = key
        self._hash = 31 * hash(key) % (1 << 60)

class Lazy(Term):
    def __init__(self, key):
        self.key, self._hash = key, None
    def __hash__(self):
        if self._hash is None:
            self._hash = hash(self.key + "?")
        return self._hash

class Symbol(Term):
    def __init__(self, key):
        self.key = key
        self._hash = hash((key, SYMBOLS.setdefault(key, len(key))))

class Clause(Term):
    def __init__(self, line):
        self.key = tuple(sorted(map(int, line.split())))
        self._hash = (31 * hash(self.key) + 1) % (1 << 60)

class Vertices:
    def __init__(self, mask=0): self.mask = mask
    def __hash__(self): return self.mask
    def __eq__(self, other): return self.mask == other.mask

def clique(line):
    return Vertices(sum(1 << 40 + int(it) for it in line.split()))

KINDS = {it.__name__: it for it in (Plain, Mixed, Lazy, Symbol, Clause, clique)}

def made(kind):
    return {KINDS[kind](line) for line in ("1 2", "3")}

@allback.task
def first(cx, kind, is_held):
    cx.spawn(step, kind, made(kind), 2, is_held)

@allback.task
def step(cx, kind, terms, left, is_held):
    if is_held and left == 1 and "HOLD" in os.environ:
        # A held task would take a slot from the other jobs.
        time.sleep(0.05)
        return cx.spawn(step, kind, terms, left, is_held)
    assert terms == made(kind)
    cx.add("found")
    if left:
        cx.spawn(step, kind, terms, left - 1, is_held)
    else:
        cx.emit(terms)
"""

FILL = """\
import json, subprocess, time
import allback, tasks
from allback._local import COMMAND

for way in "shipped", "installed", "program":
    with allback.Client(ship=way == "shipped") as client:
        for name, kind, is_held in (
            (f"{way} {kind} {state}", kind, state == "running")
            for state in ("done", "running") for kind in tasks.KINDS
        ):
            if way == "program":
                words = "submit", name, "first", json.dumps([kind, is_held]), "--program=tasks.py"
                subprocess.run([COMMAND, *words], check=True)
            else:
                client.submit(name, tasks.first, kind, is_held)
            if not is_held:
                client.job(name).wait(120)
            while is_held and not client.job(name).status().counters.get("found"):
                time.sleep(0.05)
"""


def make(top: Path) -> None:
    os.environ.update(HOLD="1", PYTHONDONTWRITEBYTECODE="1")
    (top / "project").mkdir()
    (top / "project/tasks.py").write_text(TASKS)
    create = "bank", "create", f"--dir={top}/first", "--bank=0", f"--peers={JOIN}"
    subprocess.run([COMMAND, *create], check=True)
    with cluster(top, ["first"]):
        time.sleep(5)
        client(top, FILL)
        subprocess.run([COMMAND, "stop", f"--join={JOIN}"], check=True)
        time.sleep(2)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(Path(folder))
        flags = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--sparse"]
        subprocess.run(["tar", "-cJf", sys.argv[1], *flags, "-C", folder, "."], check=True)
