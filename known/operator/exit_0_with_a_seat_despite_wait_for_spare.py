# Promise: with `--wait-for-spare` a replica exits with 0 only if its folder can go (docs/banks.md,
# the row for SIGINT).
# Cause: SIGINT ends it without asking `Notice::end_in_seat` (crates/replica/src/server.rs).
# Expected: SIGTERM and then SIGINT give 1 and `keep its folder`, as two SIGTERMs do. Got: 0, and no
# warning.
import signal

from rig import CONTROL, create, has, log, need, replica, verdict

create(0)
replicas = [replica(0, n, "--wait-for-spare") for n in range(3)]
need(lambda: has(3), "the bank")
replicas[1].terminate()
need(lambda: "waits for a spare" in log("b0-1"), "the wait for a spare")
replicas[1].send_signal(signal.SIGTERM if CONTROL else signal.SIGINT)
code = replicas[1].wait(40)
verdict(
    code == 0,
    f"it still has its seat, has exited with {code}, and has {'' if 'keep its folder' in log('b0-1') else 'not '}said `keep its folder`",
)
