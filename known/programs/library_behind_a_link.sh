# A worker watches the file that it has loaded, and not the link by which it found that.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
for n in 2 1000; do echo "int n(void) { return $n; }" | cc -shared -fPIC -xc - -o libn.so.$n || exit 2; done
ln -s libn.so.2 libn.so
printf 'import allback, ctypes\nN = ctypes.CDLL("./libn.so").n()\n@allback.task\ndef solve(cx): return N\n' >work.py
cat >main.py <<'END'
import allback, os

with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
    os.system("ln -sf libn.so.1000 libn.so")
    import work
    print("the job gave", *cluster.submit("job", work.solve).results(check=False))
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
