#!/usr/bin/env bash
# A scope's cancellation waits in an escrow for a slow save, and so does the scope's continuation.
# This is a scenario of the outside check. It has shown that in one run of three.
out=$(mktemp -d)
allback-check run escrows-write-off --out "$out" && exit
grep -h '^ *P5 at' "$out"/*/report.txt && exit 1
exit 2
