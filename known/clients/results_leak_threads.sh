# A leak in a long-lived client. It looks at a running job now and then by `next(job.results())`, as
# docs/python.md does.
# Cause: each `results()` starts a thread, which notices that its iterator is gone only at the job's
# next result (python/src/client.rs).
# Expected: a few threads. Got: 300 more after 300 looks, each with an open question at the bank.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import os, time
import allback

@allback.task
def first(cx):
    cx.spawn(rest)
    return "a proof"

@allback.task
def rest(cx):
    while not cx.is_cancelled():
        time.sleep(0.1)

if __name__ == "__main__":
    job = allback.Client().submit("search", first)
    next(job.results())
    if os.environ["CONTROL"] == "1":
        job.cancel()
    for _ in range(300):
        next(job.results())
    time.sleep(6)
    threads = len(os.listdir("/proc/self/task"))
    print("RIGHT" if threads < 100 else "WRONG", f"the client has {threads} threads")
    job.cancel()
END
up --workers 1
judge python main.py
exit $wrong
