# Breaks rule 1 of docs/programs.md ("your files as they were at submit"). The folder has a link
# `problems/latest -> v2`. os.walk and find pass over it in the client.
# Cause: links are followed, and arrive as real folders and files (crates/prover/src/gather.rs).
# Expected: 5 problems, and the version v2. Got: `done` with 8, and the version "latest".
. "$(dirname "$0")/rig.sh"
mkdir -p problems/v{1,2} && touch problems/v1/{a,b}.cnf problems/v2/{c,d,e}.cnf
[ "$CONTROL" = 1 ] || ln -s v2 problems/latest
cat >main.py <<'END'
import os
import allback

@allback.task
def count(cx):
    return sum(len(files) for _, _, files in os.walk("problems")), os.path.basename(os.path.realpath("problems/latest"))

if __name__ == "__main__":
    [got] = allback.Client().run(count).results
    print("RIGHT" if got == count(None) else "WRONG", f"expected {count(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
