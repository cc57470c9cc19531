# Promise: `stop` needs only most of each bank's replicas, and names one that misses it.
# Cause: each answer "saving" starts all of its time limits anew
# (crates/replica/src/stop/conductor.rs), and it waits for that replica though a majority has saved.
# Its orders hold every bank at the barrier meanwhile.
# Expected: it ends, or names the replica. Got: it says nothing and never ends, and the whole
# cluster is frozen.
import os

from rig import (
    CONTROL,
    address,
    create,
    has,
    log,
    need,
    no_scene,
    replica,
    run,
    start,
    top,
    until,
    verdict,
    write,
)

# The disk of the third replica hangs for good once that has begun to write its portable state.
write(
    "hang.c",
    """#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access("hung", F_OK) && !access("data/b0-2/portable-state.new", F_OK)) usleep(20000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }""",
)
run("-shared", "-fPIC", "-o", "hang.so", "hang.c", program="cc")[0] == 0 or no_scene("cc")
create(0)
replica(0, 0), replica(0, 1)
os.environ["LD_PRELOAD"] = f"{top}/hang.so"
replica(0, 2)
del os.environ["LD_PRELOAD"]
need(lambda: has(3), "the bank")
if not CONTROL:
    write("hung", "")

stop = start("stop", "allback", "stop", "--connect-timeout", "10s")
if until(lambda: stop.poll() is not None, 60):
    verdict(False, f"`stop` has exited with {stop.poll()}: {log('stop').strip()}")
run("status", show=True)
verdict(
    address(0, 2) not in log("stop"),
    f"after 60 s `stop` has neither ended nor let the bank go on. It has said: {log('stop')!r}",
)
