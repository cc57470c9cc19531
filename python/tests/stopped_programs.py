"""Makes the archive of a stopped cluster with a job for each way to ship. See `stopped_cluster.py`.

python stopped_programs.py stopped/COMMIT-programs.tar.xz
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
import dataclasses, os, time
from pathlib import Path
import allback

PROBLEMS, DEPTH = Path(__file__).with_name("problems"), 1

@dataclasses.dataclass(frozen=True)
class Proof:
    goal: str
    depth: int

@allback.task
def search(cx):
    cx.spawn_once(str(PROBLEMS), count)
    for problem in PROBLEMS.iterdir():
        cx.spawn(prove, problem)

@allback.task
def count(cx):
    cx.add("once")

@allback.task
def prove(cx, problem):
    if problem.name == "2" and "HOLD" in os.environ:
        # A held task would take a slot from the other jobs.
        time.sleep(0.05)
        return cx.spawn(prove, problem)
    assert problem.parent == PROBLEMS and open(f"problems/{problem.name}").read() == problem.read_text()
    cx.spawn_once(str(PROBLEMS), count)
    cx.add("proved")
    cx.emit(Proof(problem.read_text(), DEPTH))
"""

SET_UP = """\
import allback, tasks

@allback.setup
def configure(depth=1):
    tasks.DEPTH = depth
"""

PROVER = """\
echo allback 2 search prove
while read -r _ n type _ _ name; do
    if [ $type = search ]; then
        for it in $PWD/problems/*; do echo "$n spawn prove : $it"; done
    elif [ "${name##*/}$HOLD" = 21 ]; then
        sleep 0.05 && echo "$n spawn prove : $name"
    else
        grep -q goal $name && echo "$n add proved 1"
    fi
    echo $n done
done
"""

FILL = """\
import subprocess, time
import allback, tasks
from allback._local import COMMAND

WORDS = {"file": "tasks.py", "folder": ".", "prover": ". -- sh run.sh"}
with allback.Client() as client:
    tasks.DEPTH = 5
    for way in "shipped", "Program", *WORDS:
        for state in "suspended", "running":
            name = f"{way} {state}"
            if way == "shipped":
                client.submit(name, tasks.search)
            elif way == "Program":
                client.submit(name, allback.Program("set_up.py", depth=9).search)
            else:
                subprocess.run([COMMAND, "submit", name, "search", "--program", *WORDS[way].split()], check=True)
            while client.job(name).status().counters["proved"] != 2:
                time.sleep(0.05)
            if state == "suspended":
                client.suspend(name, f"../{way}-copy", grace=0)
"""


def make(top: Path) -> None:
    os.environ.update(HOLD="1", PYTHONDONTWRITEBYTECODE="1")
    (top / "project/problems").mkdir(parents=True)
    files = {f"problems/{n}": f"goal {n}" for n in range(3)}
    for name, text in {"tasks.py": TASKS, "set_up.py": SET_UP, "run.sh": PROVER, **files}.items():
        (top / "project" / name).write_text(text)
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
