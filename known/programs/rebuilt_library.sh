# A worker runs the old build of a library that the user's Python extension links to, since no version covers that.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >fast.c <<'END'
#include <Python.h>
int number(void);
static PyModuleDef fast = {PyModuleDef_HEAD_INIT, "fast", 0, -1};
PyMODINIT_FUNC PyInit_fast(void) {
    PyObject *module = PyModule_Create(&fast);
    PyModule_AddIntConstant(module, "N", number());
    return module;
}
END
echo 'int number(void) { return N; }' >number.c
include=$(python -c 'import sysconfig; print(sysconfig.get_path("include"))')
cc -shared -fPIC -DN=2 number.c -o libnumber.so && cc -shared -fPIC -DN=1000 number.c -o new || exit 2
cc -shared -fPIC -I"$include" fast.c -o fast.so -L. -lnumber -Wl,-rpath,'$ORIGIN' || exit 2
cat >work.py <<'END'
import allback, fast

@allback.task
def solve(cx):
    return fast.N
END
cat >main.py <<'END'
import os, sys, allback

with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
    os.rename("new", "libnumber.so")
    import work
    with allback.Client(cluster.join, credentials=cluster.dir / "credentials") as client:
        print("the job gave", *client.run(work.solve).results, "for", work.fast.N)
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" = "the job gave 1000 for 1000" ]
