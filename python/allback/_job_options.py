"""A job's owner, weight, deadline and backups, as keywords."""

from __future__ import annotations

from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Any, TypedDict, cast

from . import _native
from ._foreign import ANY_SHAPE, Foreign
from ._task import Task, checked

Deadline = float | timedelta | datetime | None

# Nobody means 30 years from now. A larger number is a time stamp, and the job would never be ended.
MOST_SECONDS = 1e9


class JobUpdate(TypedDict, total=False):
    """What `Job.update` can change."""

    weight: float | None
    """The job's claim on slots beside other jobs, from 0.001 to 1000. It begins with 1."""
    deadline: Deadline
    """When it fails unless it is done. A number is seconds from now, and `None` is never."""


class JobOptions(JobUpdate, total=False):
    """What can be set as a job is submitted or resumed."""

    owner: str | None
    """Whose it is. That is by default ALLBACK_OWNER, or else the name of the client's credential."""


def native(options: JobOptions) -> _native.JobOptions:
    if unknown := sorted(options.keys() - JobOptions.__optional_keys__):
        raise TypeError(f"a job has no setting {unknown[0]!r}")
    result = _native.JobOptions()
    if (owner := options.get("owner")) is not None:
        result = result.owner(owner)
    if (weight := options.get("weight")) is not None:
        result = result.weight(weight)
    if "deadline" not in options:
        return result
    deadline = options["deadline"]
    if isinstance(deadline, datetime):
        return result.deadline_at(max(0, round(1000 * deadline.timestamp())))
    if deadline is None:
        return result.deadline_in(None)
    if not isinstance(deadline, timedelta):
        if not deadline < MOST_SECONDS:
            raise ValueError("a deadline is seconds from now, a timedelta, a datetime or None")
        deadline = timedelta(seconds=max(deadline, 0))
    return result.deadline_in(max(deadline, timedelta()))


def backups(
    to: str, every: float | timedelta, rewind_after: float | timedelta | None
) -> tuple[str, timedelta, timedelta | None]:
    def time(name: str, given: float | timedelta) -> timedelta:
        seconds = given.total_seconds() if isinstance(given, timedelta) else given
        if not 0 <= seconds < MOST_SECONDS:
            raise ValueError(f"{name} is a number of seconds or a timedelta, and not negative")
        return timedelta(seconds=seconds)

    patience = None if rewind_after is None else time("rewind_after", rewind_after)
    return to, time("every", every), patience


def parks(on_failure: object) -> bool:
    if on_failure not in ("fail", "park"):
        raise ValueError(f'on_failure must be "fail" or "park", not {on_failure!r}')
    return on_failure == "park"


def take_on_failure(task: Task[...], kwargs: dict[str, Any]) -> bool:
    """Takes that out of a first task's arguments, unless the task names it. Says whether the job parks."""
    is_given = "on_failure" in kwargs and "on_failure" not in (checked(task)._keywords() or ())
    return is_given and parks(kwargs.pop("on_failure"))


def take(task: Task[...], args: Sequence[Any], kwargs: dict[str, Any]) -> JobOptions:
    """Takes the settings out of a first task's arguments, but for those that the task itself accepts."""
    if not (names := kwargs.keys() & JobOptions.__optional_keys__):
        return {}
    if not isinstance(task, Foreign):
        own = checked(task)._keywords()
    else:
        own = None if task.version == ANY_SHAPE and not args else set()
    if own is None:
        # A wrong guess would silently drop a setting or an argument.
        raise TypeError(
            f"{min(names)!r} may be a setting of the job or a field of {task.name}: use "
            "`with_job_options`, pass it by position, or give the fields as one dict"
        )
    return cast("JobOptions", {it: kwargs.pop(it) for it in names - own if "**" not in own})
