"""What can go wrong. A task need not catch any of these."""

import pickle
from collections.abc import Callable
from typing import ClassVar


class AllbackError(Exception):
    """The base of all of them."""


class JobFailed(AllbackError):
    """One of the job's tasks kept raising, or it went over a limit. The message says which."""


class JobStalled(AllbackError):
    """Only parked tasks are left of the job. That is no verdict: it waits for `retry` or `cancel`."""


class JobCancelled(AllbackError):
    """The job was cancelled, so its results and counters are not whole."""


class JobSuspended(AllbackError):
    """The job has left this cluster unfinished. It goes on wherever it is resumed."""


class Fenced(AllbackError):
    """This process was silent for too long, and its table references from before then are void.

    A task runs again elsewhere, and is not blamed. A client can carry on, but must put or look up
    its tables again.
    """


class Cancelled(AllbackError):
    """This run should stop: its job or scope is ending early, or its task is to run again."""


class _Hindrance(AllbackError):
    """An error that is no fault of its task. In a worker's process, `_hindrances` hears of its start and its end."""

    _watchers: ClassVar[tuple[Callable[[BaseException], None], ...]] = ()

    def __init__(self, *args: object) -> None:
        super().__init__(*args)
        if self._watchers:
            self._watchers[0](self)

    def __del__(self) -> None:
        if self._watchers:
            self._watchers[1](self)


class TablesFull(_Hindrance):
    """Mapped tables fill the machine's cache. The task runs again, and is not blamed."""


class Refused(AllbackError):
    """The cluster refused a request, and changed nothing."""


class NameTaken(Refused):
    """A different job was already submitted under that name."""


class NotFound(Refused, LookupError):
    """There is no such job or pin."""


class Unreachable(_Hindrance, ConnectionError):
    """No cluster answered, it turned this client away, or a task's worker cannot reach a table."""


class UncountedReference(AllbackError, pickle.PicklingError):
    """A table reference was pickled where nothing would count the copy."""
