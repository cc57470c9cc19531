#!/usr/bin/env bash
# Jobs with large unsaved tables run nothing for over 5 s, on links of 6 MB/s. The cause is not known.
# This is a scenario of the outside check. It has shown that on a machine with more to do than cores.
out=$(mktemp -d)
allback-check run escrows-provers --seed 102361398 --out "$out" && exit
grep -h '^ *P5 at' "$out"/*/report.txt && exit 1
exit 2
