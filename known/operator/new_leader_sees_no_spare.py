# Promise: docs/banks.md: "the bank is never short of a replica, and any number may get notice at
# once". No fault, default flags. Three seats and three healthy spares, and all seats get SIGTERM.
# The first spare that is seated takes the lead, has no link to the other spares yet, and says
# NoSpare. The others exit with 0 within a second, in their seats. Once their disks go, the bank is
# lost. It is a race, so this tries up to 5 times. CONTROL=1: --wait-for-spare, with which they sit
# that moment out.
import os
import shutil
import time

from rig import (
    CONTROL,
    create,
    has,
    log,
    need,
    no_scene,
    replica,
    run,
    seats,
    status,
    top,
    until,
    verdict,
    worker,
    write,
)

PROVER = r"""echo allback 2 heap answer
while read -r _ n type _ _ count; do
    [ $type = heap ] && awk -v n=$n -v c=$count 'BEGIN { for (i = 0; i < c; i++) print n " scope answer : " i "\n" n " spawn never : " i "\n" n " end" }'
    echo "$n done"
done"""
flags = ["--join", seats(0)] + ["--wait-for-spare"] * CONTROL
for attempt in range(5):
    shutil.rmtree(f"{top}/data", ignore_errors=True)
    [os.remove(f"{top}/{it}") for it in os.listdir(top) if it.endswith(".log")]
    create(0)
    nodes = [replica(0, n, *flags) for n in range(3)]
    need(lambda: has(3), "the bank")
    nodes += [replica(0, n, *flags) for n in range(3, 6)]
    nodes += [worker("w", "--slots", 1, "--", "sh", write("prover.sh", PROVER))]
    run("submit", "job", "heap", 100000)[0] == 0 or no_scene("submit")
    need(
        lambda: (status("job") or {}).get("tally", {}).get("finished"), "a state of some megabytes"
    )
    need(lambda: has(6, 1), "three healthy spares")
    time.sleep(2)
    began = time.time()
    [it.terminate() for it in nodes[:3]]
    codes = [it.wait() for it in nodes[:3]]
    seated = [n for n in range(3) if "keep its folder" in log(f"b0-{n}")]
    print(f"exits {codes} after {time.time() - began:.1f} s; these ended in their seats: {seated}")
    [shutil.rmtree(f"{top}/data/b0-{n}") for n in range(3)]
    os.environ["ALLBACK_JOIN"] = seats(0, 6)
    if not until(lambda: status("job"), 20):
        print(
            *sorted(
                f"{it[11:23]} b0-{n} {it[28:]}"
                for n in range(6)
                for it in log(f"b0-{n}").splitlines()
                if "configuration" in it or "keep its" in it or "lead over" in it
            )[-10:],
            sep="\n",
        )
        run("status", "--connect-timeout", "5s", show=True)
        verdict(
            True,
            "three spares run, all three leavers exited with 0, and the bank and its job are gone",
        )
    [it.kill() for it in nodes]
    [it.wait() for it in nodes]
verdict(False, "the bank went on each time")
