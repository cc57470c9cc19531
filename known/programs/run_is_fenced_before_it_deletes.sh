# `run` deletes its job though a fence that it has yet to hear of has voided the references that it returns.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os

def pause():
    if not os.path.exists("paused"):
        os.system(f"touch paused; kill -STOP {os.getpid()}; sleep 6; kill -CONT {os.getpid()}")

class Pause:
    def __reduce__(self):
        return pause, ()

@allback.task
def make(cx):
    cx.emit(cx.put(b"proof"))
    cx.offer_min("length", 1, Pause())

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            print(bytes(cluster.map(cluster.run(make).results[0])))
        except allback.Fenced:
            print("fenced")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != fenced ]]
