# An edit of another task's module has a job shipped. The data file beside its own module does not travel.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo 7 >axioms.txt
echo "N = 0" >rules.py
printf 'import allback, rules\nrules.N = 2\n@allback.task\ndef other(cx): pass\n' >other.py
cat >work.py <<'END'
import allback, pathlib, rules

@allback.task
def solve(cx):
    return pathlib.Path(__file__).with_name("axioms.txt").read_text()
END
cat >main.py <<'END'
import allback, os

with allback.LocalCluster(1, modules=["./work.py", "./other.py"]) as cluster:
    os.system("sed -i s/2/1000/ other.py")
    import other, work
    cluster.run(work.solve)
END
said=$(python main.py 2>&1) && exit 0
grep "FileNotFoundError.*axioms.txt" <<<"$said" && exit 1
exit 2
