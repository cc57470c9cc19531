#!/usr/bin/env bash
# A run is held until its small table is saved, and that save shares its links with those of large tables.
# These are two scenarios of the outside check. Each shows it in some of its runs.
out=$(mktemp -d)
allback-check run escrows-brief escrows-kills --jobs 2 --out "$out" && exit
grep -h '^ *P5 at' "$out"/*/report.txt && exit 1
exit 2
