"""A sound object that stores its hash, or seems to, arrives as it was."""

# ruff: noqa: F811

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
