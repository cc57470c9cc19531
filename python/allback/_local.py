"""A cluster on this machine, run by `allback up`."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING

from . import _modules
from ._client import Client, check_not_loading
from ._task import TASKS
from .errors import AllbackError

if TYPE_CHECKING:
    from _typeshed import StrPath

COMMAND = Path(__file__).parent / "bin" / "allback"


class LocalCluster(Client):
    """Starts a cluster on this machine, and is its client. Closing it leaves no process behind.

    It is the real thing: three bank replicas that sync to disk, and workers that are restarted if
    they die. What tasks print appears here.
    """

    def __init__(
        self,
        workers: int | None = None,
        *,
        slots: int = 1,
        memory_budget: int | str | None = None,
        dir: StrPath | None = None,
        modules: Sequence[str] | None = None,
    ) -> None:
        """
        `workers` are processes, by default one for each core. Each runs `slots` tasks at once, on
        threads, and holds `memory_budget` bytes of tables. With `dir`, jobs and pins outlast the
        cluster, and the next one resumes them. Workers import `modules`, given by name or path:
        by default, those that have defined a task so far.
        """
        check_not_loading()
        worker = [sys.executable, "-Pm", "allback._worker", *(modules or _modules_with_tasks())]
        flags = [f"--workers={workers or len(os.sched_getaffinity(0))}", f"--slots={slots}"]
        flags += [f"--memory-budget={memory_budget}"] if memory_budget else []
        with ExitStack() as cleanup:
            if dir is None:
                # /tmp is often in memory.
                parent = os.environ.get("TMPDIR", "/var/tmp")
                dir = cleanup.enter_context(tempfile.TemporaryDirectory("", "allback-", parent))
            self.dir = Path(dir).absolute()
            join = _up([f"--dir={self.dir}", *flags, "--", *worker], cleanup)
            credentials = self.dir / "credentials"
            self._connect(join, credentials if credentials.exists() else None, timeout=60)
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        """Ends the cluster's processes, and removes its folder unless that was given."""
        with self._cleanup:
            super().close()


def _modules_with_tasks() -> list[str]:
    """`__main__` comes first, if it has any."""
    functions = [task.function for task in TASKS.values()]
    functions.sort(key=lambda function: function.__module__ != "__main__")
    modules = list(dict.fromkeys(map(_modules.of, functions)))
    if not modules:
        raise AllbackError("define or import your tasks before you start the cluster")
    if None in modules:
        raise AllbackError("workers cannot import tasks from a notebook or prompt: use a file")
    return [module for module in modules if module]


def _up(arguments: list[str], cleanup: ExitStack) -> str:
    """Starts `allback up`, and returns its addresses once the cluster is ready."""
    errors = cleanup.enter_context(tempfile.TemporaryFile("w+", errors="replace"))  # noqa: SIM115
    with open(os.dup(1), "wb") as stdout:
        env = {
            **os.environ,
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
            "ALLBACK_PYTHON_STDOUT": str(stdout.fileno()),
        }
        # In a session of its own it does not get Ctrl-C, which is for the program to handle.
        up = subprocess.Popen(
            [COMMAND, "up", "--json", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=errors,
            env=env,
            pass_fds=[stdout.fileno()],
            start_new_session=True,
        )
    cleanup.enter_context(up)
    cleanup.callback(up.terminate)
    # The guard ends the cluster if this process dies without a word.
    guard = subprocess.Popen(
        ["sh", "-c", f"read -r _ || kill {up.pid}"], stdin=subprocess.PIPE, start_new_session=True
    )
    cleanup.callback(guard.communicate, b"\n")

    assert up.stdout
    description = json.loads(up.stdout.readline() or "{}")
    if "join" not in description:
        up.wait()
        errors.seek(0)
        raise AllbackError(f"the cluster did not start: {description.get('error', errors.read())}")
    return str(description["join"])
