# Breaks a promise (a shipped program costs only its own process; a worker that cannot make
# placeholders says so). The workers have a limit on the size of files (`ulimit -f`, here 1 GB), as
# on some shared machines. A file of 2 GB that no task uses lies beside the script, and stays
# behind.
# Cause: its placeholder is given that size (crates/prover/src/program.rs), and SIGXFSZ then ends
# the whole worker, at each try.
# Expected: the job is done, or waits, and no worker dies. Got: the worker dies again and again.
. "$(dirname "$0")/rig.sh"
printf 'import allback\n@allback.task\ndef solve(cx): return 7\n' >main.py
truncate -s "$([ "$CONTROL" = 1 ] && echo 500M || echo 2G)" old-results.bin
ulimit -c 0 -f 1000000
up --workers 1
timeout 60 allback submit job solve --program main.py >/dev/null || exit 2
allback wait job --timeout 30s 2>/dev/null | sed -n 1,3p
joins=$(allback events | grep -c joined)
echo "$joins joins, of one worker and one client"
[ "$joins" -le 4 ]
