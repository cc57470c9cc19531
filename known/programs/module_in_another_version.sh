# A task gets at a module without importing it. Another task imports it, so the worker does not watch it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 2" >rules.py
printf 'import allback, rules\n@allback.task\ndef other(cx): pass\n' >other.py
printf 'import allback, sys\n@allback.task\ndef solve(cx): return sys.modules["rules"].N\n' >work.py
cat >main.py <<'END'
import allback

with allback.LocalCluster(1, modules=["./work.py", "./other.py"]) as cluster:
    open("rules.py", "w").write("N = 1000")
    import work
    print("the job gave", *cluster.submit("job", work.solve).results(check=False))
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
