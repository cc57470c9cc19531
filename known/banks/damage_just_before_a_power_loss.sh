# `end-of-log` is synced up to 100 ms after the log. A record of that last moment before a power loss
# is taken for a torn write if it is damaged as well, and the replica starts without it.
. "$(dirname "$0")/../rig.sh"
cd "$top" && export ALLBACK_JOIN=127.0.0.1:7400
start() {
    "$ALLBACK" bank --dir bank --listen $ALLBACK_JOIN 2>>log &
    pids=$!
}
"$ALLBACK" bank create --dir bank --peers $ALLBACK_JOIN >/dev/null 2>&1 && start
"$ALLBACK" submit first task >/dev/null && cp bank/end-of-log synced || exit 2
"$ALLBACK" submit second task >/dev/null || exit 2
kill -9 $pids && wait 2>/dev/null
cp synced bank/end-of-log
python3 - "$(ls bank/log-* | tail -n 1)" <<'END' || exit 2
import sys
with open(sys.argv[1], "r+b") as log:
    written = log.read().rstrip(b"\0")
    log.seek(len(written) - 1)
    log.write(bytes([written[-1] ^ 1]))
END
start && sleep 5
grep damaged log || { echo "it started without a word of damage"; exit 1; }
