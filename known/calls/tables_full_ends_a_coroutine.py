#!/usr/bin/env python
"""`TablesFull` ends an asyncio task, or (MODE=hook) a thread in a program with its own `threading.excepthook`, and the job is `done`
with work left out. CONTROL=1 calls the same function directly."""
import asyncio, os, resource, sys, threading, time
import allback

TASKS = 6
threading.excepthook = lambda it: print("a thread failed:", it.exc_value, file=sys.stderr)


@allback.task
def compare(cx, left, right, how):
    def work():
        a = cx.map(left)
        time.sleep(1)
        cx.add("compared", len(a) == len(cx.map(right)))

    if how == "direct":
        return work()
    if how == "hook":
        (thread := threading.Thread(target=work)).start()
        return thread.join()

    async def piece():
        work()

    async def pieces():
        await asyncio.wait([asyncio.create_task(piece())])

    asyncio.run(pieces())


@allback.task
def root(cx, pairs, how):
    for pair in pairs:
        cx.spawn(compare, *pair, how)


def main():
    # An ordinary user's limit.
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (8 << 20, 8 << 20))
    if os.geteuid() == 0 and len(sys.argv) == 1:
        os.execvp("setpriv", ["setpriv", "--bounding-set=-ipc_lock", "--inh-caps=-ipc_lock", sys.executable, __file__, "-"])
    with allback.LocalCluster(1, slots=3, memory_budget="100MiB") as c:
        pairs = [[c.put(bytes(30 << 20)) for _ in "ab"] for _ in range(TASKS)]
        status = c.submit("pairs", root, pairs, "direct" if os.environ.get("CONTROL") == "1" else os.environ.get("MODE")).wait(150)
    print(f"{status.verdict}: compared {status.counters['compared']} of {TASKS}, {status.requeued} reruns")
    return int(status.counters["compared"] != TASKS)


if __name__ == "__main__":
    sys.exit(main())
