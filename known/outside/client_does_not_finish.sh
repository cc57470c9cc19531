#!/usr/bin/env bash
# In each of these scenarios of the outside check, a client has once failed to finish. The cause is not known.
out=$(mktemp -d)
allback-check run nomads-calm hostile-faults --jobs 2 --seed 228339038 --out "$out" && exit
grep -h 'a client did not finish' "$out"/*/report.txt && exit 1
exit 2
