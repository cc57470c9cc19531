"""The load in Python: `allback worker --python load.py` runs its tasks, and the script is a client.

It grows the same trees as src/load and writes the same record, so one judge serves both.
CHECK_RECORD names the record's folder and CHECK_NODE this node.
"""

import argparse
import ctypes
import json
import os
import random
import threading
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import count, cycle
from pathlib import Path

import allback

RECORD, NODE = Path(os.environ["CHECK_RECORD"]), os.environ["CHECK_NODE"]
EXPECTED = (allback.Fenced, allback.Cancelled, allback.TablesFull)

# The record. Some part in Rust must have begun one on this machine, which fixes its clock.

BOOT_ID = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
BOOT = int((RECORD / f"boot-{BOOT_ID}").read_text())


def now():
    return BOOT + time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


# A client has this script imported once more, to compare its variables. That is no new start of its node.
IS_COMPARISON = NODE.startswith("client") and __name__ != "__main__"
PATH = os.devnull if IS_COMPARISON else RECORD / f"{NODE}.{now()}.jsonl"
FILE = os.open(PATH, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
__stays_behind__ = "RECORD", "NODE", "BOOT_ID", "BOOT", "IS_COMPARISON", "PATH", "FILE"


def write(kind, **fields):
    os.write(FILE, json.dumps([now(), {kind: fields} if fields else kind]).encode() + b"\n")


write("Started", node=NODE, host=os.uname().nodename, pid=os.getpid())

# Tasks.


@dataclass
class Table:
    reference: allback.TableRef
    seed: int
    inner: int | None = None

    @property
    def id(self):
        return str(self.reference.id)

    def verify(self, node):
        if node.map(self.reference) != contents(self.seed):
            write("Unreadable", table=self.id, why="wrong bytes")
        if self.inner is not None:
            [inner] = node.references(self.reference)
            Table(inner, self.inner).verify(node)


def contents(seed):
    return str(seed).encode() * (seed % 2048)


def new_seed():
    return random.getrandbits(64)


def put(node, inner=None):
    seed = new_seed()
    if inner is None:
        return Table(node.put(contents(seed)), seed)
    table = Table(node.put(contents(seed), references=[inner.reference]), seed, inner.seed)
    write("Contains", outer=table.id, inner=inner.id)
    return table


@dataclass(frozen=True)
class Branch:
    """Task `index` of a job. Its subtree is the `span` tasks from there on."""

    job: int
    shape: str
    size: int
    index: int
    span: int
    parent: int | None = None
    scope: tuple[int, int] | None = None
    gathers: tuple[int, int] | None = None


class PlannedError(Exception):
    pass


def strikes(trouble):
    """Whether the rig has given this worker the trouble, as src/trouble.rs has it."""
    is_on = os.path.exists(f"/run/{NODE.removesuffix('-prover')}.{trouble}")
    if is_on:
        Path("/run/allback-check-trouble-met").touch()
    return is_on


@allback.task
def clean_up(cx, seed):
    write("CleanedUp", seed=seed)


@allback.task
def step(cx, branch, tables):
    run, end, last = random.getrandbits(48), "Erred", branch.index + 1 == branch.size
    write("Began", run=run, job=branch.job, index=branch.index, worker=str(cx.worker))
    try:
        work(cx, run, branch, tables, last)
        if strikes("Fatal"):
            os.abort()
        if (branch.shape == "Doomed" and last) or random.randrange(500) == 0:
            raise PlannedError("a planned error")
        if strikes("Broken"):
            end = "Ailed"
            raise PlannedError("the solver cannot be reached")
        end = "Completed"
    except (*EXPECTED, allback.Unreachable):  # The last is Rust's `Stalled`.
        end = "Stopped"
        raise
    except PlannedError:
        raise
    except Exception as error:
        write("Surprise", what=f"a task got: {error!r}")
        raise
    finally:
        write("Ended", run=run, end=end, last=last)


def work(cx, run, branch, tables, last):
    # Every run of a task draws the same numbers, so it has the same children.
    rng = random.Random(f"{branch.job}.{branch.index}")
    for table in tables:
        write("Holds", run=run, table=table.id)
    if new := new_table(cx, tables, rng.randrange(60)):
        write("Holds", run=run, table=new.id)
        tables.append(new)
    if rng.randrange(8) == 0 or last:
        for table in tables:
            table.verify(cx)
    spawn_children(cx, run, branch, tables[-2:], rng)
    if branch.shape == "Hog":
        ctypes.PyDLL(None).usleep(3_500_000)  # Unlike CDLL, this keeps the interpreter's lock.
    time.sleep(3 if branch.shape == "Slow" and last else rng.random() / 100)

    counted = {"index": branch.index, "run": run, "parent": branch.parent}
    cx.emit((counted, tables[-1] if rng.randrange(16) == 0 and tables else None))
    cx.add("tasks")
    cx.add("runs", run)
    cx.max("index", branch.index)
    if branch.gathers:
        outcomes, cancelled = cx.results(), cx.scope_was_cancelled()
        results = [counted for counted, _ in outcomes]
        write("Gathered", run=run, scope=branch.gathers, cancelled=cancelled, results=results)
        for counted, table in outcomes:
            cx.emit((counted, table))
            if table:
                write("Holds", run=run, table=table.id)
    if branch.shape == "Pruned" and branch.scope and rng.randrange(10) == 0:
        write("Cancels", run=run, scope=branch.scope)
        cx.cancel_scope()


def new_table(cx, tables, draw):
    if draw == 0 and tables:
        return put(cx, inner=tables[0])
    if draw == 1 and tables:
        seed = new_seed() // 2048 * 2048 + 1
        table = Table(cx.put_object(str(seed), clean_up, seed), seed)
        write("Object", table=table.id, seed=seed)
        return table
    return put(cx) if draw < 3 else None


def spawn_children(cx, run, branch, tables, rng):
    children, index = [], branch.index + 1
    while left := branch.index + branch.span - index:
        span = left if len(children) == 3 else rng.randint(1, left)
        children.append(replace(branch, index=index, span=span, parent=run, gathers=None))
        index += span

    def spawn(child):
        key = rng.choice([None, rng.getrandbits(32)])
        cx.spawn(step.options(priority=rng.randint(-3, 3), key=key), child, tables)

    draw = rng.randrange(10)
    if children and draw == 0:
        spawn(replace(children.pop(0), parent=None))
        cx.flush(0)
    elif children and draw <= (5 if branch.shape == "Pruned" else 1):
        then = children.pop()
        scope = (branch.index + 1, then.index)
        with cx.scope(step, replace(then, gathers=scope), tables):
            while children:
                spawn(replace(children.pop(0), scope=scope))
    for child in children:
        spawn(child)


# The client.


def persist(call, *arguments):
    """Repeats a call for as long as it gives errors that a client can carry on from."""
    while True:
        with suppress(*EXPECTED):
            return call(*arguments)
        time.sleep(0.02)


class Load:
    """Submits jobs and pins tables, and later asks for each again before it lets go."""

    def __init__(self, client, first_job, until):
        self.client, self.until = client, until
        # What this node's earlier lives left unfinished, and whether it was confirmed.
        self.old_jobs, self.old_pins, seeds = {}, {}, {}
        for path in sorted(RECORD.glob(f"{NODE}.*.jsonl")):
            for line in path.read_text().split("\n")[:-1]:
                match json.loads(line)[1]:
                    case {"Submitting": {"job": job}} | {"Deleting": {"job": job}}:
                        self.old_jobs[job], first_job = False, max(first_job, job + 1)
                    case {"Submitted": {"job": job}} | {"Found": {"job": job}}:
                        self.old_jobs[job] = True
                    case {"Deleted": {"job": job}}:
                        del self.old_jobs[job]
                    case {"Pinning": {"table": table, "seed": seed}}:
                        self.old_pins[table], seeds[table] = None, seed
                    case {"Pinned": {"table": table}}:
                        self.old_pins[table] = seeds[table]
                    case {"Unpinning": {"table": table}}:
                        self.old_pins[table] = None
                    case {"Unpinned": {"table": table}}:
                        del self.old_pins[table]
        self.numbers = count(first_job)

    def run(self, hogs):
        shapes = ["Short", "Short", "Short", "Bushy", "Pruned", "Slow", "Doomed"]
        work = [(self.lane, 0.04 if s == "Short" else 0.6, self.submit, s) for s in shapes]
        work += [(self.lane, 0.6, self.submit, "Pruned", True), (self.lane, 0.4, self.pin)]
        if hogs:
            # One job at a time, so that none waits behind two hogs.
            turns = cycle(["Short"] * 20 + ["Hog"])
            work = [(self.lane, 0.04, lambda: self.submit(next(turns)))]
        work += [(self.tidy_job, job) for job, confirmed in self.old_jobs.items() if confirmed]
        work += [(self.tidy_pin, *pin) for pin in self.old_pins.items() if pin[1] is not None]
        threads = [threading.Thread(target=call, args=rest) for call, *rest in work]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        # These come last, since the request that made one may still have been on its way.
        for job in [job for job, confirmed in self.old_jobs.items() if not confirmed]:
            with suppress(allback.NotFound):
                persist(self.client.job, f"check-{job}")
                write("Found", job=job)
                self.tidy_job(job)
        for table in [table for table, seed in self.old_pins.items() if seed is None]:
            self.unpin(table)
        write("Finished")

    def lane(self, rest, make, *arguments):
        chores = deque()
        while not self.until.exists():
            with suppress(*EXPECTED):
                # Long enough for a fault to fall between the first reading and the second.
                chore = make(*arguments)
                chores.append((time.monotonic() + 3, *chore))
            while chores and chores[0][0] < time.monotonic():
                _, tidy, *what = chores.popleft()
                tidy(*what)
            time.sleep(random.random() * rest)
        for _, tidy, *what in chores:
            tidy(*what)

    def submit(self, shape, cancel=False):
        job = next(self.numbers)
        size = random.randint(1, 8) if shape in ("Short", "Slow") else random.randrange(20, 200)
        size = 1 if shape == "Hog" else size
        write("Submitting", job=job, shape=shape, size=size, table=None)
        root = Branch(job, shape, size, 0, size)
        handle = persist(self.client.submit, f"check-{job}", step, root, [])
        write("Submitted", job=job)
        if cancel:
            time.sleep(random.random() / 10)
            write("Cancelling", job=job)
            persist(handle.cancel)
            write("Cancelled", job=job)
        persist(self.read, job, False)
        return self.tidy_job, job

    def read(self, job, verify_tables):
        handle = self.client.job(f"check-{job}")
        status = handle.wait(check=False)
        failed = status.verdict == "failed"
        if failed and "raise PlannedError" not in status.reason:
            write("Surprise", what=f"job {job} failed without the traceback: {status.reason}")
        verdict = {"failed": {"reason": status.reason}} if failed else status.verdict
        tally = {"finished": status.tasks, "results": status.result_count}
        write("Verdict", job=job, status={"verdict": verdict, "counters": status.counters, **tally})

        outcomes = list(handle.results(check=False))
        tables = [table for _, table in outcomes if table]
        results = [counted for counted, _ in outcomes]
        write("Results", job=job, results=results, tables=[table.id for table in tables])
        for table in tables[:2] if verify_tables else []:
            table.verify(self.client)
        return handle

    def tidy_job(self, job):
        handle = persist(self.read, job, True)
        write("Deleting", job=job)
        with suppress(allback.NotFound):  # An earlier try may have got through.
            persist(handle.delete)
        write("Deleted", job=job)

    def pin(self):
        table = put(self.client)
        write("Pinning", table=table.id, seed=table.seed)
        try:
            self.client.pin(table.id, table.reference)
        except EXPECTED:
            return self.unpin, table.id
        write("Pinned", table=table.id)
        return self.tidy_pin, table.id, table.seed

    def tidy_pin(self, table, seed):
        persist(lambda: Table(self.client.pinned(table), seed).verify(self.client))
        self.unpin(table)

    def unpin(self, table):
        write("Unpinning", table=table)
        persist(self.client.unpin, table)
        write("Unpinned", table=table)


def record_error(thread):
    """Whatever ends a client's thread is an error that the documents do not allow for."""
    kind = "Missing" if isinstance(thread.exc_value, allback.NotFound) else "Surprise"
    write(kind, what=repr(thread.exc_value))
    threading.__excepthook__(thread)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True, help="each client needs its own")
    parser.add_argument("--until", type=Path, required=True, help="finish once this file exists")
    parser.add_argument("--hogs", action="store_true", help="hold the interpreter's lock for long")
    parser.add_argument("--join")
    parser.add_argument("--credentials")
    options = parser.parse_args()
    threading.excepthook = record_error
    client = allback.Client(options.join, credentials=options.credentials, timeout=1200, ship=False)
    Load(client, options.seed << 24, options.until).run(options.hogs)
    # It stays connected, so that leaving cannot hide a leak.
    threading.Event().wait()
