# Promise: with `ship=False`, Ctrl-C in `for result in stream` can drop a result. If the job was
# cancelled, as most searches are, a loop that goes on then ends with no error. Exit 1 while the bug
# shows, 0 if not, 2 if no scene.
# CONTROL=1 has the same interrupts, and ships the job.
import os
import signal
import sys
import time
from fractions import Fraction
import allback

COUNT = 200


@allback.task
def search(cx):
    for n in range(COUNT):
        cx.emit((n, [Fraction(k, 7) for k in range(2000)]))
    cx.spawn(endless)


@allback.task
def endless(cx):
    while not cx.is_cancelled():
        time.sleep(0.05)


def ctrl_c(_, frame):
    """Only inside the stream's own call, so that this script can lose nothing."""
    while frame and not (
        frame.f_code.co_name == "__next__" and "allback" in frame.f_code.co_filename
    ):
        frame = frame.f_back
    if frame:
        raise KeyboardInterrupt


if __name__ == "__main__":
    how = {} if os.environ.get("CONTROL") == "1" else {"ship": False, "modules": [__file__]}
    with allback.LocalCluster(1, **how) as c:
        job = c.submit("search", search)
        while job.status().result_count < COUNT:
            time.sleep(0.1)
        job.cancel()
        job.wait(check=False)
        stream, got, interrupts = job.results(check=False), [], 0
        signal.signal(signal.SIGALRM, ctrl_c)
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        while True:
            try:
                for result in stream:
                    got.append(result[0])
                break
            except KeyboardInterrupt:
                interrupts += 1
        signal.setitimer(signal.ITIMER_REAL, 0)
    print(f"{len(got)} of {COUNT} results and no error, after {interrupts} interrupts")
    sys.exit(2 if not interrupts else int(got != list(range(COUNT))))
