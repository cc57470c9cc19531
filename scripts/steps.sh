# How test.sh runs its steps. Several may run at once, so each has a log, which is shown when it ends.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
logs=$target/test-logs
rm -rf "$logs" && mkdir -p "$logs"

# step COMMAND...: its log keeps the ending `.failed` until it has passed, so one that is killed counts too.
step() {
    local log began=$SECONDS outcome=passed
    log=$(mktemp "$logs/XXXXXX.failed") || exit
    echo "==> $*" | tee "$log"
    # A script's background ignores these signals, and the tests of Ctrl-C would inherit that.
    (trap - INT QUIT && "$@") </dev/null &>>"$log" || outcome=FAILED
    echo "<== $outcome after $((SECONDS - began)) s, at $SECONDS s: $*" >>"$log"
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

# finish [--no-skips]: repeats what failed and what was skipped, ends with the names of what failed, and exits.
finish() {
    gather
    for log in "$logs"/*.failed; do
        [ -e "$log" ] || continue
        has_failed=1
        echo && head -n 1 "$log" && tail -n +2 "$log" | tail -n 100
    done
    echo
    if grep -rahoE '(SKIPPED|(^|>)skipped)[:,] .*' "$logs" --exclude '*.json'; then
        [ "${1-}" != --no-skips ] || has_failed=1
    fi
    # The steps that failed, and their tests as nextest and pytest name them.
    for log in "$logs"/*.failed; do
        [ ! -e "$log" ] || { head -n 1 "$log" && grep -aE '^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|^(FAILED|ERROR) ' "$log" | sort -u; } || true
    done
    [ -z "$has_failed" ] || { echo "FAILED after $SECONDS s. The logs are in $logs" && exit 1; }
    echo "Passed after $SECONDS s." && exit
}
