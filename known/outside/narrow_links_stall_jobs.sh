#!/usr/bin/env bash
# Small jobs wait for over 5 s behind the children and tables of others, on a link that all of them share.
# These are two scenarios of the outside check. The first shows it in about half of its runs on a busy machine.
out=$(mktemp -d)
allback-check run links-shared-faults links-between-banks --jobs 2 --seed 228339038 --out "$out" && exit
grep -h '^ *P5 at' "$out"/*/report.txt && exit 1
exit 2
