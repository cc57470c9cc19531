# The kernel does not say who has opened a placeholder, so each run in that copy is charged a try.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os, time

def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.05)

@allback.task
def first(cx, top):
    cx.spawn(look, top), cx.spawn(think, top)

@allback.task
def look(cx, top):
    wait_for(f"{top}/began")
    if not os.path.exists(f"{top}/looked"):
        open(".env").close(), os.mkdir(f"{top}/looked")

@allback.task
def think(cx, top):
    os.makedirs(f"{top}/began", exist_ok=True), wait_for(f"{top}/looked")

if __name__ == "__main__":
    open(".env", "w").write("x")
    with allback.LocalCluster(2) as cluster:
        (job := cluster.submit("job", first, os.getcwd())).wait(60)
        print(any("think" in it and "has not travelled" in it for it in job.logs()))
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != True ]]
