# Another task's module acts on one of this task's by a decorator. It is in no version of this task, and the client has not imported it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "ALL = []" >rules.py
printf 'import allback, rules\n@rules.ALL.append\ndef rule(): return 2\n@allback.task\ndef other(cx): pass\n' >other.py
printf 'import allback, rules\n@allback.task\ndef solve(cx): return rules.ALL[0]()\n' >work.py
cat >main.py <<'END'
import allback, os

with allback.LocalCluster(1, modules=["./work.py", "./other.py"]) as cluster:
    os.system("sed -i s/2/1000/ other.py")
    import work
    print("the job gave", *cluster.submit("job", work.solve).results(check=False))
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
