# A scanner opens only some placeholders, more often than a task lasts. The kernel does not say who has opened it, so no run counts.
. "$(dirname "$0")/../clients/rig.sh"
mkdir .cache && echo 1 >.cache/a && echo 2 >.cache/b.iso
echo 'echo allback 2 first; while read -r _ n _; do sleep 1; echo "$n done"; done' >run.sh
up --workers 1 --slots 1
ALLBACK_PROGRAM_DIR=$top/programs timeout 60 allback submit job first --program . -- sh run.sh >/dev/null || exit 2
[ "$CONTROL" = 1 ] || (for _ in $(seq 600); do [ -d "$top" ] || break; grep -rs --exclude '*.iso' virus "$top/programs"; sleep 0.2; done) >/dev/null 2>&1 &
said=$(allback wait job --timeout 100s 2>&1)
status=$?
kill $! 2>/dev/null
echo "$said"
[ $status = 0 ] || exit 1
