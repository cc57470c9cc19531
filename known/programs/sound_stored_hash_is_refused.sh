# A number that `__hash__` hands out may be a hash of a text or an address, if any of the user's code calls `hash`.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback

class Vertices:
    def __init__(self, mask):
        self.mask = mask
    def __hash__(self):
        return self.mask

def shard(it):
    return hash(it) % 4

@allback.task
def look(cx, clique):
    return shard(clique)

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look, Vertices(1 << 40)).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said = 0 ]]
