#!/usr/bin/env bash
# A bank with one slot keeps none for small jobs, and other banks that are busy are slow to take its tasks.
# In the simulator, a job that needs a fraction of a second then waits behind another's long run, and is not done within 5 s.
said=$("$SIM" --escrows --hostile --seeds 297..298 2>&1) && exit
grep 'failed: limits: an honest job' <<<"$said" && exit 1
exit 2
