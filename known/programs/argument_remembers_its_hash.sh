# A term among a task's arguments keeps a hash that it has made of a text's, and texts have other hashes in the worker.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback

class Term:
    def __init__(self, name): self.name, self.hash = name, hash(name) ^ 1
    def __hash__(self): return self.hash
    def __eq__(self, other): return self.name == other.name

@allback.task
def solve(cx, axioms):
    return Term("p") in axioms

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print("the job gave", *cluster.run(solve, {Term("p")}).results)
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave False" ]
