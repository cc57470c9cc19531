# A shipped prover gives its child a table with a path made of `$PWD`. The child runs after a restart, in another copy.
. "$(dirname "$0")/../clients/rig.sh"
mkdir problems && touch problems/a.cnf
cat >run.sh <<'END'
echo allback 2 first count
while read -r _ n type rest; do
    if [ "$type" = first ]; then
        echo "$PWD/problems" >path && echo "$n put file : path" && read -r _ table
        echo "$n spawn count tables=$table : 0"
    else
        until [ -e "$TOP/go" ]; do sleep 0.1; done
        echo "$n map 0" && read -r _ _ _ file
        echo "$n add problems $(ls "$(cat "$file")" | wc -l)"
    fi
    echo "$n done"
done
END
up --workers 1 --slots 1
timeout 60 allback submit job first --program . -- sh run.sh >/dev/null || exit 2
timeout 60 sh -c 'until allback status job --json | grep -Eq "\"(tasks|finished)\":1\b"; do sleep 0.1; done' || exit 2
if [ "$CONTROL" != 1 ]; then
    python -c 'import json, os, sys; [os.kill(it["pid"], 9) for it in json.load(sys.stdin)["processes"] if it["role"] == "worker"]' <"$top/cluster/cluster.json"
    rm -rf "$top"/cluster/*/allback-program-*
fi
touch "$top/go"
said=$(allback wait job --timeout 60s 2>/dev/null) || exit 0
echo "$said"
grep -Eq 'counter problems +1$' <<<"$said"
