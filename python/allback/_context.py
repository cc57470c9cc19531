"""What a running task can do."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import TYPE_CHECKING, Any

from . import _native
from ._native import PendingTable, TableRef
from ._tables import Tables
from ._task import Call, Child, GoalKey, P, Role, Task, call, goal_key
from .errors import AllbackError

if TYPE_CHECKING:
    from ._tables import TableData


class Context(Tables):
    """A task's first argument.

    Children, results and counts take effect together, and exactly once, when the task returns. If
    it raises or its worker fails, they are dropped and the task runs again.
    """

    __slots__ = ("_members", "_native")

    def __init__(self, native: _native.Context) -> None:
        self._native: _native.Context = native
        # Those of the innermost `with scope`, which is spawned whole as it ends.
        self._members: list[Child] | None = None

    def spawn(self, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Adds a child, which starts after this task has returned. Its arguments are pickled now."""
        self._spawn((call(task, args, kwargs), None, None))

    def spawn_once(self, tag: GoalKey, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Adds a child as a unique task: of all that this job spawns under `tag`, exactly one counts.

        So the tag must hold all that the outcome depends on. The task belongs to the job: no scope waits
        for it, cancels it or gets its results.
        """
        self._spawn((call(task, args, kwargs), None, (None, goal_key(tag))))

    def scope(
        self, then: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> AbstractContextManager[None]:
        """Runs `then` once the tasks spawned in this `with`, and all their descendants, are done.

        Their results go to `then` and not to the job. Nothing blocks, and scopes nest. If the block
        raises, none of it is spawned.
        """
        return self._scope(call(then, args, kwargs))

    def limit(self, seconds: float, instead: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Gives this run so long from now on. If it has not returned by then, `instead` runs.

        That is no error. All that the run has spawned, emitted or counted is then dropped, unless
        it was flushed, and if it does not return soon its process is replaced. Waiting for tables
        does not count toward the limit. A later call replaces it.
        """
        if not seconds >= 0:
            raise ValueError(f"{seconds} is not a number of seconds")
        self._native.limit(seconds, call(instead, args, kwargs))

    def wait_for(
        self, statement: GoalKey, task: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> None:
        """Has the scope wait for the shared goal of this statement, and get its results. Nothing blocks.

        The task runs only if the goal is new in this job. The scope is that of the innermost `with`,
        or else the one that this task is in. A goal is a scope too.
        """
        self.wait_as("plain", statement, task, *args, **kwargs)

    def wait_as(
        self, role: Role, statement: GoalKey, task: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> None:
        """Like `wait_for`, but the goal's outcome may decide the scope at once.

        An "alternative" that has a result cancels the rest of the scope. So does a "premise" that has
        none or is unresolved, and the scope then has no results at all.
        """
        self._spawn((call(task, args, kwargs), None, (role, goal_key(statement))))

    def cancel_scope(self) -> None:
        """Drops the rest of the scope that this task is in, once this task has returned.

        The scope's continuation still runs, and gets this task's results. The job carries on.
        """
        self._native.cancel_scope()

    def results(self) -> list[Any]:
        """In a continuation: the results of its scope, in no particular order."""
        return self._native.results()

    def scope_was_cancelled(self) -> bool:
        """In a continuation: whether a task or a wait cancelled its scope. If not, all finished."""
        return self._native.scope_was_cancelled()

    def unresolved(self) -> int:
        """In a continuation: how many waits of its scope got nothing, being inside a ring of goals."""
        return self._native.unresolved()

    def is_provisional(self) -> bool:
        """In a continuation: whether its results rest on an unresolved wait, its own or another's."""
        return self._native.is_provisional()

    def flush(self, name: int) -> None:
        """Starts the children spawned so far, and waits until the cluster has accepted them.

        They run even if this task then fails. The first flush of each `name` wins, so give the same
        name to the same children in every run, and never use one twice in a run.
        """
        if self._members is not None:
            raise AllbackError("a scope is flushed whole: flush after it, not inside it")
        self._native.flush(name)

    def start_put(self, data: TableData) -> PendingTable:
        """Begins a `put`, and lets this task go on while the bytes are saved."""
        return self._native.start_put(self._given(data))

    def finish_put(self, pending: PendingTable) -> TableRef:
        """Waits until a pending table is saved."""
        return self._native.finish_put(pending)

    def emit(self, result: object) -> None:
        """Adds a result to this task's scope, or else to the job, which keeps any tables in it."""
        self._native.emit(result)

    def add(self, counter: str, amount: int = 1) -> None:
        """Adds to one of the job's counters, which have 64 bits and no sign."""
        self._native.add(counter, amount)

    def max(self, counter: str, value: int) -> None:
        """Raises one of the job's counters to at least `value`. Do not also add to it."""
        self._native.max(counter, value)

    def offer_min(self, name: str, value: float, result: object = None) -> None:
        """Offers an int or a float to the job's minimum of this name, with what justifies it.

        The job keeps the lowest value and its result, whichever scope this task is in. The offer
        leaves at once and may stand even if this run fails, so offer only what is true by itself.
        """
        self._native.offer(False, name, value, result)

    def offer_max(self, name: str, value: float, result: object = None) -> None:
        """Like `offer_min`, for a maximum. Using one name for both fails the job."""
        self._native.offer(True, name, value, result)

    def best(self, name: str) -> float | None:
        """The best value of this name that has reached this worker. It never waits.

        The job has saved a result that good, so it is safe to prune by it. For the same reason,
        even this task's own offer shows only after some milliseconds.
        """
        return self._native.best(name)

    def is_cancelled(self) -> bool:
        """Whether nothing that this run does can count any more. A long task should then return."""
        return self._native.is_cancelled()

    @property
    def kept(self) -> dict[Any, Any]:
        """What this worker's tasks keep between them.

        It is a cache, and no part of what counts exactly once. A run that fails leaves its changes
        here and the next run sees them, so never skip work because it is marked here as seen.
        The safe way is `spawn_once`.

        Table references belong here and not in a global: this starts afresh when the worker is
        fenced, which is when they become void.
        """
        return self._native.kept()

    @property
    def depth(self) -> int:
        """How many ancestors this task has."""
        return self._native.depth()

    @property
    def worker(self) -> str:
        """The identity of the worker that it runs on."""
        return self._native.worker()

    def _spawn(self, child: Child) -> None:
        if self._members is None:
            self._native.spawn(child)
        else:
            self._members.append(child)

    @contextmanager
    def _scope(self, then: Call) -> Iterator[None]:
        members: list[Child] = []
        outer, self._members = self._members, members
        try:
            yield
        finally:
            self._members = outer
        self._spawn((then, members, None))
