"""Submits jobs, and watches them."""

from __future__ import annotations

import atexit
import json
import os
import threading
import time
import uuid
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent import futures
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import timedelta
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Self, TypeVar

from . import _changes, _modules, _native, _output, _pickling, _shipping, _sources
from ._native import TableRef
from ._tables import Tables
from ._task import TASKS, Call, GoalKey, Needs, P, Task, checked, goal_key, pickle_arguments
from .errors import AllbackError, Fenced, JobCancelled, JobFailed, NameTaken, Refused

if TYPE_CHECKING:
    from _typeshed import StrPath

T = TypeVar("T")

# The latest submission of each `run` that has not returned, by its process, client and thread.
_runs: dict[tuple[int, Client, int], Future[Job]] = {}

HOW_TO_SHIP = (
    ", so it waits for one that does. To send the code along, use Client(ship=True) and "
    "`allback worker --allow-programs`"
)
# How often a wait looks whether its job has a task that no worker can run.
LOOK_EVERY = 5.0
# That of a first task in JSON, which a worker has for each of its types.
ANY_SHAPE = "\0JSON"


class Client(Tables):
    """A connection to a cluster.

    Its calls wait out changes of leader and restarts of the cluster, and Ctrl-C interrupts them.
    Jobs and pins outlive it. Its own table references do not.
    """

    _ship: bool | StrPath | None = None
    # So many of this process's reloads came before the workers started.
    _edits = 0
    # So many times it has had no worker to tell it whether to ship.
    _guesses = 0

    def __init__(
        self,
        join: str | None = None,
        *,
        credentials: StrPath | None = None,
        timeout: float = 15,
        ship: bool | StrPath | None = None,
    ) -> None:
        """`join` is `HOST:PORT,...`. It defaults to ALLBACK_JOIN, and `credentials` to
        ALLBACK_CREDENTIALS. After `timeout` seconds without an answer, it raises `Unreachable`.

        `ship` says whether a job's code travels with it, for workers with `--allow-programs`. By
        default it does if no worker has that very code, and some allow it. A folder is shipped whole,
        beside the code.
        """
        check_not_loading()
        join = join or os.environ.get("ALLBACK_JOIN")
        if not join:
            raise ValueError("name the cluster's addresses, or set ALLBACK_JOIN")
        credentials = credentials or os.environ.get("ALLBACK_CREDENTIALS")
        self._connect(join, credentials, timeout)
        self._ship = ship

    def run(self, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> Outcome:
        """Runs a job to its end, and deletes it. Ctrl-C cancels it, as does any other exception."""
        name = f"{checked(task).name}-{uuid.uuid4().hex}"
        # The latest try. It carries on after Ctrl-C, and so may yet start the job.
        submission: Future[Job] | None = None
        key = os.getpid(), self, threading.get_ident()
        # Its first task, if that went without its code since there was no worker.
        unshipped: Call | None = None
        status: JobStatus | None = None
        guesses = self._guesses

        def submit(first: Call, number: int) -> Job:
            nonlocal submission, unshipped
            is_guess = self._guesses > guesses and task._is_defined
            unshipped = first if is_guess and first[0] == task._newest()._type else None
            submission = _runs[key] = Future()
            _settle(submission, lambda: self._submit(name, first, number))
            return submission.result()

        try:
            job = self._start(submit, task, args, kwargs, may_repeat=False)
            if unshipped and self._turns_out_to_need_shipping(job, unshipped):
                # Nobody else knows of the job, so another may take its place.
                _discard(submission)
                name += "-shipped"
                job = self._start(submit, task, args, kwargs, may_repeat=False)
            status = job.wait()
            # A fence voids the references that have been read, and only the job still has their tables.
            fences = None
            while fences != (fences := self._native.fences()):
                results = list(job.results())
                best = {name: offer for name in status.bounds if (offer := job.best(name))}
        except (JobFailed, JobCancelled):
            with suppress(Refused):
                # Closing the client may have done so.
                job.delete()
            raise
        except BaseException as error:
            # A job that is done is kept if its results cannot be read.
            if not (status and isinstance(error, Exception)):
                _abandon([submission])
            raise
        finally:
            _runs.pop(key, None)
        job.delete()
        return Outcome(results, status.counters, status.tasks, best)

    def submit(self, name: str, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> Job:
        """Starts a job with `task` as its first task. When this returns, the job is saved.

        Repeating it is harmless: while a job of this name exists, you get that job, or `Refused`
        if it began with a different task. Tables are compared by their bytes and by what they
        contain, so a program that starts again may put its own anew.
        """
        return self._start(partial(self._submit, name), task, args, kwargs)

    # Gains: finished goals can be read after the job (not measured). Off in `submit`, since they
    # stay on the first bank's disks: 4.2 GB for 100 million. Use it if you will read them. See
    # journal/lemmas.md.
    def submit_keeping_lemmas(
        self, name: str, task: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> Job:
        """Like `submit`, but each shared goal that finishes is kept until the job is deleted."""
        return self._start(partial(self._submit, name, keeps_lemmas=True), task, args, kwargs)

    def submit_json(self, name: str, task: str, arguments: object) -> Job:
        """Like `submit`, for a task that is written in Rust or run by a prover."""
        return Job(self, self._native.submit_json(name, task, json.dumps(arguments)), name)

    def job(self, name: str) -> Job:
        """The job that was submitted under `name`, by any client."""
        return Job(self, self._native.job(name), name)

    def jobs(self) -> list[JobStatus]:
        """Every job that has not been deleted, oldest first."""
        return [JobStatus._of(status) for status in json.loads(self._native.jobs())]

    def read_nested(self, table: TableRef) -> list[Nested]:
        """Reads a table and all that it contains: each table once, and the outermost first."""
        return [Nested(*inner) for inner in self._native.read_nested(table)]

    def pin(self, name: str, table: TableRef) -> None:
        """Keeps a table under a name until it is unpinned, in place of any other of that name."""
        self._native.pin(name, table)

    def unpin(self, name: str) -> None:
        """Forgets a pin, if it exists. The table is freed once nothing else refers to it."""
        self._native.unpin(name)

    def pinned(self, name: str) -> TableRef:
        """The table that is pinned under `name`."""
        return self._native.pinned(name)

    def status(self) -> dict[str, Any]:
        """How every bank and worker is."""
        status: dict[str, Any] = json.loads(self._native.status())
        return status

    def close(self) -> None:
        """Gives up this client's table references. Its jobs carry on, but for those of `run`."""
        _abandon_runs(self)
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start(
        self,
        submit: Callable[[Call, int], Job],
        task: Task[...],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        may_repeat: bool = True,
    ) -> Job:
        # By this the bank knows a later try, and starts no second job.
        number = int.from_bytes(os.urandom(8))
        guesses = self._guesses
        while True:
            forms = self._forms(task, args, kwargs, may_repeat)
            first = next(forms)
            try:
                try:
                    job = submit(first, number)
                    if may_repeat and self._guesses > guesses and first[0] == task._newest()._type:
                        job._is_stranded = partial(
                            self._is_stranded, Job(self, job._job, job.name), first[0]
                        )
                    return job
                except NameTaken:
                    # Whether the job was shipped may have depended on the workers of that time.
                    for first in forms:
                        with suppress(NameTaken):
                            return submit(first, number)
                    raise
            except Fenced:
                # A fence has voided its tables. A program can be put anew, but the caller's cannot.
                if not first[2] or _pickling.dumps((args, kwargs))[1]:
                    raise

    def _submit(self, name: str, first: Call, number: int, *, keeps_lemmas: bool = False) -> Job:
        return Job(self, self._native.submit(name, first, keeps_lemmas, number), name)

    def _call(self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
        return next(self._forms(task, args, kwargs, may_repeat=False))

    def _forms(
        self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any], may_repeat: bool
    ) -> Iterator[Call]:
        """A task for the workers' own code, or else with its program. Then any that mean the same."""
        task = checked(task)._newest()
        # A module that it imports may have been reloaded.
        task._type = task._type_now()
        likeness = self._native.likeness if may_repeat else None
        arguments, tables, needs = pickle_arguments(task, args, kwargs, likeness)
        priority, key = task._priority, task._key
        first = task._type, arguments, tables, priority, key
        used = [task._module, *(name for kind, name in needs if kind == "module")]
        used += (TASKS[name]._module for kind, name in needs if kind == "task" and name in TASKS)
        # One that only stands for a task of the workers has no code to ship.
        is_in_file = task._is_defined and not _shipping.is_in_notebook(task._module)
        changes = _changes.since_settled(used) if is_in_file else []
        decides = self._ship is None and task._is_defined
        # First, since workers that are away for a moment would seem to have no other code.
        is_alone = decides and (is_in_file or bool(_others(task))) and self._is_alone(first)
        others = self._neighbours(task) if decides else []
        differs = bool(changes) or not all(self._runs_beside(task, it) for it in others)
        folder = None if isinstance(self._ship, bool) else self._ship

        def shipped(others: list[Task[...]]) -> Call:
            modules, files = _shipping.gather(task, (args, kwargs, others))
            if changes and decides and _shipping.SETTINGS in files:
                files[_shipping.AT_HOME] = b""
            name = _pickling.word(task.name)
            type, with_program = self._native.ship(modules, files, folder, name, list(tables))
            return type, arguments, with_program, priority, key

        if self._ship is None:
            must_ship = differs and self._native.allows_programs()
            must_ship = must_ship or self._must_ship(task, first, needs, is_alone)
        else:
            must_ship = bool(self._ship)
        if changes and not must_ship and (lost := _changes.since_settled(used, in_any_order=True)):
            _changes.refuse(lost, "that is not shipped")
        yield shipped(others) if must_ship else first

        if differs or folder or _shipping.is_in_notebook(task._module):
            return
        if must_ship:
            yield first
        # Without workers, a program could not be put.
        if self._native.allows_programs():
            with suppress(AllbackError):
                yield shipped([])
                yield from [shipped(known)] if (known := self._neighbours(task)) else []

    def _must_ship(self, task: Task[...], first: Call, needs: Needs, is_alone: bool) -> bool:
        if not task._is_defined:
            return False
        if _shipping.is_in_notebook(task._module):
            return True
        if is_alone:
            return self._must_ship_to_newcomers(task)
        is_in_doubt = _sources.edits > self._edits or not self._workers_have(task, needs)
        if is_in_doubt and self._native.allows_programs():
            return True
        if self._native.can_run(first):
            return False
        if self._native.allows_programs():
            # Unless the worker that allows it has joined just now, and has the task too.
            return is_in_doubt or not self._native.can_run(first)
        warnings.warn(f"no worker has {task.name} as it is here{HOW_TO_SHIP}", stacklevel=5)
        return False

    def _is_alone(self, first: Call) -> bool:
        native = self._native
        return not (native.can_run(first) or native.allows_programs() or self._has_workers())

    def _neighbours(self, task: Task[...]) -> list[Task[...]]:
        """A task of each module that both this program and the workers have, and that is not in its version.

        The import of such a module may have acted on those that are, as by filling a registry.
        """
        return [it for it in _others(task) if self._can_run((it.name, ANY_SHAPE))]

    def _runs_beside(self, task: Task[...], other: Task[...]) -> bool:
        """Whether a worker has `other` as it is here, and none that may get `task` has it otherwise."""
        type = other._type_now()
        if not self._can_run(type):
            return False
        return type == task._type or not self._native.runs_beside_another(
            (task._type, b"", (), 0, None), (type, b"", (), 0, None)
        )

    def _can_run(self, type: tuple[str, str]) -> bool:
        return self._native.can_run((type, b"", (), 0, None))

    def _workers_have(self, task: Task[...], needs: Needs) -> bool:
        """Whether the versions of their tasks show that they have all that the arguments need."""

        def runs(other: Task[...]) -> bool:
            return self._runs_beside(task, other)

        def shows(other: Task[...], source: _sources.Source | None) -> bool:
            imports = source in _sources.closure([other._module])
            return imports and not other.version and runs(other)

        def has(kind: str, name: str) -> bool:
            if kind == "task":
                return name in TASKS and runs(TASKS[name])
            if name == "__main__":
                # Only a script with tasks is imported, and so can be a worker's `__main__`.
                own = [it for it in TASKS.values() if it._module == name]
                return not _shipping.is_in_notebook(name) and any(map(runs, own))
            by_module = {it._module: it for it in [*TASKS.values(), task]}
            return any(shows(other, _sources.of(name)) for other in by_module.values())

        return all(has(*need) for need in needs)

    def _must_ship_to_newcomers(self, task: Task[...]) -> bool:
        """It does not refuse the job, since they may be started only once a task waits."""
        if "ALLBACK_SHIP" not in os.environ:
            self._guesses += 1
            warnings.warn(f"no worker has {task.name} yet{HOW_TO_SHIP}", stacklevel=6)
        return os.environ.get("ALLBACK_SHIP", "false") != "false"

    def _turns_out_to_need_shipping(self, job: Job, first: Call) -> bool:
        """Waits until a worker has the task, or until those that have come can only take a program."""
        with job._telling_of_unmatched_tasks():
            while (status := job.status()).verdict is None and not status.tasks:
                # In this order, since a worker that joins just now may do both.
                allows_programs = self._native.allows_programs()
                if self._native.can_run(first):
                    break
                if allows_programs:
                    return True
                time.sleep(0.2)
        return False

    def _is_stranded(self, job: Job, type: tuple[str, str]) -> bool:
        """Like that, but a worker that has the task is given some time to follow the others."""
        first: Call = type, b"", (), 0, None
        if not self._turns_out_to_need_shipping(job, first):
            return False
        time.sleep(LOOK_EVERY)
        return self._turns_out_to_need_shipping(job, first)

    def _has_workers(self) -> bool:
        """Whether any worker runs tasks. It gives the first some time to join, or to come back."""
        deadline = time.monotonic() + self._timeout
        while True:
            workers = [worker for bank in self.status()["banks"] for worker in bank["workers"]]
            if any(worker["task_types"] for worker in workers):
                return True
            # Under Slurm they come only once a task waits, and its `up` tells of them.
            if (workers and "ALLBACK_SHIP" in os.environ) or time.monotonic() > deadline:
                return False
            time.sleep(0.1)

    def _connect(self, join: str, credentials: StrPath | None, timeout: float) -> None:
        self.join, self._timeout = join, timeout
        patience = timedelta(seconds=timeout)
        # Here, since Python may end a daemon thread wherever that runs Python's code.
        folder = None if credentials is None else os.fspath(credentials)
        self._native: _native.Client = _native.Client(join.split(","), folder, patience)


class Job:
    """A submitted job. It runs whether or not anyone holds this, and is kept until deleted."""

    def __init__(self, client: Client, job: object, name: str) -> None:
        self._client, self._job, self.name = client._native, job, name
        # A `LocalCluster` ends once nothing refers to it.
        self._owner = client
        # If it went without its code since there was no worker: waits to see whether that was wrong.
        self._is_stranded: Callable[[], bool] | None = None
        self._outlook: Future[bool] | None = None

    def status(self) -> JobStatus:
        """How it is now. Until there is a verdict, the counts lag a little behind the work."""
        return JobStatus._of(json.loads(self._client.job_status(self._job)))

    def wait(self, timeout: float | None = None, *, check: bool = True) -> JobStatus:
        """Waits for the verdict. By then the counters are final, and every result can be read.

        With `check`, any verdict but done raises. After `timeout` seconds it raises `TimeoutError`.
        """
        timeout = self._expect_a_worker(timeout)
        with self._telling_of_unmatched_tasks():
            status = self._wait(timeout)
        if status.verdict is None:
            raise TimeoutError(f"job {self.name} is still running")
        if check and status.verdict == "failed":
            raise JobFailed(_output.indented(status.reason or ""))
        if check and status.verdict == "cancelled":
            raise JobCancelled(f"job {self.name} was cancelled")
        return status

    def results(self, *, check: bool = True) -> Iterator[Any]:
        """Its results from the first on, as they arrive. They end as `wait` does."""
        return _Results(self, check)

    def best(self, name: str) -> Best | None:
        """The best that its tasks have offered under `name`. It is final once there is a verdict."""
        offer = self._client.best(self._job, name)
        return Best(*offer) if offer else None

    def lemma(self, statement: GoalKey) -> Lemma | None:
        """The shared goal with this statement, if it has finished and the job keeps its lemmas."""
        found = self._client.lemmas(self._job, goal_key(statement))
        return Lemma(*found[0]) if found else None

    def lemmas(self) -> list[Lemma]:
        """All of those, in the order in which they finished. It waits until the job has ended."""
        return [Lemma(*lemma) for lemma in self._client.lemmas(self._job, None)]

    def logs(self) -> list[str]:
        """What its tasks have printed lately, and their errors, each with its type and worker."""
        return [*map(_output.indented, self._client.logs(self._job))]

    def explain(self) -> str:
        """Why it has no verdict yet: who holds its credit. This is for people, not for polling."""
        return _output.printable(self._client.explain(self._job))

    def cancel(self) -> None:
        """Ends it early, unless it has ended. The verdict follows."""
        self._client.cancel(self._job)

    def delete(self) -> None:
        """Forgets it and its results, and frees its name. It must have a verdict."""
        self._client.delete(self._job)

    def __repr__(self) -> str:
        return f"<job {self.name}>"

    def _expect_a_worker(self, timeout: float | None = None) -> float | None:
        """Raises rather than wait for ever for workers that need its code. Gives what is left of `timeout`."""
        if not (is_stranded := self._is_stranded):
            return timeout
        began, outlook = time.monotonic(), self._outlook
        if not outlook:
            outlook = self._outlook = Future()
            _settle(outlook, is_stranded)
        if not futures.wait([outlook], timeout).done:
            return 0
        self._outlook = None
        # Any other error is the wait's to tell of.
        if not outlook.exception() and outlook.result() and self._wait(0).verdict is None:
            raise AllbackError(
                f"job {self.name} went without its code, since there was no worker yet, and those "
                "that have come do not have its task. Start one that does, or cancel and delete "
                "the job and submit it again"
            )
        self._is_stranded = None
        return None if timeout is None else timeout - (time.monotonic() - began)

    def _wait(self, timeout: float | None) -> JobStatus:
        limit = None if timeout is None else timedelta(seconds=max(timeout, 0))
        return JobStatus._of(json.loads(self._client.wait(self._job, limit)))

    @contextmanager
    def _telling_of_unmatched_tasks(self) -> Iterator[None]:
        ended = threading.Event()
        threading.Thread(target=self._tell_of_unmatched_tasks, args=[ended], daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def _tell_of_unmatched_tasks(self, ended: threading.Event) -> None:
        """Until the wait has `ended`. It has a thread of its own, since the cluster may be away."""
        with suppress(AllbackError):
            while not ended.wait(LOOK_EVERY):
                needs = [wait["need"] for wait in json.loads(self._client.status())["waits"]]
                if not any("Worker" in need for need in needs):
                    continue
                for line in self.explain().splitlines():
                    if "waiting for an operator" in line:
                        warnings.warn(f"job {self.name} is {line.strip()}", stacklevel=1)
                        return


class _Results(Iterator[Any]):
    """No generator, which Ctrl-C would end, so that a loop that goes on would find no more."""

    def __init__(self, job: Job, check: bool) -> None:
        self._job, self._check, self._count = job, check, 0
        self._results = job._client.results(job._job)

    def __next__(self) -> Any:
        self._job._expect_a_worker()
        for result in self._results:
            self._count += 1
            return result
        status = self._job.wait(check=self._check)
        if status.verdict == "done" and self._count < status.result_count:
            raise AllbackError("an error has cut these results short: call `results()` again")
        raise StopIteration


@dataclass(frozen=True)
class JobStatus:
    """A job as its bank sees it. A counter that nothing has added to reads as 0."""

    name: str
    verdict: Literal["done", "cancelled", "failed"] | None
    reason: str | None
    """Why it failed: the task's name, arguments and traceback, and its worker."""
    counters: Counter[str]
    tasks: int
    """The tasks that have finished, each once however often it ran."""
    requeued: int
    """How often a task was taken back from a fenced worker, or retried after an error."""
    result_count: int
    bounds: dict[str, float] = field(default_factory=dict)
    """The best value that its tasks have offered under each name."""
    shared: dict[str, int] = field(default_factory=dict)
    """Its shared `goals`, `hits`, and goals that `finished` or were `dropped`."""
    replaced: int = 0
    """The runs that went over their time limit."""

    @staticmethod
    def _of(status: dict[str, Any]) -> JobStatus:
        verdict, reason, tally = status["verdict"], None, status["tally"]
        if isinstance(verdict, dict):
            reason, verdict = verdict["failed"]["reason"], "failed"
        counts = tally["finished"], tally["requeued"], status["results"]
        # JSON has no infinities, so those come as text.
        bounds = {k: float(v) if isinstance(v, str) else v for k, v in status["bounds"].items()}
        counters = Counter(status["counters"])
        waste = status["shared"], tally["replaced"]
        return JobStatus(status["name"], verdict, reason, counters, *counts, bounds, *waste)


class Lemma(NamedTuple):
    """A shared goal that has finished. One without a proof has no results."""

    results: list[Any]
    is_provisional: bool


class Nested(NamedTuple):
    """One table of a nested structure, with the positions there of those that it contains."""

    data: bytes
    references: list[int]


class Best(NamedTuple):
    """The best offer to one of a job's bounds."""

    value: float
    result: Any


@dataclass(frozen=True)
class Outcome:
    """All that a job made."""

    results: list[Any]
    counters: Counter[str]
    tasks: int
    best: dict[str, Best] = field(default_factory=dict)


def _others(task: Task[...]) -> list[Task[...]]:
    """A task of each of this program's modules that is not in its version."""
    if task.version or len({it._module for it in TASKS.values()}) < 2:
        return []
    own = _sources.closure([task._module])
    by_module = {it._module: it for it in TASKS.values()}
    return [it for name, it in by_module.items() if _sources.of(name) not in (None, *own)]


def _settle(future: Future[T], work: Callable[[], T]) -> None:
    """On a thread that the program need not wait for as it exits, unlike an executor's."""

    def settle() -> None:
        try:
            future.set_result(work())
        except BaseException as error:  # noqa: BLE001
            future.set_exception(error)

    threading.Thread(target=settle, daemon=True).start()


@atexit.register
def _close_clients() -> None:
    _abandon_runs(None)
    _native.close_clients()


def _abandon_runs(of: Client | None) -> None:
    """Other threads get no Ctrl-C, and nobody else knows of their jobs."""
    runs = list(_runs.items())
    _abandon([it for (pid, client, _), it in runs if pid == os.getpid() and of in (client, None)])


def _abandon(submissions: list[Future[Job] | None]) -> None:
    """It waits only briefly: the cluster may be the very thing that the user is tired of waiting for."""
    threads = [threading.Thread(target=_discard, args=[it], daemon=True) for it in submissions]
    deadline = time.monotonic() + 2
    # Some versions of Python start no thread as they exit.
    with suppress(RuntimeError):
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))


def _discard(submission: Future[Job] | None) -> None:
    if not submission or submission.exception():
        return
    job = submission.result()
    with suppress(AllbackError):
        job.cancel()
        job.wait(check=False)
        job.delete()


def check_not_loading() -> None:
    if _modules.is_loading:
        raise AllbackError(
            "a worker is importing this script for its tasks: "
            'put the rest under `if __name__ == "__main__":`'
        )
