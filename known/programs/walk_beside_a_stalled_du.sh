# A walker from outside lists the copy and its porch, and stalls. A task then lists the one folder that has stayed
# behind, which the watch takes for the rest of that walk.
. "$(dirname "$0")/../clients/rig.sh"
mkdir .cache && touch .cache/a
cat >run.sh <<'END'
echo allback 2 first
while read -r _ n _; do
    [ "$CONTROL" = 1 ] || { ls .. && ls ../porch; } >/dev/null # The walker's part.
    ls .cache >/dev/null
    echo "$n done"
done
END
up --workers 1 --slots 1
said=$(timeout 100 allback submit job first --program . --wait -- sh run.sh 2>&1)
echo "$said"
grep -q 'has not travelled' <<<"$said" && exit 0
grep -q 'job job: done' <<<"$said" && exit 1
exit 2
