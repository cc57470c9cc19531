"""Tasks that share batches."""

import os
import signal
import time
from contextlib import suppress

import allback

# A batch that is full does not wait. This is for its tasks to arrive on a busy machine.
WAIT = 2


@allback.task
def fan(cx, orders, pool="model"):
    for n, order in enumerate(orders):
        if order.startswith("doomed"):
            with cx.scope(nothing):
                cx.spawn(score.options(pool=pool), n, order)
                cx.spawn(cancel_once_begun, order.split()[1])
        else:
            cx.spawn(score.options(pool=pool), n, order)


@allback.task(batch=8, wait=WAIT)
def score(batch):
    """Gives each task's number, the size of its batch, and its process."""
    for cx, (n, order) in batch:
        cx.add("runs")
        cx.spawn(tally_row, n)
        if order.endswith("limited"):
            cx.limit(0.5, gave_up, n)
    results = []
    for cx, (n, order) in batch:
        result = n, len(batch), os.getpid()
        match order.split():
            case ["errs"]:
                result = ValueError(f"{n} is no good")
            case ["stumbles"] if not cx.kept.get("has stumbled"):
                cx.kept["has stumbled"], result = True, ValueError()
            case ["dies", marker] if not os.path.exists(marker):
                open(marker, "w").close()
                os.kill(os.getpid(), signal.SIGKILL)
            case ["raises"]:
                raise ValueError(f"{n} is no good")
            case ["crashes"]:
                os.kill(os.getpid(), signal.SIGSEGV)
            case ["hangs", "limited"]:
                time.sleep(600)
            case ["doomed", marker]:
                open(marker, "w").close()
                while not cx.is_cancelled():
                    time.sleep(0.01)
                assert not any(other.is_cancelled() for other, _ in batch if other is not cx)
            case ["puts"]:
                result = n, len(batch), cx.put(f"table {n}".encode())
            case ["slow"]:
                time.sleep(0.1)
        results.append(result)
    return results


@allback.task
def guarded(cx, orders):
    """Like `fan`, but a task that is given up does not fail the job."""
    for n, order in enumerate(orders):
        cx.spawn(guard.options(pool="model"), n, order)


@allback.task(batch=8, wait=WAIT)
def guard(batch):
    for cx, (n, _) in batch:
        cx.on_failure(gave_up, n)
    return score.function(batch)


@allback.task
def fan_quitters(cx, marker):
    with cx.scope(nothing):
        cx.spawn(quitter.options(pool="model"), marker)
        cx.spawn(cancel_once_begun, marker)
    for _ in range(3):
        cx.spawn(quitter.options(pool="model"), None)


@allback.task(batch=4, wait=WAIT)
def quitter(batch):
    """Returns as soon as one task is cancelled, as a function without a batch should."""
    for cx, (marker,) in batch:
        if marker:
            open(marker, "w").close()
            while not cx.is_cancelled():
                time.sleep(0.01)
            return None
    for cx, _ in batch:
        cx.add("rows")
    return [None] * len(batch)


@allback.task
def tally_row(cx, n):
    cx.add("sum", n)


@allback.task
def gave_up(cx, n):
    return n, "gave up", None


@allback.task
def cancel_once_begun(cx, marker):
    while not os.path.exists(marker):
        time.sleep(0.01)
    cx.cancel_scope()


@allback.task
def nothing(cx):
    pass


@allback.task(batch=4)
def wrong(batch):
    [(_, [how])] = batch
    return [batch.clear()] if how == "changed" else how


@allback.task
def flood(cx, tasks):
    for _ in range(tasks):
        cx.spawn(model.options(pool="model"))


@allback.task(batch=32)
def model(batch):
    time.sleep(0.5)
    batch[0][0].add("passes")
    for cx, _ in batch:
        cx.add("rows")
    return [None] * len(batch)


@allback.task
def score_here(cx):
    return score(cx, 5, "fine")


@allback.task(batch=2, wait=10)
def leaver(batch):
    """Waits until a task is to leave, and then does with each as `how` says."""
    [(_, (how, marker)), *others] = batch
    if others:
        open(marker, "w").close()
        while not any(cx.is_draining() for cx, _ in batch):
            time.sleep(0.01)
        if how == "returns":
            return None
    for cx, _ in batch:
        if others and cx.is_draining():
            # That ends its run.
            with suppress(allback.Cancelled):
                cx.checkpoint(count_row)
        else:
            cx.add("rows")
    return [None] * len(batch)


@allback.task
def count_row(cx):
    cx.add("rows")
