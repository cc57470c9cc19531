# A view of a changed dictionary arrives as a copy.
# cloudpickle's reducers for views copy the items.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os
import types
_FACTS = {}
FACTS, NAMES = types.MappingProxyType(_FACTS), _FACTS.keys()

@allback.task
def look(cx):
    _FACTS["z"] = 1; return ["z" in FACTS, "z" in NAMES]

if __name__ == "__main__":
    if not os.environ.get("CONTROL"):
        _FACTS["a"] = 1
    with allback.LocalCluster(1) as cluster:
        try:
            [got] = cluster.run(look).results
        except allback.AllbackError as error:
            print("refused", str(error)[-300:].replace("\n", " "))
            raise SystemExit
    own = look(None)
    print("same" if got == own else f"BUG: the task has {got}, its client {own}")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != BUG* ]]
