# Breaks a promise (tasks that each fit all finish): views that ended Python tasks have left in
# their process keep the cache full, and the worker never replaces that process. Exit 1 if the job
# has no verdict in 45 s, 0 if it is right, 2 if no scene.
# CONTROL=1 keeps no view. CYCLE=1 keeps none either, but has a recursive closure, and allows 10 s.
import os
import resource
import sys
import time
import allback

CONTROL, CYCLE = (os.environ.get(it) == "1" for it in ("CONTROL", "CYCLE"))


@allback.task
def look(cx, table):
    view = cx.kept.get(table) or cx.map(table)
    if CYCLE and not CONTROL:

        def search(depth):
            return search(depth - 1) if depth else view[0]
    elif not CONTROL:
        cx.kept[table] = view
    cx.add("sum", cx.map(table)[0])


@allback.task
def each(cx, tables):
    for table in tables:
        cx.spawn(look, table)


if __name__ == "__main__":
    if os.getuid() == 0 and len(sys.argv) == 1:  # Root may lock any amount. Be like other users.
        os.execvp(
            "setpriv",
            [
                "setpriv",
                "--bounding-set=-ipc_lock",
                "--inh-caps=-ipc_lock",
                sys.executable,
                __file__,
                "-",
            ],
        )
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (1 << 20, 1 << 20))
    with allback.LocalCluster(1, memory_budget="100MiB") as c:
        job, began = (
            c.submit("each", each, [c.put(bytes([n]) * (40 << 20)) for n in range(8)]),
            time.time(),
        )
        try:
            total = job.wait(10 if CYCLE else 45).counters["sum"]
        except TimeoutError:
            print("NO VERDICT:", job.explain())
            sys.exit(1)
        print(f"sum {total} after {time.time() - began:.1f} s")
    sys.exit(0 if total == 28 else 2)
