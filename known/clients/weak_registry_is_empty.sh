# Breaks rule 3 of docs/programs.md ("each variable of your modules and classes has its value at
# submit"). A class notes its instances in a WeakSet (or a WeakValueDictionary). The main block
# makes some, and keeps them in a list.
# Cause: the members are sent (python/allback/_parts.py), but the list is not, since no code names
# it. So they die on arrival.
# Expected: 3 rules. Got: `done` with none.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import os, weakref
import allback

class Rule:
    ALL = set() if os.environ["CONTROL"] == "1" else weakref.WeakSet()
    def __init__(self, name):
        self.name = name
        Rule.ALL.add(self)

@allback.task
def names(cx):
    return sorted(it.name for it in Rule.ALL)

if __name__ == "__main__":
    rules = [Rule("refl"), Rule("symm"), Rule("trans")]
    [got] = allback.Client().run(names).results
    print("RIGHT" if got == names(None) else "WRONG", f"expected {names(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
