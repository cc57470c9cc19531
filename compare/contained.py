"""Runs a command so that none of its processes or temporary files outlives it. Linux only."""

import contextlib
import ctypes
import os
import subprocess
import tempfile
from pathlib import Path

import psutil

PR_SET_CHILD_SUBREAPER = 36


class RunFailed(Exception):
    """The run gave an error, a wrong count, or no answer in time."""


def adopt_orphans() -> None:
    """Keeps daemons among our descendants when their parents end, so that we can find them."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "cannot adopt orphaned processes")


def run_contained(command: list[str], cwd: Path, timeout_s: float) -> str:
    """Returns the command's standard output."""
    with tempfile.TemporaryDirectory() as scratch:
        # Files, not pipes: a straggler that held a pipe open would make us wait for it.
        out, err = Path(scratch, "stdout"), Path(scratch, "stderr")
        env = {**os.environ, "TMPDIR": scratch, "RAY_TMPDIR": scratch}
        try:
            with out.open("w") as stdout, err.open("w") as stderr:
                subprocess.run(
                    command,
                    cwd=cwd,
                    env=env,
                    stdout=stdout,
                    stderr=stderr,
                    timeout=timeout_s,
                    check=True,
                )
        except subprocess.SubprocessError as error:
            tails = (path.read_text()[-2000:] for path in (out, err))
            raise RunFailed("\n".join([str(error), *tails])) from error
        finally:
            end_descendants()
        return out.read_text()


def end_descendants() -> None:
    while descendants := psutil.Process().children(recursive=True):
        for process in descendants:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(descendants, timeout=1)
