# After a rewind a run asks about a table in `cx.kept`, but not about those inside it (worker/fetching.rs).
# So it passes a lost one on, and its job goes back again. CONTROL=1: the rerun does not use `cx.kept`.
import os

from rig import CONTROL, create, has, need, replica, start, status, top, until, verdict, worker, write

TASKS = f"""
import os, time, allback
@allback.task
def first(cx):
    if "outer" in cx.kept and not {CONTROL}:
        return cx.references(cx.kept["outer"])[0]
    cx.spawn(wrap, cx.put(os.urandom(1000)))
@allback.task
def wrap(cx, inner):
    if not os.path.exists("{top}/gate"):
        time.sleep(0.1)
        return cx.spawn(wrap, inner)
    cx.kept["outer"] = outer = cx.put(b"outer", references=[inner])
    cx.emit(outer)
"""
create(0, 1)
replica(0, 0, "--copies", 1)
disk = worker("old", "--tables-only")
worker("w", "--python", write("tasks.py", TASKS), disk=False)
need(lambda: has(1, 2), "a cluster")
flags = "--wait", "--back-up-to", "place", "--every", "1h", "--rewind-after", "1s"
start("keeper", "allback", "submit", "j", "first", "[]", *flags)
need(lambda: (status("j") or {}).get("tally", {}).get("finished", 0) > 2, "the inner table")
disk.kill()
need(lambda: has(1, 1), "the fence")
worker("new", "--tables-only")
os.mkdir(f"{top}/gate")
need(lambda: status("j")["rewinds"], "a rewind")
until(lambda: (job := status("j"))["verdict"] or job["rewinds"] > 1, 60)
job = status("j")
verdict(job["verdict"] != "done", f"verdict {job['verdict']} after {job['rewinds']} rewinds")
