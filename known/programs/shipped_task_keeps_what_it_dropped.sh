# A shipped Python task tells its worker of a dropped reference only with its next question.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, os, time

@allback.task
def clean(cx, path):
    open(path, "w").close()

@allback.task
def work(cx, path):
    cx.put_object("somewhere", clean, path)
    time.sleep(31)
    return os.path.exists(path)

with allback.LocalCluster(2) as cluster:
    print(cluster.run(work, os.path.abspath("cleaned")).results)
') || exit 2
echo "$said"
[ "$said" = "[True]" ]
