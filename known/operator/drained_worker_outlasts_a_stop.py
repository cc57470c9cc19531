# Promise: after `stop`, a worker that is ended exits at once. One that had notice before takes no
# note of the stop (worker/src/worker/driver.rs), and waits for a hand-over that cannot come.
# CONTROL=1: it has had no notice.
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, until, verdict, worker

PROVER = """echo allback 2 t
while read -r _ n _; do
    printf "$n put 1\\nx"; read -r _ table; echo "$n emit tables=$table : 0"; echo "$n done"
done"""

create(0, 1)
replica(0, 0)
workers = [worker(f"w{n}", "--drain-timeout", "1h", "--", "sh", "-c", PROVER) for n in range(3)]
need(lambda: has(1, 3), "the cluster")
run("submit", "job", "t", 0, "--wait")[0] == 0 or no_scene("a table")
CONTROL or run("drain", "w0", "w1", "w2")[0] == 0 or no_scene("the drain")
time.sleep(1)
run("stop")[0] == 0 or no_scene("the stop")
for it in workers:
    it.terminate()
has_ended = until(lambda: all(it.poll() is not None for it in workers), 10)
verdict(not has_ended, "all have ended" if has_ended else "a worker runs 10 s after SIGTERM")
