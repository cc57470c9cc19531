# Promise: It was known only from reading: an object that keeps a hash of an address is refused only
# if a plain method makes that. Here `functools.cached_property` does.
# Cause: python/allback/_hashes.py looks only at plain functions that both call `hash` and set an
# attribute.
# Expected: "proved", or a refusal. Got: `done` with "no proof".
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import functools, os
import allback

class Term:
    def __init__(self, name):
        self.name = name
    @(property if os.environ["CONTROL"] == "1" else functools.cached_property)
    def _hash(self):
        return hash((type(self), self.name))
    def __hash__(self):
        return self._hash
    def __eq__(self, other):
        return self.name == other.name

@allback.task
def prove(cx, axioms):
    return "proved" if Term("refl") in axioms else "no proof"

if __name__ == "__main__":
    [got] = allback.Client().run(prove, {Term("refl")}).results
    print("RIGHT" if got == "proved" else "WRONG", got)
END
up --workers 1
judge python main.py
exit $wrong
