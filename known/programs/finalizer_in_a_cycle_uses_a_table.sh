# Python clears the weak references to all of a dead cycle before it runs a `__del__` there, so a shipped task gives up a table that this rescues.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, gc

@allback.task
def work(cx):
    rescued = []

    class Holder:
        def __del__(self):
            rescued.append(self.table)

    holder = Holder()
    holder.table, holder.itself = cx.put(b"abc"), holder
    del holder
    gc.collect()
    return len(cx.map(*rescued))

with allback.LocalCluster(2) as cluster:
    try:
        print(cluster.run(work).results)
    except allback.JobFailed as error:
        print(error)
') || exit 2
echo "$said"
[ "$said" = "[3]" ]
