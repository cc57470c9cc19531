# Breaks rule 3 of docs/programs.md ("each variable of your modules has its value at submit"). The
# docs except only INSTALLED packages. The user has compiled a module of their own, which lies
# beside the script and travels. It was seen with Cython; this needs only cc.
# Cause: python/allback/_variables.py leaves out every `.so`, though its dictionary can be read like
# any other.
# Expected: 9, or a refusal. Got: `done` with 1.
command -v cc >/dev/null || exit 2
. "$(dirname "$0")/rig.sh"
if [ "$CONTROL" = 1 ]; then
    echo "DEPTH = 1" >rules.py
else
    cc -shared -fPIC -o rules.so -I"$(python -c 'import sysconfig; print(sysconfig.get_path("include"))')" -xc - <<'END' || exit 2
#include <Python.h>
static PyModuleDef rules = {PyModuleDef_HEAD_INIT, "rules"};
PyMODINIT_FUNC PyInit_rules(void) {
    PyObject *module = PyModule_Create(&rules);
    PyModule_AddIntConstant(module, "DEPTH", 1);
    return module;
}
END
fi
cat >main.py <<'END'
import allback, rules

@allback.task
def depth(cx):
    return rules.DEPTH

if __name__ == "__main__":
    rules.DEPTH = 9
    [got] = allback.Client().run(depth).results
    print("RIGHT" if got == 9 else "WRONG", f"expected 9, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
