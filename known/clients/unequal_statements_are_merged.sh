# Breaks a promise (one goal for each statement, one task for each tag): two UNEQUAL ones are taken
# for one. Formulas are named tuples with an `__eq__` that tells And(p, q) from Or(p, q), as a set
# or a dict of them needs.
# Cause: `goal_key` strips every subclass of tuple, str, bytes and int, even one that compares
# otherwise (python/allback/_task.py).
# Expected: [False, True], or a TypeError. Got: `done`, and both formulas have the first one's
# answer.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import collections, os
import allback

class Formula(collections.namedtuple("Formula", "left right")):
    def __eq__(self, other):
        return type(self) is type(other) and tuple(self) == tuple(other)
    __hash__ = tuple.__hash__

class And(Formula): holds = all
class Or(Formula): holds = any

@allback.task
def both(cx, is_control):
    with cx.scope(gather):
        for formula in And(1, 0), Or(1, 0):
            cx.wait_for(repr(formula) if is_control else formula, decide, formula)

@allback.task
def decide(cx, formula):
    return formula.holds(formula)

@allback.task
def gather(cx):
    return sorted(cx.results())

if __name__ == "__main__":
    assert len({And(1, 0), Or(1, 0)}) == 2
    [got] = allback.Client().run(both, os.environ["CONTROL"] == "1").results
    print("RIGHT" if got == [False, True] else "WRONG", f"expected [False, True], got {got}")
END
up --workers 1
judge python main.py
exit $wrong
