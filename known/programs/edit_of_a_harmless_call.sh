# Another task's module calls one of this task's as it is imported, to no effect. An edit of that call fails this task's job.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "def log(text): pass" >rules.py
printf 'import allback, rules\nrules.log("hello")\n@allback.task\ndef other(cx): pass\n' >other.py
printf 'import allback, rules\n@allback.task\ndef solve(cx): return 1\n' >work.py
cat >main.py <<'END'
import allback, os

with allback.LocalCluster(1, modules=["./work.py", "./other.py"]) as cluster:
    os.system("sed -i s/hello/welcome/ other.py")
    import work
    cluster.run(work.solve)
END
said=$(python main.py 2>&1) && exit 0
grep "other.py has changed" <<<"$said" && exit 1
echo "$said"; exit 2
