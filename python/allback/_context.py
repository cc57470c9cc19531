"""What a running task can do."""

from __future__ import annotations

import os
import pickle
import sys
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import TYPE_CHECKING, Any

from . import _hindrances, _native, _pickling, _poison, _sympy, _threads, _unshipped
from ._native import PendingTable, TableRef
from ._pickling import PROTOCOL
from ._tables import Tables
from ._task import Call, Child, GoalKey, P, Role, Task, checked, goal_key
from .errors import AllbackError

if TYPE_CHECKING:
    from ._tables import TableData

# A forked child has a copy of its task's context, and what it did to that would be lost.
process = object()
os.register_at_fork(
    after_in_child=lambda: globals().update(process=object(), _lock=threading.RLock())
)
_kept: dict[Any, Any] = {}
# Guards the open scopes. A process runs one task at a time, so one lock does for all.
_lock = threading.RLock()


class _Scope:
    """A `with scope` block."""

    def __init__(self, scopes: list[_Scope], is_in_task: bool) -> None:
        self.scopes = scopes
        self.members: list[Child] = []
        # While the task itself is in the block, and runs no coroutines, it waits for a library's threads.
        self.has_foreign_threads = is_in_task and not _runs_coroutines()


def _runs_coroutines() -> bool:
    return "asyncio" in sys.modules and sys.modules["asyncio"]._get_running_loop() is not None


