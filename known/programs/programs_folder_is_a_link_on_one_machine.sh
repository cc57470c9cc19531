# The folder for programs is a link on one machine, and not on the next. A prover's $PWD has the link's target. It passes
# that on in Base64, and the child runs after the first machine is lost.
. "$(dirname "$0")/../clients/rig.sh"
mkdir problems && touch problems/a.cnf
cat >run.sh <<'END'
echo allback 2 first count
while read -r _ n type _ _ path; do
    if [ "$type" = first ]; then
        echo "$n spawn count : $(echo "$PWD/problems" | base64 -w0)"
    else
        until [ -e "$TOP/go" ]; do sleep 0.1; done
        echo "$n add problems $(ls "$(echo "$path" | base64 -d)" | wc -l)"
    fi
    echo "$n done"
done
END
mkdir "$top/disk"
[ "$CONTROL" = 1 ] || ln -s disk "$top/programs"
up --workers 1 --slots 1
ALLBACK_PROGRAM_DIR=$top/programs timeout 60 allback submit job first --program . -- sh run.sh >/dev/null || exit 2
timeout 60 sh -c 'until allback status job --json | grep -Eq "\"(tasks|finished)\":1\b"; do sleep 0.1; done' || exit 2
python -c 'import json, os, sys; [os.kill(it["pid"], 9) for it in json.load(sys.stdin)["processes"] if it["role"] == "worker"]' <"$top/cluster/cluster.json"
rm -rf "$top/programs" "$top/disk"
touch "$top/go"
said=$(allback wait job --timeout 60s 2>/dev/null) || exit 0
echo "$said"
grep -Eq 'counter problems +1$' <<<"$said"
