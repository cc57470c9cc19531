#!/usr/bin/env bash
# Shows that the check can fail: builds each bug in sim/planted (or those named) into a copy of the
# committed tree, and demands that the quick share finds one of P1 to P7 broken. Needs root.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$PWD/target/check-planted
cargo build --release --locked -p allback-check

[ $# -gt 0 ] || set -- $(basename -s .patch sim/planted/*.patch)
rm -rf "$work/tree" && mkdir -p "$work/tree"
git archive HEAD | tar -x -m -C "$work/tree"

missed=0
for bug in "$@"; do
    patch -s -p1 -d "$work/tree" <"sim/planted/$bug.patch"
    (cd "$work/tree" && CARGO_TARGET_DIR=$work/build cargo build -q -p allback-cli -p allback-check)
    patch -s -p1 -d "$work/tree" -R <"sim/planted/$bug.patch"

    report=$work/$bug.txt
    target/release/allback-check run quick --bin "$work/build/debug" --out "$work/$bug" >"$report" 2>&1 || true
    if broken=$(grep -o '^  P[1-7]' "$report" | sort -u | xargs); then
        echo "$bug: caught, breaks $broken"
    else
        echo "$bug: MISSED, see $report"
        missed=1
    fi
done
exit $missed
