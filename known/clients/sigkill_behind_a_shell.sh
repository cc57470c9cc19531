# Breaks a promise (a prover that gets SIGKILL is not charged; that "never fails a job"). The prover
# is started by a script without `exec`, as `sh run.sh` in docs/programs.md may be. It is killed 15
# times from outside.
# Cause: the shell makes exit code 137 of the signal, and only a signal is excused
# (crates/prover/src/process.rs).
# Expected: done. Got: failed.
. "$(dirname "$0")/rig.sh"
cat >solver.sh <<'END'
echo allback 2 solve
while read -r _ n _; do
    [ -e "$TOP/calm" ] || { echo $$ >"$TOP/pid"; read -r _; }
    echo "$n done"
done
END
printf '%s sh solver.sh\nexit $?\n' "$([ "$CONTROL" = 1 ] && echo exec)" >run.sh
mkfifo "$top/pid" && exec 3<>"$top/pid"
up --workers 1 --slots 1
timeout 60 allback submit job solve --program . -- sh run.sh >/dev/null || exit 2
for n in $(seq 15); do
    read -r -t 20 pid <&3 || break
    [ $n = 15 ] && touch "$top/calm"
    kill -9 "$pid"
done
allback wait job --timeout 40s 2>/dev/null | sed -n 1,3p
case ${PIPESTATUS[0]} in 0) exit 0 ;; 3) exit 1 ;; *) exit 2 ;; esac
