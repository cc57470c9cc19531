# Nothing shows that the module was written before its import, and not after it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import time

time.sleep(0.1)
open("rules.py", "w").write("N = int('7')")
import rules, allback

@allback.task
def solve(cx):
    return rules.N
END
said=$(python -B main.py 2>&1) && exit 0
echo "$said"
[[ $said == *"is unclear which text is meant"* ]] && exit 1
exit 2
