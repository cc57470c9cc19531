#!/usr/bin/env bash
# In the simulator, a job that needs a fraction of a second is not done within 5 s. It shows in about one odd seed of 25.
# Runs that wait for early saves give way to it. But in one such seed two runs kept both slots of a worker all the same, for a cause
# that is not known, and in another it waited for its turn at two slots that 30 jobs kept busy.
said=$("$SIM" --escrows --hostile --seeds 90..170 --threads 2 2>&1) && exit
grep 'failed: limits: an honest job' <<<"$said" && exit 1
exit 2
