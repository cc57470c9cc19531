# A Python result of over 32 levels is pickled though it is plain, so that only Python can read it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, os

@allback.task
def deep(cx):
    return eval("[" * 40 + "]" * 40)

with allback.LocalCluster(1) as cluster:
    cluster.submit("job", deep).wait()
    os.system(f"allback wait job --join {cluster.join} --credentials {cluster.dir}/credentials")
') || exit 2
echo "$said"
! grep -q pickle <<<"$said"
