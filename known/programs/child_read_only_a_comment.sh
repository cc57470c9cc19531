# A task's child reads an edit of a comment. A later edit of the code, which no child reads, then fails the job. It does not with COMMENT=0.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1" >rules.py
cat >work.py <<'END'
import allback, os, subprocess, sys, rules

@allback.task
def solve(cx):
    folder = os.path.dirname(rules.__file__)
    if os.environ.get("COMMENT") != "0":
        os.system(f"echo '# a comment' >>{folder}/rules.py")
    subprocess.run([sys.executable, "-Bc", "import rules"], cwd=folder, check=True)
    cx.spawn(later)

@allback.task
def later(cx):
    os.system(f"echo 'N = 1000' >{rules.__file__}")
    return rules.N
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    cluster.run(work.solve)
END
said=$(python main.py 2>&1) && exit 0
grep -q "task .later" <<<"$said" && grep "has read the new text" <<<"$said" && exit 1
exit 2
