"""An object that stores its hash is found in sets wherever it arrives, and nothing else of it changes."""

# ruff: noqa: F811

import os
import textwrap

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

VARIABLES = """
class Var:
    count = 0
    def __init__(self, name):
        Var.count += 1
        self.name, self.id = name, Var.count
        self._hash = hash(self.id)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.id == other.id
def made(): return [Var("x"), Var("y")][::-1]
def shown(variables): return " ".join(f"{it.name}={it.id}" for it in variables)
"""
PASSING_ON = """
import allback, os, sys
@allback.task
def first(cx, spelling):
    cx.spawn(child, made(), os.path.abspath("graph") if spelling == "absolute" else "graph")
@allback.task
def child(cx, it, path): return it, shown(it), path
if __name__ == "__main__":
    [(it, in_child, _)] = allback.Client().run(first, sys.argv[1]).results
    print(in_child, shown(it), sep="|")
"""


@pytest.fixture(params=["relative", "absolute"])
def seen(bare, request):
    """What `shown` says of `made()` in a child and in the client. Beside an absolute path it has another reader."""

    def run(code):
        put({"main.py": code + PASSING_ON, "graph": ""})
        return output("main.py", request.param, env=join_env(bare)).split("|")

    return run


def test_serial_numbers_are_kept(seen):
    assert seen(VARIABLES) == ["y=2 x=1"] * 2


def test_a_mask_that_equals_the_hash_is_kept(seen):
    code = """
class Vertices:
    def __init__(self, label=None): self.label, self.mask = label, 0
    def __hash__(self): return hash(self.mask)
    def __eq__(self, other): return self.mask == other.mask
def made():
    clique = Vertices("clique")
    clique.mask = 1 << 40
    return clique
def shown(clique): return clique.mask
"""
    assert seen(code) == [str(1 << 40)] * 2


def test_no_constructor_runs(seen):
    code = """
SYMBOLS = {}
class Symbol:
    def __init__(self, name, type):
        self.name, self.type, self.weight = name, type, 1
        self._hash = hash(f"{name}:{type}")
        SYMBOLS[name] = self
    def __hash__(self): return self._hash
    def __eq__(self, other): return (self.name, self.type) == (other.name, other.type)
Symbol("f", "int").weight = 5
def made(): return SYMBOLS["f"]
def shown(symbol): return f"{symbol.weight} {SYMBOLS['f'].weight}"
"""
    assert seen(code) == ["5 5"] * 2


def test_an_attribute_named_id_is_no_address(seen):
    code = """
class Clause:
    def __init__(self, id, line):
        self.id, self.literals = id, tuple(sorted(map(int, line.split())))
        self._hash = hash(frozenset(self.literals))
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.literals == other.literals
def made(): return {Clause(7, "2 1")}
def shown(clauses): return Clause(8, "1 2") in clauses
"""
    assert seen(code) == ["True"] * 2


def test_a_part_need_not_be_hashable(seen):
    code = """
import dataclasses
@dataclasses.dataclass(frozen=True)
class Reason:
    premises: list
    note: str | None = None
class Fact:
    def __init__(self, text, reason): self.text, self.reason, self._hash = text, reason, hash(text)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.text == other.text
def made(): return Fact("p", Reason([1]))
def shown(fact): return f"{fact.text} {fact.reason.premises}"
"""
    assert seen(code) == ["p [1]"] * 2


def test_a_later_client_gives_no_result_another_serial_number(bare):
    code = """
import allback
@allback.task
def make(cx): return made()
if __name__ == "__main__":
    try: print([it.id + 0 for it in [*allback.Client().submit("serial", make).results()][0]])
    except allback.AllbackError as error: print(error)
"""
    put({"main.py": VARIABLES + code})
    own, later = (output("main.py", env={**join_env(bare), "PYTHONHASHSEED": it}) for it in "12")
    assert own == "[2, 1]"
    assert later == own or "keeps a hash" in later


