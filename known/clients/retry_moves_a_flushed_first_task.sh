# Breaks a promise (a task moves to a new program only "in the same shape and version") and a
# promise ("a first task in JSON that has flushed stays with that version, since another could give
# the same names to other children"). Version 1 of a shipped prover flushes a batch of 10, errs, and
# is parked. The mended one has batches of 20, and says `@2` for that.
# Cause: a first task in JSON demands no shape of a new program, even after a flush
# (crates/prover/src/mending.rs).
# Expected: 40 cases, or the task stays parked. Got: `done` with 30.
. "$(dirname "$0")/rig.sh"
prover() { # VERSION BATCH ERRS-AT
    cat >run.sh <<END
echo allback 2 split@$1 case
while read -r _ n type _; do
    [ \$type = case ] && echo "\$n add cases 1" && echo "\$n done" && continue
    for i in \$(seq 40); do
        [ \$i = $3 ] && echo "\$n error : a bug" && continue 2
        echo "\$n spawn case : \$i"
        [ \$((i % $2)) = 0 ] && echo "\$n flush \$((i / $2))" && read -r _
    done
    echo "\$n done"
done
END
}
up --workers 1
prover 1 10 "$([ "$CONTROL" = 1 ] && echo 5 || echo 15)"
timeout 80 allback submit job split --on-failure park --wait --program . -- sh run.sh >/dev/null 2>&1
[ $? = 5 ] || exit 2
prover 2 20 never
allback retry job --program . -- sh run.sh >/dev/null || exit $((2 * CONTROL))
said=$(allback wait job --timeout 80s 2>/dev/null) || exit $((2 * CONTROL))
got=$(awk '/counter cases/ { print $3 }' <<<"$said")
echo "the job is done with $got of 40 cases"
[ "$got" = 40 ]
