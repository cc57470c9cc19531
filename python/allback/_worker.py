"""`allback worker --python` and `LocalCluster` run `python -Pm allback._worker MODULE...`.

It takes its options from the environment.
"""

import contextvars
import copy
import gc
import os
import posix
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType
from typing import Any, NoReturn

from . import _native, _output, _threads, _unshipped
from ._running import run
from ._task import TASKS
from .errors import AllbackError

# A child that a task has forked has no worker's threads.
PID = os.getpid()


def main(modules: list[str]) -> NoReturn:
    if stdout := os.environ.get(_output.STDOUT):
        os.dup2(int(stdout), 1)
    # For shipped programs.
    os.environ.setdefault("ALLBACK_PYTHON", sys.executable)
    if _unshipped.TEXTS not in os.environ:
        os.environ[_unshipped.TEXTS] = str(os.memfd_create("allback-texts", 0))
    # Before the tasks are imported, since they may change the folder or the variables.
    variables = list(os.environ.items())
    restart = [sys.executable, *sys.orig_argv[1:]], os.getcwd(), variables
    # Before the tasks are imported, since they may take it by name.
    os._exit = report_and_exit
    _output.capture(log)
    _threads.follow_starts()
    _unshipped.load(modules)
    # The worker drains on SIGINT by itself.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    prepare_for_forks()
    gc.freeze()
    threading.Thread(target=collect_cycles, daemon=True).start()
    types = [task._type for task in TASKS.values()]
    try:
        _native.work(types, with_this_context(run), restart)
    except AllbackError as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        os._exit(1)
    sys.stdout.flush()
    # Threads may still be in tasks that were handed back, so the interpreter must not be finalized.
    os._exit(0)


def with_this_context(function: Callable[..., str | None]) -> Callable[..., str | None]:
    """Gives each thread that calls it what imports have set for this one, like `decimal`'s precision."""
    values, thread = dict(contextvars.copy_context()), threading.local()
    if not values:
        return function
    # A lazy module would be imported for any of its attributes.
    modules = [vars(it) for it in list(sys.modules.values()) if type(it) is ModuleType]
    # What a module has under a name is shared anyway, and may be told by its identity.
    named = {id(it): it for module in modules for it in list(module.values())}

    def own(value: Any) -> Any:
        """It may be changed in place, so threads must not share it."""
        shared = dict(named)
        if hasattr(type(value), "copy"):
            # As after `context = decimal.getcontext()`.
            shared.pop(id(value), None)
        try:
            return copy.deepcopy(value, shared)
        except TypeError:
            # That is how numpy keeps its settings, which it only ever replaces.
            return value if type(value).__name__ == "PyCapsule" else value.copy()

    def call(*args: Any) -> str | None:
        if not hasattr(thread, "has_context"):
            thread.has_context = True
            for variable, value in values.items():
                # One that cannot be copied, such as a connection, is left for the thread to make.
                with suppress(Exception):
                    variable.set(own(value))
        return function(*args)

    return call


def prepare_for_forks() -> None:
    """A child that a task forks inherits the worker's handlers, its ports and its folder's lock.

    So it gets the usual handlers back, and ends with the worker, which could not restart otherwise.
    """
    handled = signal.SIGTERM, signal.SIGINT
    worker_has_ended, kept_open = os.pipe()
    forking = threading.local()

    def block() -> None:
        forking.is_worker = os.getpid() == PID
        # The worker's handler would swallow a signal that came just after the fork.
        forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, handled)

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, forking.mask)

    def begin_child() -> None:
        if forking.is_worker:
            os.close(kept_open)
            for number in handled:
                signal.signal(number, signal.SIG_DFL)
        _native.end_with_worker(worker_has_ended)
        unblock()

    os.register_at_fork(before=block, after_in_parent=unblock, after_in_child=begin_child)


def report_and_exit(status: int) -> NoReturn:
    """Stands in for `os._exit`, which would end the process without a word to the bank."""
    _native.report_exit()
    posix._exit(status)


def log(text: str) -> None:
    """Adds to the output of the task on this thread, or else of the only one that is running.

    It looks for the task on the stack, so that one that prints nothing pays nothing.
    """
    contexts = {}
    for thread, top in sys._current_frames().items():
        for frame, _ in traceback.walk_stack(top):
            if frame.f_code is run.__code__:
                contexts[thread] = frame.f_locals["native"]
    own = contexts.get(threading.get_ident())
    if (own or len(contexts) == 1) and os.getpid() == PID:
        with suppress(AllbackError):
            (own or contexts.popitem()[1]).log(text)


def collect_cycles() -> None:
    """An idle worker allocates nothing, so Python would never free a reference in a dead cycle."""
    while True:
        began = time.monotonic()
        gc.collect()
        time.sleep(max(5, 100 * (time.monotonic() - began)))


if __name__ == "__main__":
    main(sys.argv[1:])
