#!/usr/bin/env bash
# In this scenario of the outside check, a client has once failed to finish. The cause is not known, and it has not recurred.
# The report now names the call that is open.
out=$(mktemp -d)
allback-check run nomads-calm --seed 228339038 --out "$out" && exit
grep -h 'a client did not finish' "$out"/*/report.txt && exit 1
exit 2
