"""Submits jobs, and watches them."""

from __future__ import annotations

import atexit
import copy
import json
import os
import signal
import subprocess
import threading
import time
import warnings
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Self, TypeVar, Unpack, cast, overload

from . import _job_options, _modules, _native, _pickling, _program, _repeats, _shipping, _unshipped
from ._foreign import ANY_SHAPE, Foreign
from ._job_options import Deadline, JobOptions, JobUpdate, take_on_failure
from ._native import TableRef
from ._tables import Tables
from ._task import Call, GoalKey, P, Task, checked, goal_key
from .errors import (
    AllbackError,
    Fenced,
    JobCancelled,
    JobFailed,
    JobStalled,
    JobSuspended,
    NameTaken,
    NotFound,
    Refused,
)

if TYPE_CHECKING:
    from _typeshed import StrPath

T = TypeVar("T")
OnFailure = Literal["fail", "park"]

# The latest submission of each `run` that has not returned, by its process, client and thread.
_runs: dict[tuple[int, Client, int], _Run] = {}
# The jobs that are awaited, by their process, thread and client, and what says that none is left.
_waits: dict[object, tuple[threading.Event, dict[object, Job]]] = {}
# To read variables calls into packages such as z3, which two threads at once would crash.
_gathering = threading.RLock()
os.register_at_fork(after_in_child=lambda: globals().update(_gathering=threading.RLock()))

COMMAND = Path(__file__).parent / "bin" / "allback"
# After so many seconds a bank has missed the client of a `run` anyway.
CANCEL_WITHIN = 300
ENDING = signal.SIGTERM, signal.SIGHUP
# How often a wait looks whether its job has a task that no worker can run, and at how many jobs at most.
LOOK_EVERY, LOOK_AT = 5.0, 20
# Before a pickle, this tells a worker's process that the client hashes texts in another way.
OTHER_HASHES = b"\x80\x02"


