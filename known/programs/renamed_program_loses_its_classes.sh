# A pickle names a class by its module, so a job's new program cannot read it if its script has another name.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >old.py <<'END'
import allback

class Goal:
    pass

@allback.task
def first(cx):
    cx.spawn(solve, Goal())

@allback.task
def solve(cx, goal):
    return 1 // 0
END
said=$(python - <<'END'
import allback, os, pathlib, subprocess, sys

with allback.LocalCluster(1) as cluster:
    def ship(*words):
        flags = "--join", cluster.join, "--credentials", cluster.dir / "credentials"
        subprocess.run([sys.executable, "-m", "allback", *words, *flags], check=True, stdout=2)
        return cluster.job("job").wait(check=False)

    ship("submit", "job", "first", "--program=old.py", "--on-failure=park")
    new = pathlib.Path("old.py").rename("old.py" if os.environ.get("CONTROL") else "new.py")
    new.write_text(new.read_text().replace("// 0", ""))
    status = ship("retry", "job", f"--program={new}")
    print(status.verdict or status.parked)
END
) || exit 2
echo "$said"
[[ $said = done ]]
