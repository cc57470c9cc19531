# A script's exit code of 137 is taken for a SIGKILL from outside (`is_wrapper` in prover/src/process.rs), also if the script's own
# `ulimit -t` or `timeout -s KILL` has sent it. So a task that is too hard is never charged, and runs again for ever.
# CONTROL=1 has the script exit with 1 instead.
. "$(dirname "$0")/../rig.sh"
cat >"$top/solver" <<END
echo allback 2 hard
read -r _ && echo >>"$top/runs" && while :; do :; done
END
cat >"$top/prover" <<END
ulimit -t 1
sh "$top/solver" $([ "${CONTROL:-}" != 1 ] || echo '|| exit 1')
exit \$?
END
one_bank 1 --copies 1
until_status .banks
ends 40 hard 0
code=$?
echo "it ran $(wc -l <"$top/runs") times"
exit $code
