# `--program` with a file leaves out a package beside it that has no `__init__.py`.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir -p app/parts && echo "X = 7" >app/parts/a.py
printf 'import allback\nfrom parts.a import X\n@allback.task\ndef go(cx): return X\n' >app/p.py
said=$(python -c '
import allback, os
with allback.LocalCluster(1) as c:
    os.system(f"allback submit job go --program app/p.py --wait --join {c.join} --credentials {c.dir}/credentials")
' 2>&1) || exit 2
grep -qx 7 <<<"$said" && exit
grep "No module named" <<<"$said" || exit 2
exit 1
