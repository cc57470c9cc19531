#!/usr/bin/env bash
# Judges a run on real machines, and fails unless each of its clusters kept every promise.
#
#     judge.sh STAGED FETCHED OUT
#
# FETCHED has, at any depth, what `machine.sh pack` made. The records and logs are unpacked in OUT.
set -euo pipefail
[ $# = 3 ] || { sed -n '2,6s/^# \?//p' "$0" >&2; exit 2; }
staged=$1 fetched=$2 out=$3

mkdir "$out"
# Oldest first, so that a longer copy of a record replaces a shorter one.
find "$fetched" -name '*.tar.zst' -printf '%f\t%p\n' | sort | cut -f2 | while read -r pack; do
    tar -C "$out" -x --touch -f "$pack"
done

failed=0
for host in $(awk '/^[^#]/ { print $1 }' "$staged/hosts"); do
    [ -d "$out/rust/$host" ] || { echo "the records of $host are missing"; failed=1; }
done
for cluster in rust provers python; do
    "$staged/allback-check" judge "$out/$cluster" --skew-ms 100 || failed=1
done
count() { cat "$out"/logs/*.log | grep -c "$1" || true; }
echo "Commit $(<"$out/logs/commit"): $(count ' starting$') starts of a program, $(count panicked) panics."
[ $failed = 0 ] && echo PASSED || { echo FAILED; exit 1; }
