# How test.sh runs its steps. Several may run at once, so each has a log, which is shown when it ends.

logs=$(realpath -m "${CARGO_TARGET_DIR:-target}/test-logs")
rm -rf "$logs" && mkdir -p "$logs"

# step COMMAND...: its log keeps the ending `.failed` until it has passed, so one that is killed counts too.
step() {
    local log began=$SECONDS outcome=passed
    log=$(mktemp "$logs/XXXXXX.failed") || exit
    echo "==> $*" | tee "$log"
    # A script's background ignores these signals, and the tests of Ctrl-C would inherit that.
    (trap - INT QUIT && "$@") </dev/null &>>"$log" || outcome=FAILED
    echo "<== $outcome after $((SECONDS - began)) s: $*" >>"$log"
    flock "$logs" tail -n +2 "$log"
    [ $outcome = passed ] && mv "$log" "${log%.failed}.passed"
}

# beside COMMAND...: runs it in the background, until `gather`.
lanes=() has_failed=
beside() {
    (trap - INT QUIT && "$@") &
    lanes+=($!)
}

gather() {
    for lane in "${lanes[@]}"; do wait "$lane" || has_failed=1; done
    lanes=()
}

# alone COMMAND...: runs it with nothing beside it.
alone() {
    gather && beside "$@" && gather
}

# finish [--no-skips]: repeats what failed and what was skipped, and exits.
finish() {
    gather
    for log in "$logs"/*.failed; do
        [ -e "$log" ] || continue
        has_failed=1
        echo && head -n 1 "$log" && tail -n +2 "$log" | tail -n 100
    done
    echo
    if grep -raho 'SKIPPED[: ].*' "$logs"; then
        [ "${1-}" != --no-skips ] || has_failed=1
    fi
    [ -z "$has_failed" ] || { echo "FAILED after $SECONDS s. The logs are in $logs" && exit 1; }
    echo "Passed after $SECONDS s." && exit
}
