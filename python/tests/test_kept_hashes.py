"""A term that keeps its hash is found in a set, whichever process has made it."""

# ruff: noqa: F811

from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

import allback

TERMS = """
import builtins, dataclasses, random, time, allback
def mixed(*parts): return hash(parts) & 0xFFFFFFF
class Base:
    def __hash__(self): return self._h
    def __eq__(self, other): return type(self) is type(other) and self.name == other.name
@dataclasses.dataclass(frozen=True, slots=True, eq=False)
class Slots(Base):
    name: str
    _h: int = dataclasses.field(init=False)
    def __post_init__(self): object.__setattr__(self, "_h", hash(self.name))
class Method(Base):
    def __init__(self, name): self.name = name; self._h = self.compute()
    def compute(self): return hash((type(self), self.name))
class Function(Base):
    def __init__(self, name): self.name, self._h = name, mixed(name)
class Folded(Base):
    def __init__(self, name): self.name, self._h = name, 1000003 * hash(name) + 1
class Hidden(Base):
    def __init__(self, name, how=builtins.hash): self.name, self._h = name, how(name)
class Optional(Base):
    def __init__(self, name, sort=None): self.name, self.sort, self._h = name, sort, hash((name, sort))
class Interned(Base):
    all = {}
    def __new__(cls, name):
        if name not in cls.all:
            it = cls.all[name] = super().__new__(cls)
            it.name, it._h = name, hash((cls, name))
        return cls.all[name]
    def __getnewargs__(self): return (self.name,)
class Drawn:
    def __init__(self, name): self.name, self.key = name, random.getrandbits(60) | 1 << 59
    def __hash__(self): return self.key
    def __eq__(self, other): return self.key == other.key
def made(): return {cls("x") for cls in (Slots, Method, Function, Folded, Hidden, Optional, Interned)}
OWN = made()
__stays_behind__ = ["OWN", "Interned.all"]
def missed(terms): return sorted(type(it).__name__ for it in terms if it not in OWN or it not in terms)
@allback.task
def look(cx, terms):
    if terms: return time.sleep(0.05) or missed(terms)
    for _ in range(40): cx.spawn(look, made())
@allback.task
def make(cx): return made(), (drawn := Drawn("x")), drawn.key
if __name__ == "__main__":
    client = allback.Client()
"""


def test_results_suit_their_client_and_a_later_one(bare):
    end = """
    [(terms, drawn, key)] = client.submit("terms", make).results()
    print(missed(terms), drawn.key == key)
    """
    put({"main.py": TERMS + end})
    env = {**join_env(bare), "PYTHONHASHSEED": "random"}
    assert [output("main.py", env=env) for _ in range(2)] == ["[] True"] * 2


def test_a_childs_arguments_suit_another_worker():
    put({"main.py": TERMS + "    print(client.run(look, ()).results)"})
    with allback.LocalCluster(2, slots=1) as cluster:
        assert output("main.py", env=join_env(cluster)) == str([[]] * 40)