class Context(Tables):
    """A task's first argument.

    Children, results and counts take effect together, and exactly once, when the task returns. If
    it raises or its worker fails, they are dropped and the task runs again.
    """

    __slots__ = ("_has_had_scopes", "_misuse", "_name", "_native", "_proof", "_scopes", "_thread")

    def __init__(self, native: _native.Context, name: str, proof: bytes) -> None:
        self._name, self._proof = name, proof
        self._native: _native.Context = native
        self._thread = threading.get_ident()
        # The open `with scope` blocks, the innermost last. Each is spawned whole as it ends.
        self._scopes: list[_Scope] = []
        self._has_had_scopes = False
        # Why the run must fail. What was raised in another thread may never have been seen.
        self._misuse: str | None = None

    def spawn(self, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Adds a child, which starts after this task has returned. Its arguments are pickled now."""
        # The usual child takes a short way, since the long one costs as much as the rest of a small task.
        if not self._has_had_scopes and type(task) is Task:
            try:
                arguments = pickle.dumps((args, kwargs), PROTOCOL) + (self._proof or task._origin)
            except Exception:  # noqa: BLE001, S110
                # The long way takes tables and more of sympy's objects, or else raises this again.
                pass
            else:
                if arguments.find(_sympy.MARK) < 0:
                    return self._native.spawn_plain(task._type, arguments, task._options)
        self._spawn((self._call(task, args, kwargs), None, None))

    def spawn_once(self, tag: GoalKey, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Adds a child as a unique task: of all that this job spawns under `tag`, exactly one counts.

        So the tag must hold all that the outcome depends on. The task belongs to the job: no scope waits
        for it, cancels it or gets its results.
        """
        self._spawn((self._call(task, args, kwargs), None, (None, goal_key(tag))))

    def scope(
        self, then: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> AbstractContextManager[None]:
        """Runs `then` once the tasks spawned in this `with`, and all their descendants, are done.

        Their results go to `then` and not to the job. Nothing blocks, and scopes nest. If the block
        raises, none of it is spawned.

        While it is open, only the block may spawn, with the threads, coroutines and pools that it
        sets to work. Those must have spawned before it ends.
        """
        return self._scope(self._call(then, args, kwargs))

    def limit(self, seconds: float, instead: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Gives this run so long from now on. If it has not returned by then, `instead` runs.

        That is no error. All that the run has spawned, emitted or counted is then dropped, unless
        it was flushed, and if it does not return soon its process is replaced. Waiting for tables
        does not count toward the limit. A later call replaces it.
        """
        if not seconds >= 0:
            raise ValueError(f"{seconds} is not a number of seconds")
        stand_in = self._call(instead, args, kwargs)
        # Nothing of this run counts if the limit is reached, so an edit of its files does not matter yet.
        _poison.check()
        self._native.limit(seconds, stand_in)

    def on_failure(self, instead: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Names a task to run in place of this one, if this one is given up for its errors or crashes.

        Call it before anything that may go wrong. After its usual tries the task runs once more, and
        this then raises `Cancelled`. The task counts as finished, and `instead` is its only child.
        """
        stand_in = self._call(instead, args, kwargs)
        self._ensure_sound()
        self._native.on_failure(stand_in)

    def checkpoint(self, rest: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Saves this task's progress: from now on it is `rest` that runs if this run raises or is lost.

        All that the run has spawned, emitted and counted so far takes effect now, exactly once. The run
        goes on, and must still do the work of `rest`. Only while it `is_draining` does this raise
        `Cancelled`, and `rest` then runs elsewhere. A `limit` ends if anything has taken effect.
        """
        if self._scopes:
            raise AllbackError(
                "a scope is saved whole: take the checkpoint after it, not inside it"
            )
        heir = self._call(rest, args, kwargs)
        self._ensure_sound()
        self._native.checkpoint(heir)

    def is_draining(self) -> bool:
        """Whether this run should take a `checkpoint` now, because its worker is leaving."""
        return self._native.is_draining()

    def excuse(self) -> None:
        """Says that this machine is at fault if the run raises, as when it lacks the solver.

        The error then does not count toward failing the job, and the task runs again.
        """
        self._native.excuse()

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
        self._spawn((self._call(task, args, kwargs), None, (role, goal_key(statement))))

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
        if self._scopes:
            raise AllbackError("a scope is flushed whole: flush after it, not inside it")
        self._ensure_sound()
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
        self._ensure_sound()
        self._native.offer(False, name, value, result)

    def offer_max(self, name: str, value: float, result: object = None) -> None:
        """Like `offer_min`, for a maximum. Using one name for both fails the job."""
        self._ensure_sound()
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
        """What this process's tasks keep between them.

        It is a cache, and no part of what counts exactly once. It is lost when a run fails. But one that is
        cancelled leaves its changes here, so never skip work because it is marked here as seen.
        The safe way is `spawn_once`.
        """
        if not _kept:
            self._native.note_keeping()
        return _kept

    @property
    def depth(self) -> int:
        """How many ancestors this task has."""
        return self._native.depth

    @property
    def slots(self) -> int:
        """How many slots this task has, and so how many cores it may keep busy."""
        return self._native.slots

    @property
    def worker(self) -> str:
        """The identity of the worker that it runs on."""
        return self._native.worker()

    def _call(self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
        return checked(task)._encode(args, kwargs, self._proof)

    def _ensure_sound(self) -> None:
        """Before each call whose effect may outlast the run: raises if the run is bound to fail at its end."""
        try:
            if self._misuse:
                raise AllbackError(self._misuse)
            if self._proof:
                _unshipped.check_after(self._name, self._proof)
        except AllbackError as error:
            _poison.fail(str(error))
        _hindrances.judge()
        _poison.check()

    def _spawn(self, child: Child) -> None:
        with _lock:
            if scope := self._scope_of_caller():
                # This raises in a forked child, whose copy of the scope would never be spawned.
                self._native.is_cancelled()
                # Its members are spawned at its end, which is too late for the task to make a table.
                _pickling.check_size(len(child[0][1]))
                scope.members.append(child)
            else:
                self._native.spawn(child)

    @contextmanager
    def _scope(self, then: Call) -> Iterator[None]:
        scope = _Scope(self._scopes, threading.get_ident() == self._thread)
        with _lock:
            self._has_had_scopes = True
            self._scope_of_caller()
            self._scopes.append(scope)
        token, is_whole = _threads.opened.set(scope), False
        try:
            yield
            is_whole = True
        except GeneratorExit:
            # Whoever read the generator has spawned into the scope, and knows nothing of this.
            self._misuse = "a generator was dropped inside `with cx.scope`"
            raise
        finally:
            with _lock:
                if self._scopes[-1] is scope:
                    self._scopes.pop()
                else:
                    self._misuse = "a `with cx.scope` block ended before one that began inside it"
                    self._scopes.remove(scope)
            members, scope.members = scope.members, []
            try:
                _threads.opened.reset(token)
            except ValueError:
                # Another coroutine has ended it, as asyncio does with a generator that was dropped.
                if not is_whole:
                    self._misuse = "a generator was dropped inside `with cx.scope`"
        self._spawn((then, members, None))

    def _scope_of_caller(self) -> _Scope | None:
        """The scope that a spawn goes to. If the caller is not plainly in it, nobody can tell."""
        innermost = self._scopes[-1] if self._scopes else None
        is_in_task = threading.get_ident() == self._thread
        own = _threads.opened.get() if is_in_task else _threads.block()
        if own and own.scopes is not self._scopes:
            own = None
        if own is innermost:
            return innermost
        may_be_foreign = innermost and innermost.has_foreign_threads and not (own or is_in_task)
        if may_be_foreign and _threads.is_foreign():
            return innermost
        self._misuse = (
            "a thread or a coroutine spawned beside another's `with cx.scope` block, or after its "
            "own, so it is unclear which scope it meant: open scopes and spawn in one thread"
        )
        raise _threads.UnclearScope(self._misuse)

    def _check_scopes(self) -> None:
        """As the task returns."""
        if self._misuse or self._scopes:
            raise AllbackError(self._misuse or "the task returned while a `with cx.scope` was open")
