# A module is edited after its import and before allback's, and another process caches the new text.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
unset PYTHONDONTWRITEBYTECODE
echo "LIMITS = {'depth': 1}" >rules.py
echo "LIMITS = {'depth': 20}" >edited
cat >main.py <<'END'
import os, subprocess, sys, time
import rules

if __name__ == "__main__":
    time.sleep(0.05)
    os.rename("edited", "rules.py")
    subprocess.run([sys.executable, "-c", "import rules"], check=True)

import allback

@allback.task
def solve(cx):
    return rules.LIMITS["depth"]

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        with allback.Client(cluster.join, credentials=cluster.dir / "credentials") as client:
            print("the job gave", *client.run(solve).results, "for", rules.LIMITS["depth"])
END
said=$(python main.py 2>&1)
echo "$said"
[[ $said == *"the job gave 20 for 1"* ]] && exit 1
[[ $said == *"the job gave 1 for 1"* || $said == *"is unclear which text is meant"* ]] || exit 2