START = "def __init__(self, name, args=()):\n    self.name, self.args = name, tuple(args)\n    "
RETURN = "\ndef __hash__(self): return self._h"
# Each hash has an address in it, and so is another in each process.
TERMS = {
    "parameters": START + "self._h = hash((type(self), name, tuple(args)))" + RETURN,
    "arithmetic": START + "self._h = 1000003 * hash(name) + hash((T, self.args))" + RETURN,
    "a helper": START
    + "self._h = self.mix()\ndef mix(self): return hash((T, self.name, self.args))"
    + RETURN,
    "a loop": START
    + "h = hash((T, name))\n    for it in args: h = hash((h, it))\n    self._h = h"
    + RETURN,
    "branches": START
    + "if args: self._h = hash((name, *args))\n    else: self._h = hash((T, name))"
    + RETURN,
    "a private name": START
    + "self.__h = hash((T, name, self.args))\ndef __hash__(self): return self.__h",
    "at first use": START
    + """self._h = None
def __hash__(self):
    if self._h is None: self._h = hash((T, self.name, self.args))
    return self._h""",
    "a cached property": START
    + "\n@functools.cached_property\ndef _h(self): return hash((T, self.name, self.args))"
    + RETURN,
    "interned": """all = {}
def __new__(cls, name, args=()):
    key = cls, name, args
    if key not in cls.all:
        it = cls.all[key] = object.__new__(cls)
        it.name, it.args, it._h = name, args, hash(key)
    return cls.all[key]
def __getnewargs__(self): return self.name, self.args"""
    + RETURN,
    "slots": """name: str
args: tuple = ()
_h: int = dataclasses.field(init=False)
def __post_init__(self): object.__setattr__(self, "_h", hash((T, self.name, self.args)))"""
    + RETURN,
}


def term(kind):
    top = "@dataclasses.dataclass(frozen=True, slots=True)\n" * (kind == "slots")
    equal = "\ndef __eq__(self, it): return (self.name, self.args) == (it.name, it.args)\n"
    body = textwrap.indent(TERMS[kind] + equal, "    ")
    made = "def made(): return T('f', (T('x'), T('y')))\n"
    return f"import allback, dataclasses, functools, sys\n{top}class T:\n{body}{made}"


@pytest.mark.parametrize("kind", TERMS)
def test_a_term_is_found_in_a_set_in_each_process(bare, kind):
    code = """
@allback.task
def look(cx, terms, depth):
    assert made() in terms
    return cx.spawn(look, terms, depth - 1) if depth else terms
if __name__ == "__main__":
    client = allback.Client()
    job = client.job(sys.argv[1]) if sys.argv[2:] else client.submit(sys.argv[1], look, {made()}, 1)
    print([made() in it for it in job.results()])
"""
    put({"main.py": term(kind) + code})
    said = [output("main.py", kind, *it, env=join_env(bare)) for it in ([], ["later"])]
    assert said == ["[True]"] * 2


@pytest.mark.parametrize("kind", ["arithmetic", "a helper", "slots"])
def test_a_term_in_a_variable_is_found(bare, kind):
    code = """
@allback.task
def look(cx): return made() in KNOWN
if __name__ == "__main__":
    KNOWN = {made()}
    print(allback.Client().run(look).results)
"""
    put({"main.py": term(kind) + code})
    assert output("main.py", env=join_env(bare)) == "[True]"


@pytest.mark.parametrize("kind", TERMS)
def test_a_term_that_an_earlier_release_has_stored_is_found(kind):
    code = """
import pickle
if sys.argv[1:]: print(made() in allback._results.loads(bytes.fromhex(sys.argv[1]), ()))
else: print((pickle.dumps({made()}, 5) + allback._results.HASHES).hex())
"""
    put({"main.py": term(kind) + code})
    stored = output("main.py", env=os.environ | {"PYTHONHASHSEED": "1"})
    assert output("main.py", stored, env=os.environ | {"PYTHONHASHSEED": "2"}) == "True"


def test_a_later_client_runs_no_constructor(bare):
    code = """
import allback
@allback.task
def make(cx): return {*made()}
if __name__ == "__main__":
    [found] = allback.Client().submit("counted", make).results()
    print(Var.count, Var("x") in found)
"""
    put({"main.py": VARIABLES.replace("hash(self.id)", "hash(name)") + code})
    assert [output("main.py", env=join_env(bare)) for _ in range(2)] == ["0 True"] * 2


def test_a_hash_is_not_made_of_parts_that_are_yet_to_come(seen):
    code = """
class Node:
    _hash = 0
    def __init__(self, name, *args):
        self.name, self.args, self.parents = name, args, []
        self._hash = hash((name, args))
        for it in args: it.parents.append(self)
    def __hash__(self): return self._hash
def made(): return Node("f", Node("x")).args[0]
def shown(leaf): return hash(leaf.parents[0]) == hash(Node("f", Node("x")))
"""
    assert seen(code) == ["True"] * 2


@pytest.mark.parametrize("formula", ["hash((self.name, next(SERIAL)))", "hash(self.name)"])
def test_a_number_that_its_formula_would_not_give_again_is_kept(seen, formula):
    code = f"""
import itertools
SERIAL = itertools.count()
class Var:
    def __init__(self, name):
        self.name = name
        self.first = self._hash = {formula}
    def __hash__(self): return self._hash
def made():
    it = Var("x")
    it.name = "y"
    return it
def shown(it): return hash(it) == it.first and next(SERIAL) < 2
"""
    assert seen(code) == ["True"] * 2
