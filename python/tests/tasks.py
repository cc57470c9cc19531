"""What the tests' workers run."""

import asyncio
import ctypes
import gc
import json
import multiprocessing
import os
import pickle
import resource
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from fractions import Fraction
from multiprocessing.pool import ThreadPool
from pathlib import Path

import numpy as np

import allback

# A client changes it as it reads a result.
__stays_behind__ = ["Fragile.is_interrupted"]


@dataclass
class Goal:
    name: str
    lemmas: dict[str, allback.TableRef]


def worker_pid():
    """A shipped task's process is forked by a child of the worker."""
    if "ALLBACK_SHIPPED" not in os.environ:
        return os.getppid()
    return int(Path(f"/proc/{os.getppid()}/stat").read_text().rpartition(")")[2].split()[1])


@allback.task
def call(cx, function, *args):
    """Runs a plain function of this module, or a task, as its own body."""
    return function(cx, *args)


@allback.task
def echo(cx, *args, **kwargs):
    for value in [*args, *kwargs.items()]:
        cx.emit(value)


@allback.task
def halve(cx, low, high, pause=0.0, table=None):
    cx.max("depth", cx.depth)
    if high - low > 1:
        cx.spawn(halve, low, (low + high) // 2, pause, table)
        cx.spawn(halve, (low + high) // 2, high, pause=pause, table=table)
        return
    if table:
        time.sleep(pause)
        cx.emit(int(np.frombuffer(cx.map(table), np.int64)[low]))
    cx.add("sum", low)


@allback.task
def until_cancelled(cx, note):
    Path(note).write_text("running")
    while not cx.is_cancelled():
        time.sleep(0.01)
    Path(note).write_text("noticed")


@allback.task
def gate(cx, folder):
    (Path(folder) / str(worker_pid())).touch()
    while not (Path(folder) / "open").exists():
        time.sleep(0.01)
    cx.add("passed")


def read_goal(cx, goal):
    if cx.depth < 3:
        return cx.spawn(call.options(key=f"hop {cx.depth}"), read_goal, goal)
    text = b" ".join(bytes(cx.map(table)) for table in goal.lemmas.values())
    return Goal(goal.name, {"both": cx.put(text)})


def read_part(cx, table, start, stop):
    return cx.read(table, start, stop)


def look_at_array(cx, table):
    first, second = (np.frombuffer(cx.map(table), np.float32) for _ in range(2))
    return [float(first.sum()), first.ctypes.data == second.ctypes.data, first.flags.writeable]


def smuggle(cx):
    pickle.dumps({"table": cx.put(b"x")})


def keep(cx, table):
    cx.kept["table"] = table


def take_kept(cx):
    return bytes(cx.map(cx.kept.pop("table")))


def leave_a_cycle(cx):
    cycle = [cx.put(b"garbage")]
    cycle.append(cycle)


def use_an_old_context(cx):
    if old := cx.kept.pop("context", None):
        old.add("stale")
    cx.kept["context"] = cx
    if cx.depth == 0:
        cx.spawn(call, use_an_old_context)


def divide(cx, by):
    cx.add("lost")
    return 1 / by


def recurse(cx, text):
    if len(text) > 200:
        raise ValueError("é" * 5000 + " the very end")
    return next(recurse(cx, text + dot) for dot in ".")


def leave(cx):
    raise SystemExit(3)


def flush_then_fail_once(cx, note):
    cx.spawn(echo, "child")
    cx.flush(0)
    cx.add("runs")
    if not Path(note).exists():
        Path(note).touch()
        raise OSError("only this once")


def spawn_by_priority(cx, priorities):
    for priority in priorities:
        cx.spawn(call.options(priority=priority), tell_time, priority)


def tell_time(cx, label):
    return [time.monotonic(), label]


def visit(cx, key, keys):
    """One task at a time, since a swamped worker passes its tasks on whatever their keys."""
    if keys:
        cx.spawn(call.options(key=keys[0]), visit, keys[0], keys[1:])
    return None if key is None else (key, cx.worker)


@allback.task
def fibonacci(cx, n, pause=0.0):
    if n < 2:
        time.sleep(pause)
        return n
    with cx.scope(total):
        cx.spawn(fibonacci, n - 1, pause)
        cx.spawn(fibonacci, n - 2, pause)
    return None


@allback.task
def total(cx):
    return sum(cx.results())


@allback.task
def gather(cx, label):
    return label, cx.scope_was_cancelled(), sorted(cx.results(), key=repr)


def nest(cx):
    with cx.scope(gather, "outer"):
        cx.spawn(echo, 1)
        with cx.scope(gather, "inner"):
            cx.spawn(echo, 2)
            cx.spawn(echo, 3)
        with cx.scope(gather, "empty"):
            pass
        with suppress(KeyError), cx.scope(gather, "abandoned"):
            cx.spawn(echo, 4)
            raise KeyError
    cx.spawn(echo, 5)


def either(cx):
    with cx.scope(gather, "either"):
        cx.spawn(call, endless)
        cx.spawn(call.options(priority=1), win)


def endless(cx):
    cx.spawn(call, endless)


def win(cx):
    cx.cancel_scope()
    return cx.put(b"qed")


def flush_in_scope(cx):
    with cx.scope(total):
        cx.flush(0)


def build_list(cx, length):
    rest = []
    for n in range(length):
        rest = [cx.put(bytes([n]), rest)]
    return rest[0]


@allback.task
def remove(cx, path):
    Path(path).unlink(missing_ok=True)


def make_file(cx, path):
    file = cx.put_object(path, remove, path)
    Path(path).write_text("trace")
    return file


@allback.task
def crash(cx, how):
    match how:
        case "abort":
            os.abort()
        case "segfault":
            ctypes.string_at(8)
        case "overflow":
            sys.setrecursionlimit(10**9)
            json.loads("[" * 10**7)
        case "_exit":
            os._exit(0)
        case "exit":
            ctypes.PyDLL(None).exit(0)
        case "fork":
            if not (child := os.fork()):
                os.abort()
            os.waitpid(child, 0)


def count_to(cx, counters):
    for name in range(counters):
        cx.add(str(name))


def nest_scopes(cx, scopes):
    with ExitStack() as stack:
        for _ in range(scopes):
            stack.enter_context(cx.scope(echo))


def write_from_threads(cx):
    """How many of the records are whole."""
    size, writer = 4 << 20, cx.writer()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(writer.write, [bytes([n]) * size for n in range(8)]))
    data = cx.map(cx.put(writer))
    return sum(data[n] == data[n + size - 1] for n in range(0, len(data), size))


def put_a_descriptor(cx):
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"right")
        return bytes(cx.map(cx.put(Path(f"/dev/fd/{file.fileno()}"))))