class Client(Tables):
    """A connection to a cluster.

    Its calls wait out changes of leader and restarts of the cluster, and Ctrl-C interrupts them.
    Jobs and pins outlive it. Its own table references do not.
    """

    _ship: bool | StrPath = True
    _data: Sequence[str] = ()
    _options = JobOptions()
    # How the command reaches its cluster, unless that ends with this program.
    _flags: Sequence[str] = ()
    # If this is a copy with other options: the client that has made the connection.
    _original: Client | None = None

    def __init__(
        self,
        join: str | None = None,
        *,
        credentials: StrPath | None = None,
        timeout: float = 15,
        ship: bool | StrPath | None = True,
        data: StrPath | Sequence[StrPath] = (),
    ) -> None:
        """`join` is `HOST:PORT,...`. It defaults to ALLBACK_JOIN, and `credentials` to
        ALLBACK_CREDENTIALS. After `timeout` seconds without an answer, it raises `Unreachable`.

        A job takes your files and variables along, to workers with `--allow-programs`. `data` names more
        files or folders that are to travel. If `ship` is a folder, what is in it is put beside the task's
        code, where the job then runs. With `ship=False`, jobs run on workers with `--python` instead.
        """
        check_not_loading()
        join = join or os.environ.get("ALLBACK_JOIN")
        if not join:
            raise ValueError("name the cluster's addresses, or set ALLBACK_JOIN")
        credentials = credentials or os.environ.get("ALLBACK_CREDENTIALS")
        self._connect(join, credentials, timeout)
        keys = [f"--credentials={os.path.abspath(credentials)}"] if credentials else []
        self._flags = [f"--join={join}", f"--connect-timeout={CANCEL_WITHIN}s", *keys]
        self._choose(ship, data)

    def with_job_options(self, **options: Unpack[JobOptions]) -> Self:
        """The same connection, whose jobs get this `owner`, `weight` and `deadline`.

        `run` and `submit` take those keywords too, unless their task would: by name or in `**kwargs`.
        """
        client = copy.copy(self)
        client._options, client._original = {**self._options, **options}, self._original or self
        client._native = self._native.with_job_options(_job_options.native(client._options))
        return client

    def with_backups(
        self,
        to: StrPath,
        *,
        every: float | timedelta,
        rewind_after: float | timedelta | None = None,
    ) -> Self:
        """The same connection, but a job that it submits or resumes is protected from its start.

        See `Job.protect`. Each job needs a place of its own.
        """
        client = self.with_job_options()
        plan = _job_options.backups(os.fspath(to), every, rewind_after)
        client._native = client._native.with_backups(plan)
        return client

    def run(self, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> Outcome:
        """Runs a job to its end, and deletes it. Ctrl-C cancels it, as do SIGTERM and any exception.

        If this program dies without a word, the job fails after ALLBACK_RUN_PATIENCE, by default
        5 minutes, or after a fifth of its life if that is longer.
        """
        with _abandoning_at_signals():
            return self._taking_options(task, args, kwargs)._run(task, args, kwargs)

    def _run(self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Outcome:
        name = self._native.fresh_name(checked(task).name)
        # The latest try. It carries on after Ctrl-C, and so may yet start the job.
        run: _Run | None = None
        key = os.getpid(), self._original or self, threading.get_ident()
        status: JobStatus | None = None

        def submit(first: Call, number: int) -> Job:
            nonlocal run
            submission: Future[Job] = Future()
            run = _runs[key] = _Run(self, name, submission)
            _settle(submission, lambda: self._submit(name, first, number, is_run=True))
            return submission.result()

        try:
            job = self._start(submit, task, args, kwargs, [None])
            status = job.wait()
            return self._collect(job, status)
        except (JobFailed, JobCancelled, JobSuspended):
            with suppress(Refused):
                # Closing the client may have done so.
                job.delete()
            raise
        except BaseException as error:
            # A job that is done is kept if its results cannot be read.
            if not (status and isinstance(error, Exception)):
                _abandon([run] if run else [])
            raise
        finally:
            _runs.pop(key, None)

    def _collect(self, job: Job, status: JobStatus) -> Outcome:
        """Reads a job that is done, and deletes it."""
        outcome = None
        while True:
            fences, takings = self._native.fences(), self._native.takings()
            try:
                results = list(job.results())
                best = {name: offer for name in status.bounds if (offer := job.best(name))}
            except NotFound:
                if outcome is None:
                    raise
                # The fence came only after the deletion.
                return outcome
            outcome = Outcome(results, status.counters, status.tasks, best, status.slot_seconds)
            if takings == self._native.takings():
                job.delete()
                return outcome
            # A fence voids the references that have been read, and only the job still has their tables.
            with suppress(Fenced):
                self._native.delete_unless_fenced(job._job, fences)
                return outcome

    # Parking gains that one bad task costs only itself. It is off, since a job with a typo would run
    # all its tasks and never end. Use it for a long search. See journal/parking.md.
    @overload
    def submit(self, name: str, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> Job: ...
    @overload
    def submit(
        self, name: str, task: Task[...], /, *args: Any, on_failure: OnFailure, **kwargs: Any
    ) -> Job: ...
    @overload
    def submit(
        self, name: str, task: Task[...], /, *args: Any, owner: str | None, **kwargs: Any
    ) -> Job: ...
    @overload
    def submit(
        self, name: str, task: Task[...], /, *args: Any, weight: float, **kwargs: Any
    ) -> Job: ...
    @overload
    def submit(
        self, name: str, task: Task[...], /, *args: Any, deadline: Deadline, **kwargs: Any
    ) -> Job: ...
    def submit(self, name: str, task: Task[...], /, *args: Any, **kwargs: Any) -> Job:
        """Starts a job with `task` as its first task. When this returns, the job is saved.

        Repeating it is harmless: while a job of this name exists, you get that job, or `Refused`
        if it began with another task, other code or other variables. Tables are compared by their bytes
        and by what they contain, so a program that starts again may put its own anew.

        With `on_failure="park"`, a task that is given up does not fail the job, but waits for `Job.retry`
        while the rest goes on. If `task` has a parameter of that name, the argument is its own.
        The same goes for the keywords of `with_job_options`. A repeat changes no setting: `Job.update` does.
        """
        client = self._taking_options(task, args, kwargs)
        submit = partial(client._submit, name, parks=take_on_failure(task, kwargs))
        return self._start(submit, task, args, kwargs)

    @overload
    async def submit_async(
        self, name: str, task: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> Job: ...
    @overload
    async def submit_async(
        self, name: str, task: Task[...], /, *args: Any, on_failure: OnFailure, **kwargs: Any
    ) -> Job: ...
    @overload
    async def submit_async(
        self, name: str, task: Task[...], /, *args: Any, owner: str | None, **kwargs: Any
    ) -> Job: ...
    @overload
    async def submit_async(
        self, name: str, task: Task[...], /, *args: Any, weight: float, **kwargs: Any
    ) -> Job: ...
    @overload
    async def submit_async(
        self, name: str, task: Task[...], /, *args: Any, deadline: Deadline, **kwargs: Any
    ) -> Job: ...
    async def submit_async(self, name: str, task: Task[...], /, *args: Any, **kwargs: Any) -> Job:
        """`submit` for asyncio. The loop waits while it reads your variables, but never for the cluster.

        If it is cancelled, the job may have started all the same. A repeat then gives that job.
        """
        from . import _asyncio

        parks = take_on_failure(task, kwargs)
        native = self._taking_options(task, args, kwargs)._native
        known = defaultdict[TableRef, bytes | None](bytes)
        # Before any other coroutine can change a variable.
        gather = partial(self._gather, task, args, kwargs, likeness=known.__getitem__)
        tries = _Tries(gather, (args, kwargs))
        if known:
            # A set is ordered by its tables, which only the cluster knows.
            for it in known:
                known[it] = await _asyncio.on_a_thread(partial(native.likeness, it))
            tries = _Tries(gather, (args, kwargs))
        while True:
            first = await _asyncio.on_a_thread(tries.finish)
            prepare = partial(_native.Pending.submit, native, name, first, parks, tries.number)
            with tries.of(first):
                return Job(self, await _asyncio.outcome(await _asyncio.on_a_thread(prepare)), name)

    # Gains: finished goals can be read after the job (not measured). Off in `submit`, since they
    # stay on their bank's disks: 4.2 GB for 100 million. Use it if you will read them. See
    # journal/lemmas.md.
    def submit_keeping_lemmas(
        self, name: str, task: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> Job:
        """Like `submit`, but each shared goal that finishes is kept until the job is deleted."""
        client = self._taking_options(task, args, kwargs)
        parks = take_on_failure(task, kwargs)
        submit = partial(client._submit, name, keeps_lemmas=True, parks=parks)
        return self._start(submit, task, args, kwargs)

    def submit_json(
        self,
        name: str,
        task: str,
        arguments: object,
        *,
        on_failure: OnFailure = "fail",
        **options: Unpack[JobOptions],
    ) -> Job:
        """Like `submit`, for a task that is written in Rust or run by a prover."""
        native = self.with_job_options(**options)._native
        job = native.submit_json(name, task, json.dumps(arguments), _job_options.parks(on_failure))
        return Job(self, job, name)

    def job(self, name: str) -> Job:
        """The job that was submitted under `name`, by any client."""
        return Job(self, self._native.job(name), name)

    def jobs(self) -> list[JobStatus]:
        """Every job that has not been deleted, oldest first."""
        return [JobStatus._of(status) for status in json.loads(self._native.jobs())]

    def suspend(self, name: str, to: StrPath, *, grace: float | None = None) -> int:
        """Copies a job to a folder or to `s3://bucket/prefix`, and then ends it as suspended.

        Running tasks have `grace` seconds, or else 3, to finish or to save their progress. If this
        fails, the job goes on. Repeating it is harmless. It returns the size of the copy in bytes.
        """
        patience = None if grace is None else timedelta(seconds=grace)
        return self._native.suspend(name, os.fspath(to), patience)

    def back_up(self, name: str, to: StrPath) -> int:
        """Makes the same copy as `suspend`, but the job keeps running."""
        return self._native.back_up(name, os.fspath(to))

    def resume(
        self,
        place: StrPath,
        *,
        name: str | None = None,
        program: Task[...] | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Goes on with a job that any cluster has suspended or backed up, perhaps under a new `name`.

        A damaged or partial copy is refused. Repeating it is harmless, and gives the same job.
        `program` is as in `Job.retry`. The job keeps the settings that are not named.
        """
        resume = partial(self.with_job_options(**options)._native.resume, os.fspath(place), name)
        return Job(self, *self._with_program(program, resume, _repeats.TODAY))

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
        # A forked child shares its parent's connections, and must leave them alone.
        if self._pid == os.getpid():
            _abandon_runs(self._original or self)
            self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _taking_options(self, task: Task[...], args: Sequence[Any], kwargs: dict[str, Any]) -> Self:
        options = _job_options.take(task, args, kwargs)
        return self.with_job_options(**options) if options else self

    def _start(
        self,
        submit: Callable[[Call, int], Job],
        task: Task[...],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        releases: Sequence[int | None] = _repeats.RELEASES,
    ) -> Job:
        tries = _Tries(partial(self._gather, task, args, kwargs), (args, kwargs), releases)
        while True:
            with tries.of(first := tries.finish()):
                return submit(first, tries.number)

    def _submit(
        self,
        name: str,
        first: Call,
        number: int,
        *,
        keeps_lemmas: bool = False,
        parks: bool = False,
        is_run: bool = False,
    ) -> Job:
        manner = keeps_lemmas, parks, is_run
        return Job(self, self._native.submit(name, first, manner, number), name)

    def _call(self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
        return self._gather(task, args, kwargs)()

    def _gather(
        self,
        task: Task[...],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        *,
        release: int | None = None,
        is_for_a_running_job: bool = False,
        likeness: _pickling.Likeness | None = None,
        on_ship: Callable[[bytes], None] = lambda digest: None,
    ) -> Callable[[], Call]:
        """Reads this process, which only the caller's thread sees as it is. Any may do the rest, which needs the cluster."""
        if isinstance(task, Foreign):
            return partial(task._encode, args, kwargs, b"")

        likeness = likeness or self._native.likeness

        def ship(program: _native.Program, digest: bytes, kind: tuple[str, str]) -> Call:
            on_ship(digest)
            type, with_program = self._native.ship(program, digest, kind, list(tables))
            return type, arguments, with_program, task._options

        if isinstance(task, _program.FirstTask):
            if self._ship is not True:
                raise AllbackError(
                    "a `Program` travels with its folder: leave out the client's `ship`"
                )
            arguments, tables = task.program._dumps((args, kwargs), likeness)
            arguments, read = OTHER_HASHES + arguments, task.program._gather
            return lambda: ship(*read(self._data), (task.name, _program.ANY_SHAPE))
        task, named = checked(task)._newest(), list[object]()
        _program.refuse_setup(task, is_for_a_running_job)

        def note(it: object) -> None:
            if callable(it):
                named.append(it)

        arguments, tables = _pickling.dumps_noting((args, kwargs), note)
        if release is not None:
            # Another process may repeat this submission, and must then come to the same bytes.
            arguments, tables = _pickling.dumps_in_order((args, kwargs), likeness, release)
        # One that only stands for a task of the workers has no code here.
        if self._ship and task._is_defined:
            folder = None if self._ship is True else self._ship
            given = _shipping.Arguments.of((args, kwargs), named, len(arguments))
            with _gathering:
                program = _shipping.gather(
                    task, None if is_for_a_running_job else given, folder, self._data, release
                )
            return partial(ship, *program, task._shipped_type())
        type = task._type_now()
        if task._is_defined:
            with _gathering:
                arguments += _unshipped.prove(task, named)

        def check() -> Call:
            other, own = ((it, b"", (), task._options) for it in [(task.name, ANY_SHAPE), type])
            if task._is_defined and not task.version and self._native.can_run_only(other, own):
                raise AllbackError(
                    f"each worker has other code for {task.name}. {_unshipped.RESTART}"
                )
            return type, arguments, tables, task._options

        return check

    def _with_program(
        self,
        first: Task[...] | None,
        use: Callable[[TableRef | None, bytes | None], T],
        release: int | None = None,
    ) -> T:
        """Ships the program of a `first` task anew, if there is one, and has its table and its digest used."""
        if first is None:
            return use(None, None)
        if not (
            isinstance(first, _program.FirstTask) or (self._ship and checked(first)._is_defined)
        ):
            raise AllbackError("only a client that ships its tasks can replace a job's program")
        while True:
            # A fence voids the program's table, which can be put anew.
            digests = list[bytes]()
            gather = partial(self._gather, release=release, on_ship=digests.append)
            table = gather(first, (), {}, is_for_a_running_job=True)()[2][-1]
            with suppress(Fenced):
                return use(table, digests[-1])

    def _choose(self, ship: bool | StrPath | None, data: StrPath | Sequence[StrPath]) -> None:
        self._ship = True if ship is None else ship
        paths = [data] if isinstance(data, str | os.PathLike) else data
        self._data = [os.path.abspath(it) for it in paths]

    def _connect(self, join: str, credentials: StrPath | None, timeout: float) -> None:
        self.join, self._timeout, self._pid = join, timeout, os.getpid()
        patience = timedelta(seconds=timeout)
        # Here, since Python may end a daemon thread wherever that runs Python's code.
        folder = None if credentials is None else os.fspath(credentials)
        self._native: _native.Client = _native.Client(join.split(","), folder, patience)


class _Tries:
    """Those of one submission. It is repeated after a fence, and as each of these `releases` would have made it."""

    def __init__(
        self,
        gather: Callable[..., Callable[[], Call]],
        arguments: object,
        releases: Sequence[int | None] = _repeats.RELEASES,
    ) -> None:
        self._gather, self._arguments, self._earlier = gather, arguments, [*releases[1:]]
        self.finish = gather(release=releases[0])
        # By this the bank knows a later try, and starts no second job.
        self.number = int.from_bytes(os.urandom(8))

    @contextmanager
    def of(self, first: Call) -> Iterator[None]:
        try:
            yield
        except Fenced:
            # That has voided the first task's tables. A program can be put anew, but the caller's cannot.
            if not first[2] or _pickling.dumps(self._arguments)[1]:
                raise
        except NameTaken as error:
            if not self._earlier:
                why = "with other arguments, code, variables or files. `Client.job` finds it"
                raise NameTaken(f"{error}, {why}") from None
            self.finish = self._gather(release=self._earlier.pop(0))


class Job:
    """A submitted job. It runs whether or not anyone holds this, and is kept until deleted."""

    def __init__(self, client: Client, job: object, name: str) -> None:
        self._client, self._job, self.name = client._native, job, name
        # A `LocalCluster` ends once nothing refers to it.
        self._owner = client

    def status(self) -> JobStatus:
        """How it is now. Until there is a verdict, the counts lag a little behind the work."""
        return JobStatus._of(json.loads(self._client.job_status(self._job)))

    def wait(self, timeout: float | None = None, *, check: bool = True) -> JobStatus:
        """Waits for the verdict. By then the counters are final, and every result can be read.

        With `check`, any verdict but done raises. After `timeout` seconds it raises `TimeoutError`.
        Once only parked tasks are left it raises `JobStalled`, or without `check` returns with no verdict.
        """
        limit = None if timeout is None else timedelta(seconds=max(timeout, 0))
        with self._watched():
            text, is_stalled = self._client.wait(self._job, limit)
        return self._judge(JobStatus._of(json.loads(text)), is_stalled, check)

    async def wait_async(self, timeout: float | None = None, *, check: bool = True) -> JobStatus:
        """`wait` for asyncio. Cancelling it ends only the wait, and not the job."""
        from . import _asyncio

        try:
            with self._watched():
                status, is_stalled = await _asyncio.verdict(self._client, self._job, timeout), False
        except _asyncio.Stalled as stalled:
            status, is_stalled = stalled.status, True
        return self._judge(JobStatus._of(status), is_stalled, check)

    def _judge(self, status: JobStatus, is_stalled: bool, check: bool) -> JobStatus:
        if check and is_stalled:
            raise _stall(status)
        if status.verdict is None and not is_stalled:
            raise TimeoutError(f"job {self.name} is still running")
        if check and status.verdict == "failed":
            raise JobFailed(_native.indented(status.reason or ""))
        if check and status.verdict == "cancelled":
            raise JobCancelled(f"job {self.name} was cancelled")
        if check and status.verdict == "suspended":
            raise JobSuspended(_native.indented(f"job {self.name} was suspended to {status.place}"))
        return status

    def results(self, *, check: bool = True) -> Iterator[Any]:
        """Its results from the first on, as they arrive. They end as `wait` does."""
        return _Results(self, check)

    def results_async(self, *, check: bool = True) -> AsyncIterator[Any]:
        """`results` for `async for`. A wait for the next that is cancelled loses none."""
        return _AsyncResults(self, check)

    def best(self, name: str) -> Best | None:
        """The best that its tasks have offered under `name`. It is final once there is a verdict."""
        offer = self._client.best(self._job, name)
        return Best(*offer) if offer else None

    def lemma(self, statement: GoalKey) -> Lemma | None:
        """The shared goal with this statement, if it has finished and the job keeps its lemmas."""
        found = self._client.lemmas(self._job, goal_key(statement))
        return Lemma(*found[0]) if found else None

    def lemmas(self) -> list[Lemma]:
        """All of those, in the order in which they finished. It waits until the job has ended.

        A job that was suspended may get more elsewhere, so that raises `JobSuspended`.
        """
        try:
            found = self._client.lemmas(self._job, None)
        except AllbackError:
            if self.status().verdict == "suspended":
                self.wait()
            raise
        return [Lemma(*lemma) for lemma in found]

    def logs(self) -> list[str]:
        """What its tasks have printed lately, and their errors, each with its type and worker."""
        return [*map(_native.indented, self._client.logs(self._job))]

    def explain(self) -> str:
        """Why it has no verdict yet: who holds its credit. This is for people, not for polling."""
        return _native.printable(self._client.explain(self._job))

    def retry(self, program: Task[...] | None = None) -> None:
        """Has its parked tasks run again, with all of their tries.

        With its first task as `program`, your code and variables are first shipped anew, as `submit` would.
        Each task that starts from then on runs with those, unless its signature or version has changed.
        """
        self._owner._with_program(program, lambda table, _: self._client.retry(self._job, table))

    def update(self, **settings: Unpack[JobUpdate]) -> None:
        """Changes its `weight` or its `deadline`, unless it has ended."""
        self._client.update(self._job, _job_options.native(cast("JobOptions", settings)))

    def protect(
        self,
        to: StrPath,
        *,
        every: float | timedelta,
        rewind_after: float | timedelta | None = None,
    ) -> None:
        """Backs it up to a folder or S3 address, now and `every` so many seconds, until its client closes.

        It goes back to its last backup when it has waited `rewind_after` (a minute) for a table without a
        copy, or a bank has been written off. So its further results can be read only after its verdict.
        Any client can take over by the same call. `wait` warns of a backup that fails.
        """
        self._client.protect(self._job, _job_options.backups(os.fspath(to), every, rewind_after))

    def cancel(self) -> None:
        """Ends it early, unless it has ended. The verdict follows."""
        self._client.cancel(self._job)

    def delete(self) -> None:
        """Forgets it and its results, and frees its name. It must have a verdict."""
        self._client.delete(self._job)

    def __repr__(self) -> str:
        return f"<job {self.name}>"

    @contextmanager
    def _watched(self) -> Iterator[None]:
        """A thread looks for trouble meanwhile, since the cluster may be away. One does for all of a loop's waits."""
        key, wait = (os.getpid(), threading.get_ident(), self._client), object()
        ended, jobs = _waits.setdefault(key, (threading.Event(), {}))
        jobs[wait] = self
        try:
            if len(jobs) == 1:
                threading.Thread(target=_watch, args=[key[2], ended, jobs], daemon=True).start()
            yield
        finally:
            del jobs[wait]
            if not jobs:
                _waits.pop(key)[0].set()


def _watch(client: _native.Client, ended: threading.Event, jobs: dict[object, Job]) -> None:
    """Warns once of each that waits for an operator."""
    warned, unseen = set[object](), list[object]()
    while not ended.wait(LOOK_EVERY):
        with suppress(AllbackError):
            needs = [wait["need"] for wait in json.loads(client.status())["waits"]]
            if any(it in need for need in needs for it in ("Worker", "Backup", "Rewind")):
                unseen = unseen or [*jobs.copy().keys() - warned]
                for wait in (unseen.pop() for _ in unseen[:LOOK_AT]):
                    lines = job.explain().splitlines() if (job := jobs.get(wait)) else []
                    for line in [it for it in lines if "waiting for an operator" in it][:1]:
                        warned.add(wait)
                        warnings.warn(f"job {job and job.name} is {line.strip()}", stacklevel=1)


class _Results(Iterator[Any]):
    """No generator, which Ctrl-C would end, so that a loop that goes on would find no more."""

    def __init__(self, job: Job, check: bool) -> None:
        self._job, self._check, self._count = job, check, 0
        self._results = job._client.results(job._job)
        # A result that has been read but not returned, as after Ctrl-C.
        self._held: list[Any] = []
        self._lock = threading.Lock()

    def __next__(self) -> Any:
        taken: list[Any] = []
        try:
            with self._lock:
                if not self._held:
                    self._read_next()
                taken, self._held[:1] = self._held[:1], []
            return taken[0]
        except BaseException:
            self._held += taken
            raise

    def _read_next(self) -> None:
        self._await_next()
        for result in self._results:
            self._held += [result]
            self._count += 1
            return
        status = self._job.wait(check=self._check)
        if status.verdict == "done" and self._count < status.result_count:
            raise AllbackError("an error has cut these results short: call `results()` again")
        raise StopIteration

    def _await_next(self) -> None:
        """Raises if all have been read, and no more can come until parked tasks are retried."""
        job, look_at = self._job, time.monotonic() + 1
        while self._results.is_silent():
            if time.monotonic() < look_at:
                continue
            if (
                job._client.is_stalled(job._job)
                and (status := job.status()).result_count <= self._count
            ):
                raise _stall(status) if self._check else StopIteration
            look_at = time.monotonic() + 1


class _AsyncResults(AsyncIterator[Any]):
    """No generator, which a cancellation would end, so that half of the results would pass for all."""

    def __init__(self, job: Job, check: bool) -> None:
        self._job, self._check, self._count = job, check, 0
        self._page: deque[_native.Unread] = deque()
        self._is_awaited = False

    async def __anext__(self) -> Any:
        if self._is_awaited:
            raise RuntimeError("another coroutine is waiting for the next of these results")
        self._is_awaited = True
        try:
            return await self._next()
        finally:
            self._is_awaited = False

    async def _next(self) -> Any:
        from . import _asyncio

        client, job = self._job._client, self._job._job
        if not self._page:
            page = _native.Pending.results(client, job, self._count)
            try:
                self._page.extend(await _asyncio.unless_stalled(page, client, job, self._count))
            except _asyncio.Stalled as stalled:
                end = _stall(JobStatus._of(stalled.status)) if self._check else StopAsyncIteration()
                raise end from None
        if not self._page:
            await self._job.wait_async(check=self._check)
            raise StopAsyncIteration
        # A page may have a hundred thousand.
        if self._count % 64 == 63:
            await _asyncio.let_others_run()
        unread = self._page[0]
        result = await _asyncio.on_a_thread(unread.read) if unread.has_tables() else unread.read()
        self._page.popleft()
        self._count += 1
        return result


def _stall(status: JobStatus) -> JobStalled:
    text = f"job {status.name} has only {status.parked_count} parked tasks left: retry or cancel it"
    return JobStalled(_native.indented("\n".join([text, *status.parked[:1]])))


@dataclass(frozen=True)
class JobStatus:
    """A job as its bank sees it. A counter that nothing has added to reads as 0."""

    name: str
    verdict: Literal["done", "cancelled", "failed", "suspended"] | None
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
    parked_count: int = 0
    """The tasks that were given up, and wait for `Job.retry`."""
    parked: list[str] = field(default_factory=list)
    """Up to 100 of them, each with its arguments and its last error."""
    place: str | None = None
    """Where it was suspended to."""
    slot_seconds: float = 0.0
    """What it has cost: the time of each run, times its slots, whether or not the run counted."""
    unfinished: int = 0
    """The tasks that run or wait, as of about a second ago. It is 0 only once there is a verdict."""
    owner: str = ""
    weight: float = 1.0
    deadline: datetime | None = None
    rewinds: int = 0
    """How often it has gone back to a backup."""

    @staticmethod
    def _of(status: dict[str, Any]) -> JobStatus:
        verdict, details, tally = status["verdict"], dict[str, str](), status["tally"]
        if isinstance(verdict, dict):
            [(verdict, details)] = verdict.items()
        reason, place = details.get("reason"), details.get("place")
        counts = tally["finished"], tally["requeued"], status["results"]
        # JSON has no infinities, so those come as text.
        bounds = {k: float(v) if isinstance(v, str) else v for k, v in status["bounds"].items()}
        counters = Counter(status["counters"])
        rest = (
            status["shared"],
            tally["replaced"],
            status["parked"]["tasks"],
            status["parked"]["reasons"],
        )
        settings, deadline = status["settings"], status["settings"]["deadline_unix_ms"]
        return JobStatus(
            status["name"],
            verdict,
            reason,
            counters,
            *counts,
            bounds,
            *rest,
            place=place,
            slot_seconds=status["slot_seconds"],
            unfinished=status["unfinished"],
            rewinds=status["rewinds"],
            owner=settings["owner"],
            weight=settings["weight"],
            deadline=None if deadline is None else datetime.fromtimestamp(deadline / 1000, UTC),
        )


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
    slot_seconds: float = field(default=0.0, compare=False)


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


@contextmanager
def _abandoning_at_signals() -> Iterator[None]:
    """These would end the program without a word to the cluster. They still end it, but after that."""

    def end(number: int, _: object) -> None:
        signal.signal(number, signal.SIG_DFL)
        _abandon_runs(None)
        signal.raise_signal(number)
        # The first process of a container is not ended by that.
        os._exit(128 + number)

    # Only the main thread may set a handler.
    numbers = ENDING if threading.current_thread() is threading.main_thread() else ()
    unhandled = [it for it in numbers if signal.getsignal(it) == signal.SIG_DFL]
    for number in unhandled:
        signal.signal(number, end)
    try:
        yield
    finally:
        for number in (it for it in unhandled if signal.getsignal(it) is end):
            signal.signal(number, signal.SIG_DFL)


def _abandon_runs(of: Client | None) -> None:
    """Other threads get no Ctrl-C, and nobody else knows of their jobs."""
    runs = list(_runs.items())
    _abandon([it for (pid, client, _), it in runs if pid == os.getpid() and of in (client, None)])


def _abandon(runs: list[_Run]) -> None:
    """It waits only briefly: the cluster may be the very thing that the user is tired of waiting for."""
    threads = [threading.Thread(target=_discard, args=[it], daemon=True) for it in runs]
    deadline = time.monotonic() + 2
    # Some versions of Python start no thread as they exit.
    with suppress(RuntimeError):
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
    for run, thread in zip(runs, threads, strict=True):
        # The command outlasts this program, and ends the job once a bank answers.
        if thread.is_alive() and run.client._flags:
            line = f'timeout {CANCEL_WITHIN} "$@" </dev/null >/dev/null 2>&1 &'
            words = str(COMMAND), "cancel", *run.client._flags, "--", run.name
            with suppress(OSError, RuntimeError):
                subprocess.run(["sh", "-c", line, "-", *words], start_new_session=True, check=False)


class _Run(NamedTuple):
    client: Client
    name: str
    submission: Future[Job]


def _discard(run: _Run) -> None:
    with suppress(AllbackError):
        # A submission that has raised may have started its job all the same.
        job = run.client.job(run.name) if run.submission.exception() else run.submission.result()
        job.cancel()
        job.wait(check=False)
        job.delete()


def check_not_loading() -> None:
    if _modules.is_loading:
        raise AllbackError(
            "a worker is importing this script for its tasks: "
            'put the rest under `if __name__ == "__main__":`'
        )
