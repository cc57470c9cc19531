"""A cluster on this machine, run by `allback up`."""

from __future__ import annotations

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import weakref
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from . import _native, _output
from ._client import COMMAND, Client, _close_clients, check_not_loading
from .errors import AllbackError

if TYPE_CHECKING:
    from _typeshed import StrPath

LOGS_KEPT = 20

# What ends the processes of each cluster that has not been closed, with the process that has started it.
_open: dict[ExitStack, int] = {}


class LocalCluster(Client):
    """Starts a cluster on this machine, and is its client. Closing it leaves no process behind.

    It is the real thing: three bank replicas that sync to disk, and workers that are restarted if
    they die. What tasks print appears here, and is kept in the folder `logs`. It has
    credentials, so the machine's other users cannot join it.
    """

    def __init__(
        self,
        workers: int | None = None,
        *,
        slots: int = 1,
        pools: Mapping[str, int] | None = None,
        memory_budget: int | str | None = None,
        dir: StrPath | None = None,
        modules: Sequence[str] | None = None,
        ship: bool | StrPath = True,
        data: StrPath | Sequence[StrPath] = (),
    ) -> None:
        """
        `workers` are processes, by default one for each core. Each runs `slots` tasks at once, and holds
        `memory_budget` bytes of tables. With `dir`, jobs and pins outlast the cluster, and the next one
        resumes them. `ship` and `data` are as for a `Client`. For jobs that are not shipped, the workers
        import `modules`, given by name or path. `pools` adds so many more workers for each pool.
        """
        check_not_loading()
        if not (ship or modules):
            raise ValueError("with ship=False, name the `modules` that have the tasks")
        self._choose(ship, data)
        worker = [str(COMMAND), "worker", *(f"--python={it}" for it in modules or ())]
        pooled = [f"--pools={name}" for name, count in (pools or {}).items() for _ in range(count)]
        workers = (workers or _native.cores()) + len(pooled)
        flags = [f"--workers={workers}", f"--slots={slots}", "--allow-programs", *pooled]
        flags += [f"--memory-budget={memory_budget}"] if memory_budget else []
        with ExitStack() as cleanup:
            if dir is None:
                # /tmp is often in memory.
                parent = os.environ.get("TMPDIR", "/var/tmp")
                dir = tempfile.mkdtemp("", "allback-", os.path.abspath(parent))
                cleanup.callback(weakref.finalize(self, _remove, dir, os.getpid()))
                cleanup.callback(self._keep_logs)
                flags.append(f"--keys-in={dir}")
            self.dir = Path(dir).absolute()
            self.logs = self.dir / "logs"
            join = _up([f"--dir={self.dir}", *flags, "--", *worker], cleanup)
            self._connect(join, self.dir / "credentials", timeout=60)
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        """Ends the cluster's processes, and removes its folder but for the logs, unless that was given."""
        if self._pid == os.getpid():
            with self._cleanup:
                super().close()

    def _keep_logs(self) -> None:
        """Moves them out of a temporary folder, to those of the last few clusters."""
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        kept = Path(state, "allback", "logs")
        with suppress(OSError):
            kept.mkdir(parents=True, exist_ok=True)
            # What tasks print is as private as the folder that it comes from.
            kept.chmod(0o700)
            name = f"{time.strftime('%Y-%m-%d-%H%M%S')}-{self.dir.name}"
            self.logs = Path(shutil.move(self.logs, kept / name))
            for old in sorted(kept.glob("*-allback-*"))[:-LOGS_KEPT]:
                shutil.rmtree(old)


def _remove(folder: StrPath, owner: int) -> None:
    """A forked child comes here too, as it drops the cluster or exits."""
    if os.getpid() == owner:
        # A prover may have made some read-only.
        for parent, names, _ in os.walk(folder):
            for inner in (Path(parent, it) for it in names):
                with suppress(OSError):
                    if not inner.is_symlink():
                        inner.chmod(0o700)
        shutil.rmtree(folder, ignore_errors=True)


@atexit.register
def _end_clusters() -> None:
    """Their guards would do so too, but the script's next run could find a folder still in use."""
    if own := [it for it, owner in _open.copy().items() if owner == os.getpid()]:
        # That cancels the jobs of `run`, and so needs the clusters.
        _close_clients()
        for ending in own:
            ending.close()


def _forget(ending: ExitStack) -> None:
    """With `_open.pop`, a cluster would refer to `_open`, and a job whose code names it would try to ship that."""
    del _open[ending]


def _up(arguments: list[str], cleanup: ExitStack) -> str:
    """Starts `allback up`, and returns its addresses once the cluster is ready."""
    errors = cleanup.enter_context(tempfile.TemporaryFile("w+", errors="replace"))  # noqa: SIM115
    with open(os.dup(1), "wb") as stdout, open(os.dup(2), "wb") as stderr:
        env = {
            **os.environ,
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
            "ALLBACK_PYTHON": sys.executable,
            _output.STDOUT: str(stdout.fileno()),
            _output.STDERR: str(stderr.fileno()),
        }
        # In a session of its own it does not get Ctrl-C, which is for the program to handle.
        up = subprocess.Popen(
            [COMMAND, "up", "--json", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=errors,
            env=env,
            pass_fds=[stdout.fileno(), stderr.fileno()],
            start_new_session=True,
        )
    ending = cleanup.enter_context(ExitStack())
    _open[ending] = os.getpid()
    ending.callback(_forget, ending)
    ending.enter_context(up)
    ending.callback(up.terminate)
    # The guard ends the cluster if this process dies without a word.
    guard = subprocess.Popen(
        ["sh", "-c", f"read -r _ || kill {up.pid}"], stdin=subprocess.PIPE, start_new_session=True
    )
    ending.callback(guard.communicate, b"\n")

    assert up.stdout
    description = json.loads(up.stdout.readline() or "{}")
    if "join" not in description:
        up.wait()
        errors.seek(0)
        raise AllbackError(f"the cluster did not start: {description.get('error', errors.read())}")
    return str(description["join"])