def put_side_by_side(cx):
    pending = [cx.start_put(bytes([n]) * 2_000_000) for n in range(3)]
    del pending[1]
    return [bytes(cx.map(cx.finish_put(table))[-1:]) for table in pending]


@allback.task
def spin(cx, notes=None, seconds=None):
    cx.add("lost")
    if notes:
        (notes / str(os.getpid())).touch()
    if seconds is not None:
        cx.limit(seconds, halve, 0, 10)
    # Where the worker restarts must not depend on this.
    os.chdir("/")
    while True:
        pass


@allback.task
def decide_all(cx, graph, folder=None):
    # In one scope, so that goals which are set aside stay until every question is answered.
    with cx.scope(pass_on):
        for goal in range(len(graph)):
            with cx.scope(decided, goal):
                cx.wait_for(goal, prove, graph, goal, folder)


@allback.task
def prove(cx, graph, goal, folder):
    cx.add(f"goal {goal}")
    while folder and goal == 0 and not (folder / "open").exists():
        (folder / "arrived").touch()
        time.sleep(0.02)
    for way in graph[goal]:
        with cx.scope(conclude_way):
            for premise in way:
                cx.wait_as("premise", premise, prove, graph, premise, folder)


@allback.task
def conclude_way(cx):
    if not cx.scope_was_cancelled():
        cx.cancel_scope()
        return "proved"


@allback.task
def decided(cx, goal):
    return goal, bool(cx.results())


@allback.task
def pass_on(cx):
    for result in cx.results():
        cx.emit(result)


@allback.task
def tell(cx):
    return cx.unresolved(), cx.is_provisional(), cx.results()


def ask_itself(cx):
    with cx.scope(tell):
        cx.wait_for("itself", call, ask_itself)


@allback.task
def lemma(cx):
    return cx.put(b"lemma")


def ask_for_lemmas(cx):
    with cx.scope(tell):
        for key in ["1", b"1", 1, (1,), (1,)]:
            cx.wait_for(key, lemma)


