"""`allback worker --python` and `LocalCluster` run `python -Pm allback._worker MODULE...`.

It takes its options from the environment.
"""

import gc
import json
import os
import posix
import signal
import sys
import threading
import time
import traceback
from collections.abc import Sequence
from typing import NoReturn

from . import _modules, _native, _pickling
from ._context import Context
from ._task import TASKS
from .errors import AllbackError

# A verdict's reason is cut at 4 KiB, and a traceback's end matters most.
TRACEBACK_BYTES = 3500


def main(modules: list[str]) -> NoReturn:
    if stdout := os.environ.pop("ALLBACK_PYTHON_STDOUT", None):
        os.dup2(int(stdout), 1)
        os.close(int(stdout))
    sys.stdout = open(1, "w", buffering=1, closefd=False)  # noqa: SIM115
    sys.path.append(os.getcwd())
    # Before the tasks are imported, since they may change the folder or the variables.
    restart = [sys.executable, *sys.orig_argv[1:]], os.getcwd(), list(os.environ.items())
    # Before the tasks are imported, since they may take it by name.
    os._exit = report_and_exit
    _modules.load(modules)
    if not TASKS:
        sys.exit(f"error: {', '.join(modules)} defines no task")
    # The worker drains on SIGINT by itself.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    gc.freeze()
    threading.Thread(target=collect_cycles, daemon=True).start()
    try:
        _native.work([task._type for task in TASKS.values()], run, restart)
    except AllbackError as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        os._exit(1)
    sys.stdout.flush()
    # Threads may still be in tasks that were handed back, so the interpreter must not be finalized.
    os._exit(0)


def report_and_exit(status: int) -> NoReturn:
    """Stands in for `os._exit`, which would end the process without a word to the bank."""
    _native.report_exit()
    posix._exit(status)


def run(
    native: _native.Context, name: str, arguments: bytes, tables: Sequence[_native.TableRef]
) -> str | None:
    try:
        # No JSON begins as a pickle does.
        is_pickle = arguments.startswith(b"\x80")
        args, kwargs = _pickling.loads(arguments, tables) if is_pickle else from_json(arguments)
        result = TASKS[name].function(Context(native), *args, **kwargs)
        if result is not None:
            native.emit(result)
    except BaseException as error:  # noqa: BLE001
        frames = error.__traceback__ and error.__traceback__.tb_next
        text = "".join(traceback.format_exception(type(error), error, frames))
        return shorten(text.rstrip().encode(errors="backslashreplace"))
    return None


def from_json(text: bytes) -> tuple[list[object], dict[str, object]]:
    """The arguments of a first task from `allback submit`."""
    match json.loads(text):
        case None:
            return [], {}
        case dict(kwargs):
            return [], kwargs
        case list(args):
            return args, {}
        case only:
            return [only], {}


def shorten(text: bytes) -> str:
    if len(text) > TRACEBACK_BYTES:
        start = TRACEBACK_BYTES // 4
        text = text[:start] + b"\n[...]\n" + text[start - TRACEBACK_BYTES :]
    return text.decode(errors="ignore")


def collect_cycles() -> None:
    """An idle worker allocates nothing, so Python would never free a reference in a dead cycle."""
    while True:
        began = time.monotonic()
        gc.collect()
        time.sleep(max(5, 100 * (time.monotonic() - began)))


if __name__ == "__main__":
    main(sys.argv[1:])
