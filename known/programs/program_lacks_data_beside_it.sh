# A script puts its own folder on Python's path. Its module is shipped, and the data file beside that is not.
. "$(dirname "$0")/../rig.sh"
mkdir "$top/p" && cd "$top/p" || exit 2
echo 7 >axioms.txt
echo 'import pathlib; AXIOMS = pathlib.Path(__file__).with_name("axioms.txt")' >rules.py
cat >solve.py <<END
import sys; sys.path.insert(0, "$top/p")
import allback, rules

@allback.task
def solve(cx):
    return rules.AXIOMS.read_text()
END
up --workers 1 --banks 1 --allow-programs
said=$(timeout 60 "$ALLBACK" submit job solve '[]' --program solve.py --wait 2>&1) && exit 0
grep "FileNotFoundError.*axioms.txt" <<<"$said" && exit 1
exit 2