@allback.task
def haggle(cx, values):
    for value in values:
        cx.offer_min("least", value, cx.put(repr(value).encode()))
        cx.offer_max("most", value)
    while cx.best("least") != min(values):
        time.sleep(0.001)
    return cx.best("least"), cx.best("other")


@allback.task
def ranked(cx, priorities):
    for priority in priorities:
        cx.spawn(call.options(priority=priority), stamp, priority)


def stamp(cx, priority):
    return time.monotonic(), priority


@allback.task
def walk(cx, side, x=None, y=None):
    """Visits each cell of a torus."""
    if x is None:
        steps = [(0, 0)]
    else:
        cx.emit((x, y))
        steps = [((x + 1) % side, y), (x, (y + 1) % side)]
    for step in steps:
        cx.spawn_once(step, walk, side, *step)


@allback.task
def keep_for_a_child(cx, left, table=None):
    kept = cx.kept.setdefault("tables", [])
    if not left:
        return [bytes(cx.map(table)) for table in kept]
    unkept = cx.put(b"unkept")
    kept.append(cx.put(str(left).encode()))
    return cx.spawn(keep_for_a_child, left - 1, unkept)


def read_file(cx, path):
    return Path(path).read_text()


def spawn_from_threads(cx, how):
    """Spawns in some scopes, and then once outside them."""
    is_open, may_end = threading.Event(), threading.Event()

    def hold_a_scope():
        with cx.scope(total):
            is_open.set()
            may_end.wait()
            cx.spawn(echo, 1)

    async def leaf():
        cx.spawn(echo, 1)

    async def leaves():
        await asyncio.gather(leaf(), leaf())

    def generate():
        with cx.scope(total):
            yield

    with ThreadPoolExecutor(2) as pool:
        match how:
            case "threads of the block":
                with cx.scope(total):
                    list(pool.map(lambda _: cx.spawn(echo, 1), range(2)))
            case "coroutines of the block":
                with cx.scope(total):
                    asyncio.run(leaves())
            case "overlapping blocks":
                first = pool.submit(hold_a_scope)
                is_open.wait()
                try:
                    with suppress(allback.AllbackError), cx.scope(total):
                        may_end.set()
                        first.result()
                finally:
                    may_end.set()
            case "beside a block":
                pool.submit(hold_a_scope)
                is_open.wait()
                pool.submit(cx.spawn, echo, 1).exception()
                may_end.set()
            case "unfinished block":
                cx.kept["generator"] = generator = generate()
                next(generator)
    cx.spawn(echo, 10)


def spawn_from_a_pool(cx, kind):
    """One pool serves several blocks in turn, and then the task itself."""
    with ThreadPoolExecutor(1) if kind == "futures" else ThreadPool(1) as pool:
        for n in 1, 2, 3:
            with cx.scope(total):
                list(pool.map(lambda it: cx.spawn(echo, it), [n, n]))
        list(pool.map(lambda it: cx.spawn(echo, it), [10]))


def spawn_from_an_outsiders_thread(cx):
    """The thread begins while the block is open, and has nothing to do with it."""
    is_open = threading.Event()

    def start_another():
        is_open.wait()
        inner = threading.Thread(target=cx.spawn, args=[echo, 10])
        inner.start()
        inner.join()

    outsider = threading.Thread(target=start_another)
    outsider.start()
    with cx.scope(total):
        is_open.set()
        outsider.join()


