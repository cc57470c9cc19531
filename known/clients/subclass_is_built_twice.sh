# Breaks rule 3 of docs/programs.md ("each variable has its value at submit"). The script has
# changed variables whose classes derive from OrderedDict, deque and Decimal.
# Cause: unless such a class has a `__reduce__` or `__getstate__` of its own, it is sent by
# `__reduce_ex__` (python/allback/_parts.py). So the user's `__init__`, `__new__` and `__setitem__`
# run again, on what they have made.
# Expected: 5 lemmas, ['root', 'a'] and 2.5. Got: `done` with 2 lemmas, ['root', 'root', 'a'] and
# 0.025.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import collections, decimal, os
import allback

class Recent(collections.OrderedDict):
    def __init__(self, size=2):
        self.size = size
    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.size:
            self.popitem(last=False)

class Agenda(collections.deque):
    def __init__(self):
        super().__init__(["root"])

class Percent(decimal.Decimal):
    def __new__(cls, n):
        return super().__new__(cls, decimal.Decimal(n) / 100)

@allback.task
def look(cx):
    return len(LEMMAS), [*AGENDA], str(SLACK)

if __name__ == "__main__":
    LEMMAS, AGENDA, SLACK = Recent(10), Agenda(), Percent(250)
    if os.environ["CONTROL"] == "1":
        LEMMAS, AGENDA, SLACK = collections.OrderedDict(), collections.deque(AGENDA), +SLACK
    LEMMAS.update(dict.fromkeys(range(5)))
    AGENDA.append("a")
    [got] = allback.Client().run(look).results
    print("RIGHT" if got == look(None) else "WRONG", f"expected {look(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
