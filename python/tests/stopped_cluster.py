"""Makes the archive of a stopped cluster with Python jobs, which every later release must open.

    python stopped_cluster.py stopped/COMMIT.tar.xz

Run it with the package of a release. Add an archive for each release, and never replace one.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from allback._local import COMMAND

# A stopped bank keeps its addresses. No other test has this part of the loopback network.
HOST = "127.65.14.1"
# The second is a spare of the first, and the last bank retires.
REPLICAS = {"first": (0, 7400), "spare": (0, 7401), "second": (1, 7402), "retired": (2, 7403)}
JOIN = f"{HOST}:7400"

TASKS = """\
import dataclasses, os, time
from pathlib import Path
import allback

@dataclasses.dataclass(frozen=True)
class Proof:
    goal: str
    steps: tuple

@allback.task
def search(cx, table, is_held):
    for problem in sorted(Path(__file__).with_name("problems").iterdir()):
        cx.spawn(prove, problem.name, table, is_held)

@allback.task
def prove(cx, name, table, is_held):
    goal = (Path(__file__).with_name("problems") / name).read_text()
    while is_held and int(name) >= 4 and "HOLD" in os.environ and not cx.is_cancelled():
        time.sleep(0.02)
    cx.add("proved")
    cx.emit(Proof(goal, tuple(cx.map(table))))
"""

FILL = """\
import time
import allback, tasks

for ship, prefix in (True, "shipped"), (False, "installed"):
    with allback.Client(ship=ship) as client:
        table = client.put(bytes([1, 2, 3]))
        client.submit(f"{prefix} done", tasks.search, table, False).wait()
        for state in "suspended", "running":
            job = client.submit(f"{prefix} {state}", tasks.search, table, True)
            while job.status().counters.get("proved") != 4:
                time.sleep(0.05)
            if state == "suspended":
                client.suspend(job.name, f"../{prefix}-copy", grace=0)
"""


@contextmanager
def cluster(top: Path, replicas: list[str]) -> Iterator[None]:
    """Runs these replicas and three workers on the folders in `top`."""
    with ExitStack() as stack:

        def start(*words: str) -> None:
            env = {**os.environ, "ALLBACK_PYTHON": sys.executable}
            process = subprocess.Popen([COMMAND, *words], cwd=top / "project", env=env)
            stack.enter_context(process)
            stack.callback(process.kill)

        for name in replicas:
            bank, port = REPLICAS[name]
            join = [] if name == "first" else [f"--join={JOIN}"]
            start("bank", f"--dir={top / name}", f"--bank={bank}", f"--listen={HOST}:{port}", *join)
        for n in range(3):
            bank = n % 2 if "second" in replicas else 0
            own = [f"--dir={top}/worker-{n}", f"--domain={n}", f"--bank={bank}", f"--join={JOIN}"]
            start("worker", *own, "--slots=6", "--python=tasks", "--allow-programs")
        yield


def client(top: Path, script: str) -> None:
    """Runs a client in the project that has the tasks."""
    (top / "project/main.py").write_text(
        "if __name__ == '__main__':\n" + "".join(f"    {it}\n" for it in script.splitlines())
    )
    env = {**os.environ, "ALLBACK_JOIN": JOIN}
    subprocess.run([sys.executable, "main.py"], cwd=top / "project", env=env, check=True)


def make(top: Path) -> None:
    def command(*words: str) -> None:
        subprocess.run([COMMAND, *words], check=True)

    os.environ.update(HOLD="1", PYTHONDONTWRITEBYTECODE="1")
    (top / "project/problems").mkdir(parents=True)
    (top / "project/tasks.py").write_text(TASKS)
    for n in range(6):
        (top / f"project/problems/{n}").write_text(f"goal {n}")
    for name, (bank, port) in REPLICAS.items():
        if name != "spare":
            command(
                "bank", "create", f"--dir={top / name}", f"--bank={bank}", f"--peers={HOST}:{port}"
            )
    with cluster(top, list(REPLICAS)):
        time.sleep(5)
        client(top, FILL)
        command("retire", "2", f"--join={JOIN}")
        command("stop", f"--join={JOIN}")
        time.sleep(2)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(Path(folder))
        flags = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--sparse"]
        subprocess.run(["tar", "-cJf", sys.argv[1], *flags, "-C", folder, "."], check=True)