def exit_in_a_child(cx):
    cx.add("runs")
    statuses = []
    for status in 0, 3, "a message":
        if not (child := os.fork()):
            sys.exit(status)
        statuses.append(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    return statuses


def map_after_an_alarm(cx, first, second):
    def time_is_up(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, time_is_up)
    for interrupted in lambda: cx.map(first), lambda: cx.put(bytes(8 << 20)):
        # So that the call is still waiting when the alarm comes.
        os.kill(worker_pid(), signal.SIGSTOP)
        with suppress(TimeoutError):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            interrupted()
            time.sleep(60)
        os.kill(worker_pid(), signal.SIGCONT)
    return bytes(cx.map(second))


def wait_for_all(cx, keys):
    with cx.scope(pass_on):
        for key in keys:
            cx.wait_for(key, echo, repr(key))


def spawn_each_once(cx, tags):
    for tag in tags:
        cx.spawn_once(tag, echo, repr(tag))


def echo_through_a_scope(cx, values):
    with cx.scope(pass_on):
        cx.spawn(echo, values)
        for value in values:
            cx.spawn(echo, value)


def try_odd_calls(cx):
    """What each gives, or else the type of what it raises."""
    table = cx.put(b"abc")

    def put_twice():
        writer = cx.writer()
        cx.put(writer)
        cx.put(writer)

    def finish_twice():
        pending = cx.start_put(b"x")
        cx.finish_put(pending)
        cx.finish_put(pending)

    def bad_role_in_a_scope():
        with cx.scope(total):
            cx.wait_as("best", 1, echo)

    for attempt in [
        lambda: cx.read(table, True, np.int64(2)),
        lambda: cx.read(table, -1, 2),
        lambda: cx.read(table, 0.0, 2),
        lambda: cx.read(table, 0, 4),
        lambda: cx.read(table, 3, 3),
        lambda: bytes(cx.map(cx.put(np.arange(6, dtype=np.uint8).reshape(2, 3).T))),
        lambda: bytes(cx.map(cx.put(np.zeros((0, 2))))),
        lambda: bytes(cx.map(cx.put_object("", echo))),
        lambda: bytes(cx.map(cx.put_object("é :@\n\x1b41", echo))),
        lambda: cx.references(cx.put(b"", [table, table])) == [table, table],
        lambda: isinstance(cx.start_put(b"x"), allback.PendingTable),
        lambda: cx.put("text"),
        lambda: cx.offer_min("least", "1.5"),
        lambda: cx.best(""),
        lambda: cx.add("é :@\n\x1b41", True),
        lambda: cx.spawn(echo.options(priority=float("nan"))),
        lambda: cx.spawn(echo.options(priority="1")),
        lambda: (cx.scope_was_cancelled(), cx.unresolved(), cx.is_provisional()),
        put_twice,
        finish_twice,
        bad_role_in_a_scope,
    ]:
        try:
            cx.emit(repr(attempt()))
        except Exception as error:  # noqa: BLE001
            cx.emit(type(error).__name__)


def put_while_files_cannot_grow(cx, note):
    """As if the disk were full, for more runs than a task may fail."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    with note.open("a") as file:
        file.write(".")
    is_full = len(note.read_text()) <= 3
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
    array = cx.put(bytearray(1 << 20))
    if not is_full:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    writer = cx.writer()
    writer.write(bytes(1 << 20))
    return array.nbytes, cx.put(writer).nbytes


def terminate_a_child(cx):
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
    child.start()
    child.terminate()
    child.join(20)
    child.kill()
    return child.exitcode


def fork_and_stay(cx, note):
    if not note.exists():
        if not (child := os.fork()):
            ctypes.PyDLL(None).sleep(60)
            os._exit(0)
        note.write_text(f"{worker_pid()} {child}")
        time.sleep(600)


def count_in_a_child(cx):
    child = multiprocessing.get_context("fork").Process(target=cx.add, args=["lost"])
    child.start()
    child.join()
    return child.exitcode


def square(n):
    return n * n


def use_a_pool(cx, method):
    with multiprocessing.get_context(method).Pool(1) as pool:
        return pool.map_async(square, [1, 2, 3]).get(30)


class Fragile:
    """Its first unpickling in the client is interrupted."""

    is_interrupted = False

    def __reduce__(self):
        return interrupt_once, ()


def interrupt_once():
    if not Fragile.is_interrupted:
        Fragile.is_interrupted = True
        raise KeyboardInterrupt
    return "fragile"


def emit_fragile(cx):
    for result in "first", Fragile(), "last":
        cx.emit(result)


@allback.task
def repeat(cx, item, times, through=None):
    if through is None:
        return item * times
    cx.spawn(repeat, through, 1)


def large_scope(cx):
    with cx.scope(total):
        for _ in range(200):
            cx.spawn(count_bytes, bytes(100_000))


@allback.task
def count_bytes(cx, data):
    return len(data)


@allback.task
def err_just_before_a_signal(cx, folder):
    """As if the signal had reached its child first. It does so on more workers than a task has tries."""
    note = folder / str(worker_pid())
    if note.exists():
        time.sleep(1)
    elif len(list(folder.iterdir())) == 8:
        return "proved"
    else:
        note.touch()
        threading.Timer(0.02, os.kill, [worker_pid(), signal.SIGTERM]).start()
    raise RuntimeError("no solver")


@allback.task
def stop_on_the_way(cx, folder, left):
    """A chain that goes from worker to worker. Now and then a step stops its own, and obeys."""
    note = folder / str(left)
    if left % 60 == 30 and not note.exists():
        note.touch()
        os.kill(worker_pid(), signal.SIGTERM)
        while not cx.is_cancelled():
            pass
        return
    cx.add("steps")
    if left > 1:
        cx.spawn(stop_on_the_way.options(key=left), folder, left - 1)


_outside_kept = []


@allback.task
def stop_at_a_void_reference(cx, note):
    """Its first run keeps a table where no fence clears it, and has its worker fenced."""
    if not note.exists():
        note.touch()
        _outside_kept.append(cx.put(b"lemmas"))
        while not cx.is_cancelled():
            os.system(f"kill -STOP {worker_pid()}; sleep 4; kill -CONT {worker_pid()}")
            time.sleep(1)
        return None
    try:
        while _outside_kept:
            cx.map(_outside_kept.pop())
    except allback.Fenced:
        return None
    return "finished"


@allback.task
def do_without_a_void_reference(cx, note):
    """Like the one above, but it leaves the reference where it is."""
    if not note.exists():
        return stop_at_a_void_reference(cx, note)
    try:
        return len(cx.map(_outside_kept[0])) if _outside_kept else 6
    except allback.Fenced:
        return 6


def outlive_an_object(cx, path):
    path.touch()
    cx.put_object(str(path), call, unlink, path)
    for _ in range(200):
        cx.put(b"")
        if not path.exists():
            return True
        time.sleep(0.1)
    return False


def unlink(cx, path):
    path.unlink(missing_ok=True)


def scan(cx, count, size):
    tables = [cx.put(bytes([n]) * size) for n in range(count)]
    return [cx.map(table)[-1] for table in tables * 2]


def last_byte(cx, table):
    return cx.map(table)[-1]


def use_what_is_left(cx, size):
    cx.limit(600, call, last_byte, cx.put(b"named by a limit"))
    cx.spawn(call, last_byte, cx.put(b"\1" * size))
    view = cx.map(cx.put(b"\2" * size))
    cx.map(table := cx.put(b"\3" * size))
    cx.kept["left"] = cx.put(b"")
    cx.emit(view[-1])
    cx.emit(cx.map(table)[-1])


def put_after_a_refusal(cx):
    writer = cx.writer()
    writer.write(b"kept")
    try:
        cx.put(writer, [cx.put(b"")] * 200_000)
    except ValueError:
        return bytes(cx.map(cx.put(writer)))


def write_in_a_child(cx):
    writer = cx.writer()
    if not (child := os.fork()):
        try:
            writer.write(b"lost")
        except allback.AllbackError:
            os.execlp("true", "true")
        os.execlp("false", "false")
    return os.waitpid(child, 0)[1]


def drop_a_writer_in_a_child(cx):
    writer = cx.writer()
    writer.write(b"once")
    if not (child := os.fork()):
        del writer
        os._exit(0)
    os.waitpid(child, 0)
    return bytes(cx.map(cx.put(writer)))


def use_a_table_in_a_dead_cycle(cx):
    class Holder:
        def __del__(self):
            cx.emit(bytes(cx.map(self.table)))

    holder = Holder()
    holder.table, holder.itself = cx.put(b"abc"), holder
    del holder
    gc.collect()
    cx.put(b"")


class Structural(Fraction):
    """As with sympy's numbers, none is equal to a float."""

    def __eq__(self, other):
        return type(other) is Structural and super().__eq__(other)

    __hash__ = Fraction.__hash__


@allback.task
def hand_on_an_unsaved_table(cx, how, folder):
    table = cx.put(bytes(5_000_000))
    (Path(folder) / f"put-{how}").touch()
    if how == "kept":
        cx.kept["unsaved"] = table
        return cx.spawn(hand_on_a_kept_table, folder)
    if how == "emit":
        cx.emit(table)
    else:
        cx.spawn_once("tag", len_of_table, table)
    (Path(folder) / f"returned-{how}").touch()


@allback.task
def count_workers_pid(cx):
    cx.max("pid", os.getppid())


@allback.task
def hand_on_a_kept_table(cx, folder):
    table = cx.kept.pop("unsaved")
    (Path(folder) / "found-kept").touch()
    cx.spawn(len_of_table, table)
    (Path(folder) / "returned-kept").touch()


@allback.task
def len_of_table(cx, table):
    cx.add("bytes", table.nbytes)
