#!/usr/bin/env bash
# Only a few runs may leave their slots while they wait. Escrows start many that wait for a save, and the rest keep theirs.
# In the simulator, a job that needs a fraction of a second is then not done within 5 s. It shows in about one odd seed of 40.
said=$("$SIM" --escrows --hostile --seeds 90..120 --threads 2 2>&1) && exit
grep 'failed: limits: an honest job' <<<"$said" && exit 1
exit 2
