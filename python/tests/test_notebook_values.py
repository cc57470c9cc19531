"""A notebook's task gets the values that the notebook has."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, client, output, put, task  # noqa: F401
from test_same_when_shipped import join_env

import allback

START = "import abc, dataclasses, enum, functools, typing\n"
END = """
@allback.task
def solve(cx): return answer()
try: print(client.run(solve).results == [answer()])
except allback.AllbackError as error: print(error)
"""
CASES = {
    "sets": """
@dataclasses.dataclass(frozen=True)
class Cell:
    x: int
    def cost(self): return COSTS.get(self, 1) + (self in WALLS) + (self in Cell.DOORS)
WALLS, COSTS, Cell.DOORS = {Cell(1)}, {Cell(2): 20}, frozenset([Cell(3)])
class Key:
    def __init__(self, n): self.n = n
    def is_seen(self): return self in SEEN
    def __hash__(self): return SALTS[self.n]
    def __eq__(self, other): return self.n == other.n
SALTS = [7, 8]
SEEN = {Key(1)}
def answer(): return [len(SEEN), Key(1).is_seen(), *(Cell(x).cost() for x in range(5))]
""",
    "tuples and caches": """
class Clause(typing.NamedTuple):
    literals: tuple
    def is_known(self): return self in KNOWN
KNOWN = [Clause((1, 2))]
@functools.cache
def fib(n): return n if n < 2 else fib(n - 1) + fib(n - 2)
K = 3
def answer(): return [Clause((1, 2)).is_known(), fib(80), globals().get("K")]
""",
    "terms that a cache has interned": """
class Term: pass
@functools.cache
def var(name): return Term()
AXIOMS = {var("p"), var("q")}
def answer(): return [var(it) in AXIOMS for it in "pr"]
""",
    "the body of an inner class": """
N, max = 3, 4
class Term: pass
def answer():
    @dataclasses.dataclass
    class Entry:
        term: Term
        n = N, max
    return Entry.n
""",
    "terms that remember their hash": """
class Term:
    def __init__(self, name, *parts): self.name, self.parts, self.h = name, parts, hash((name, parts))
    def __hash__(self): return self.h
    def __eq__(self, other): return (self.name, self.parts) == (other.name, other.parts)
class Name:
    __slots__ = "h", "text"
    def __init__(self, text): self.text, self.h = text, hash(text)
    def __hash__(self): return self.h
    def __eq__(self, other): return self.text == other.text
AXIOMS = {Term("f", Term("x"), Name("y")), Name("p")}
def answer(): return [Term("f", Term("x"), Name("y")) in AXIOMS, Name("p") in AXIOMS]
""",
    "slots": """
T = typing.TypeVar("T")
class Base(typing.Generic[T]): __slots__ = ()
@dataclasses.dataclass(frozen=True, slots=True, weakref_slot=True)
class Cell(Base[int]):
    x: int = 1
    def is_wall(self): return self in WALLS
class Open(Base): __slots__ = "y", "__dict__"
class Row(typing.TypedDict): x: int
class Sized(typing.Protocol): __slots__ = ()
WALLS, OPEN = {Cell(2)}, Open()
OPEN.y, OPEN.z = 1, 2
def answer(): return [Cell(2).is_wall(), Cell().x, OPEN.y, OPEN.z, Row(x=1), Sized.__name__]
""",
    "other caches": """
import math
class Goal:
    @functools.cached_property
    def size(self): return factorial(5) + len(GOALS)
factorial, GOALS = functools.cache(math.factorial), [Goal()]
def answer(): return Goal().size
""",
    "dispatch by type": """
@functools.singledispatch
def size(it): return size([it.part]) if hasattr(it, "part") else UNIT
UNIT = 2
class Not:
    def __init__(self, part): self.part = part
    def weight(self): return size(self)
class Atom: pass
@size.register
def _(it: list): return sum(map(size, it))
@size.register(Atom)
def _(it): return 7
def answer(): return [size([1, Atom(), Not(Atom())]), Not(1).weight(), size.__name__]
""",
    "attributes of a cache": """
@functools.cache
def cost(n): return n * getattr(cost, "weight", 1)
cost.weight = 3
def answer(): return cost(2)
""",
    "closures that share a variable": """
def counter(n):
    def put(to):
        nonlocal n
        n = to
    return put, lambda: n
(put, get), (_, other) = counter(0), counter(1)
def answer(): return [get(), put(5), get(), other()]
""",
    "singletons": """
class Top:
    it = None
    def __new__(cls):
        cls.it = cls.it or super().__new__(cls)
        return cls.it
TOP, POOL = Top(), {}
class Symbol:
    def __new__(cls, name): return POOL.setdefault(name, super().__new__(cls))
Symbol("a").arity = 2
def answer(): return [Top() is TOP, Symbol("a").arity]
""",
    "enums": """
class Move(enum.Enum):
    UP = 0, 1
    NORTH = 0, 1
    DOWN = 0, -1
    def __init__(self, dx, dy): self.dy = dy
    @property
    def back(self): return BACK[self]
BACK = {Move.UP: Move.DOWN}
class Mode(enum.IntFlag):
    R = 1
    W = 2
    RW = 3
def answer(): return [*Move.__members__, Move["NORTH"].back.dy, *Mode.__members__, Mode.RW + 0]
""",
    "registries": """
RULES = []
class Rule(abc.ABC):
    __slots__ = ("n",)
    def __init_subclass__(cls): RULES.append(cls.NAME)
    @abc.abstractmethod
    def apply(self): return 1
    @classmethod
    def make(cls): return cls()
class Resolve(Rule):
    NAME = "resolve"
    def apply(self): return super().apply() + 1
class Counted(type):
    def __init__(cls, *parts): RULES.append(cls.__name__)
class Other(metaclass=Counted): pass
def answer():
    before = [*RULES]
    class Late(Rule): NAME = "late"
    return [*before, RULES.pop(), Resolve.make().apply(), Other.__name__, *Late.__abstractmethods__]
""",
    "methods that unpickling runs": """
import math
def norm(x): return x % MODULUS if x else Point
MODULUS = 5
class Point:
    def __init__(self, x): self.x = x; self.build()
    def __setstate__(self, state): vars(self).update(state); self.build()
    def __hash__(self): return self.key()
    def __eq__(self, other): return self.x == other.x
    def is_goal(self): return self in GOALS
    def build(self): self.root = math.sqrt(self.x)
    def key(self, salt=7): return norm(self.x) + salt
GOALS = {Point(4)}
def answer(): return [norm(3), Point(4).is_goal()]
""",
    "methods that it must not run": """
class Doubled(dict):
    def first(self): return ALL[1]
    def __setitem__(self, key, value): super().__setitem__(key, 2 * value)
ALL = Doubled()
ALL[1] = 2
class Frozen:
    __slots__ = ("x",)
    def __init__(self, x): object.__setattr__(self, "x", x)
    def __setattr__(self, *_): raise AttributeError
    def is_zero(self): return self.x == ZERO.x
ZERO = Frozen(0)
def answer(): return [Doubled().first(), Frozen(0).is_zero()]
""",
    "cycles": """
class Node:
    def __init__(self, n): self.out, self.n = set(), n
    def __hash__(self): return hash(self.n)
    def is_linked(self): return [B in A.out, A in B.out, *vars(A)]
A, B = Node(1), Node(2)
A.out.add(B), B.out.add(A)
def answer(): return Node(0).is_linked()
""",
    "subclasses": """
class Rule:
    def all(self): return [it.__name__ for it in Rule.__subclasses__()] or [Cut, Split]
class Split(Rule): pass
class Cut(Rule): pass
def answer(): return Cut().all()
""",
    "subclasses that nothing names": """
class Rule: pass
class Cut(Rule): pass
class Cut(Rule):
    def parts(self): return [it.__name__ for it in Part.__subclasses__()]
class Part: pass
class Half(Part): pass
def answer(): return [it().parts() for it in Rule.__subclasses__()]
""",
    "subclasses of another class": """
class Goal: pass
class Unused(Goal): pass
def answer(): return [Goal.__name__, bool in int.__subclasses__()]
""",
    "a text that names a variable by chance": """
K = 2
def answer(): return {"client": globals().get("K")}
""",
    "globals": """
K = 2
def answer():
    globals()["memo"] = globals().get("absent", 1)
    return [memo, "K" in globals(), eval("K + len([])", globals())]
""",
}


def expect(said, expected):
    """`expected` is the whole answer, or else the words of an error that name a variable."""
    assert expected in said if "`" in expected else said == expected


@pytest.mark.parametrize("case", CASES)
def test_a_notebooks_classes_are_whole_before_their_instances_are_made(bare, case):
    assert client(bare, START + CASES[case] + END) == "True"


@pytest.mark.parametrize(
    ("look", "expected"),
    [
        ("globals().get('k'.upper(), 0)", "`__main__.K` has not travelled"),
        ("len([*globals().values()])", "True"),
        ("'client' in globals()", "True"),
        ("[it for it in globals() if it[0] != '_']", "True"),
    ],
)
def test_a_notebook_does_not_miss_variables_that_stay_behind(bare, look, expected):
    expect(client(bare, f"K = 3\ndef answer(): return {look}" + END), expected)


@pytest.mark.parametrize(
    "hook",
    [
        "def __init_subclass__(cls): rules.ALL.append(cls)",
        "def __init_subclass__(cls): register(cls)",
        "def __init_subclass__(cls): register(cls.__name__)",
        "def __new__(cls): return register(object.__new__(cls))",
        "def __init_subclass__(cls): cls.size = len(rules.ALL)",
    ],
)
def test_a_registry_in_a_module_does_not_stay_behind_in_silence(bare, hook):
    put({"rules.py": "ALL = []\ndef register(it): ALL.append(it); return it"})
    code = f"""
import rules
from rules import register
class Rule:
    {hook}
class Cut(Rule): pass
CUT = Cut()
def answer(): return [type(CUT).__name__, len(rules.ALL)]
"""
    assert client(bare, code + END) == "True"


@pytest.mark.parametrize(
    "call",
    [
        "rules.size(-1)",
        "size(-1)",
        "[size(1), rules.by_helper(self)]",
        "rules.by_default(self)",
        "rules.by_closure(self)",
        "rules.by_text(self)",
        "rules.Book.note(self)",
        "hand_on(rules, self)",
    ],
)
def test_a_class_may_call_a_helper_of_a_module_that_remembers_it(bare, call):
    rules = """
        import math
        ALL, UNIT = {}, 2
        def size(n): return size(-n) if n < 0 else math.floor(n * UNIT)
        def cost(it): return ALL.setdefault(it, 7)
        def by_helper(it): return cost(it)
        def by_default(it, to=ALL): to[it] = 7
        by_closure = (lambda to: lambda it: to.setdefault(it, 7))(ALL)
        def by_text(it): globals()["ALL"][it] = 7
        class Book: note = cost
    """
    put({"rules.py": rules})
    code = f"""
import rules
from rules import size
def hand_on(module, it): module.ALL[it] = 7
class Term:
    def __new__(cls):
        self = object.__new__(cls)
        self.size = {call}
        return self
rules.cost(Term())
def answer(): return [rules.cost(Term()), Term().size]
"""
    assert client(bare, code + END) == "True"


@pytest.mark.parametrize("is_in_file", [True, False])
@pytest.mark.parametrize(
    ("formula", "name", "more", "expected"),
    [
        ("hash(name)", "'p'", "", "True"),
        ("hash(('Term', *name))", "('p', 'q')", "", "True"),
        ("hash(('Term', tuple(name)))", "['p', 'q']", "", "True"),
        ("hash(name) ^ 1", "'p'", "", "True"),
        ("hash((type(self), name))", "'p'", "", "`Term.h` keeps a hash"),
        ("hash((Term, name)) ^ 1", "'p'", "", "`Term.h` keeps a hash"),
        ("hash(name)", "int", "", "`Term.h` keeps a hash"),
        ("hash(name) ^ 1", "(1, 2)", "", "True"),
        ("hash(name) ^ 1", "'p'", "def __reduce__(self): return Term, (self.name,)", "True"),
        ("int.from_bytes(name.encode() * 7)", "'p'", "", "True"),
    ],
)
def test_no_term_arrives_with_a_stale_hash(bare, formula, name, more, expected, is_in_file):
    term = f"""
class Term:
    def __init__(self, name): self.name, self.h = name, {formula}
    def __hash__(self): return self.h
    def __eq__(self, other): return self.name == other.name
    {more}
"""
    put({"rules.py": term})
    code = "from rules import Term" if is_in_file else term
    code += f"\nAXIOMS = {{Term({name})}}\ndef answer(): return Term({name}) in AXIOMS"
    expect(client(bare, code + END, env={"PYTHONHASHSEED": "random"}), expected)


def test_classes_that_two_jobs_pickle_by_value_stay_apart(bare):
    code = """
        import cloudpickle
        def returned(cls):
            global Made
            Made = cls
            return cloudpickle.loads(*client.run(solve).results)
        @allback.task
        def solve(cx): return cloudpickle.dumps(Made)
        class A: pass
        class B: pass
        print(*(it.__name__ for it in [returned(A), returned(B)]))
    """
    assert client(bare, code) == "A B"


RULES = """
    import dataclasses, enum, functools, logging, os, random, re, sqlite3, threading
    import numpy as np
    N, ALL, WEIGHTS, PID, RANDOM = 2, [], np.zeros(3), os.getpid(), random.Random()
    LOG, LOCK, WORD = logging.getLogger("rules"), threading.Lock(), re.compile("a")
    FAST, SLOW = object(), object()
    MODE, STEPS = SLOW, {"up": lambda n: n + N}
    CALLS, MEMO, POOL, _base = 0, {}, {}, None
    class Flag(enum.Flag): A, B = 1, 2
    class Rule:
        DEPTH, KINDS = 2, []
        def __init_subclass__(cls): Rule.KINDS.append(cls.__name__)
        def cost(self): return self.DEPTH
    @dataclasses.dataclass
    class Config:
        n: int = 2
    CONFIG, OWN = Config(), Config(PID)
    class Term:
        def __new__(cls, name): return POOL.setdefault(name, super().__new__(cls))
    class Atom: pass
    def atom(name): return ATOMS.setdefault(name, Atom())
    @functools.cache
    def var(name): return Atom()
    ATOMS = {}
    AXIOMS = [atom("p"), var("p")]
    def set_n(n):
        global N
        N = n
    def add(it, to=ALL): to.append(it)
    def square(n):
        global CALLS
        CALLS += 1
        return MEMO.setdefault(n, n * n)
    def base():
        global _base
        _base = _base or sqlite3.connect(":memory:")
        return _base.execute("select 7").fetchone()[0]
    def counter(n=0):
        def count():
            nonlocal n
            return (n := n + 1)
        return count
    count = counter()
    USUAL, ZEROS = CONFIG, WEIGHTS
    import ctypes, decimal
    from os import environ
    ROW, CONTEXT, READY = (GRID := np.zeros((2, 2)))[0], decimal.getcontext(), False
    LOG.addHandler(HANDLER := logging.FileHandler(os.devnull, delay=True))
    def third(digits):
        CONTEXT.prec = digits
        return str(decimal.Decimal(1) / 3)
    def start():
        global READY, _libc
        READY, _libc = True, ctypes.CDLL(None)
    def size(n):
        if not READY: start()
        return _libc.abs(n)
    import weakref
    class Sort:
        __slots__, POOL = ("name", "__weakref__"), weakref.WeakValueDictionary()
        def __new__(cls, name, *parts):
            new = super().__new__(cls)
            new.name = name
            return cls.POOL.setdefault((name, parts), new)
        def __eq__(self, other): return self is other
        def __hash__(self): return hash(self.name)
    SORTS = [Sort("p")]
    @functools.singledispatch
    def kind(it): return "any"
    from concurrent.futures import ThreadPoolExecutor
    THREADS = ThreadPoolExecutor(1)
    def log_to_stderr():
        global HANDLER
        LOG.addHandler(HANDLER := logging.StreamHandler())
"""
CHANGES = {
    "a variable": ("rules.N = 1000", "rules.N, rules.STEPS['up'](1)"),
    "a setter": ("rules.set_n(1000)", "rules.N"),
    "new and gone": ("rules.M = 1; del rules.N", "rules.M, hasattr(rules, 'N')"),
    "an alias": ("rules.add(1)", "rules.add(2), len(rules.ALL)"),
    "an array": ("rules.WEIGHTS[1] = 5", "float(rules.WEIGHTS.sum())"),
    "a class": ("rules.Rule.DEPTH = 9", "rules.Rule().cost()"),
    "a method": ("rules.Rule.cost = lambda self: K\nK = 4", "rules.Rule().cost()"),
    "a subclass": ("class Cut(rules.Rule): pass", "Cut.__name__, rules.Rule.KINDS"),
    "an object": ("rules.CONFIG.n = 5", "rules.CONFIG.n"),
    "an object with a pid": ("rules.OWN.m = 5", "rules.OWN.m, rules.OWN.n == os.getpid()"),
    "a sentinel": ("rules.MODE = rules.FAST", "rules.MODE is rules.FAST"),
    "a table of code": ("rules.STEPS['down'] = lambda n: -n", "[*rules.STEPS]"),
    "a dispatcher": ("rules.kind.register(int, lambda _: 'int')", "rules.kind(1), rules.kind('')"),
    "a closure": ("rules.count()", "rules.count()"),
    "another module": ("import plugin", "[it() for it in rules.ALL]"),
    "a later import": ("rules.N = 1000; import later", "later.TWICE"),
    "an earlier import": ("import later; rules.N = 1000", "later.TWICE, rules.N"),
    "a reload": ("rules.M = 1; rules.N = 5; importlib.reload(rules)", "rules.M, rules.N"),
    "an imported object": (
        "from rules import FAST, CONFIG",
        "FAST is rules.FAST, CONFIG is rules.CONFIG",
    ),
    "an imported list": ("from rules import ALL", "ALL.append(1), rules.add(2), ALL[-1]"),
    "a member": (
        "P, V = rules.AXIOMS",
        "P in rules.AXIOMS, rules.atom('p') is P, rules.var('p') is V",
    ),
    "interned terms": (
        "rules.atom('q')",
        "[it('p') in rules.AXIOMS for it in (rules.atom, rules.var)]",
    ),
    "a cached term": ("Q = rules.var(name='q')", "rules.var(name='q') is Q"),
    "an array with a view": ("rules.GRID[0] = 1", "rules.GRID.fill(2), float(rules.ROW.sum())"),
    "an import after a setter": ("rules.set_n(1000); import calling", "calling.TWICE"),
    "an import of what has been replaced": (
        "rules.CONFIG, rules.WEIGHTS = rules.Config(5), rules.np.ones(3); import taking",
        "taking.CONFIG.n, rules.USUAL.n, float(taking.WEIGHTS.sum()), float(rules.ZEROS.sum())",
    ),
    "an import of what has been set": (
        "rules.N = rules.Config(5); import taking",
        "taking.N.n, taking.N is rules.N",
    ),
    "the environment": ("os.environ['A'] = '1'", "rules.environ is os.environ"),
    "an imported list that has changed": (
        "import multiprocessing; from rules import ALL; ALL.append(1)",
        "rules.ALL",
    ),
    "a decimal context": ("rules.third(3)", "rules.third(5)"),
    "a handler": ("rules.log_to_stderr()", "rules.N"),
    "threads": ("rules.THREADS.submit(int).result()", "rules.THREADS.submit(int).result()"),
    "a log": ("rules.LOG.warning('')", "rules.N"),
    "a library with a flag": (
        "rules.size(-1); rules.__stays_behind__ = ['_libc', 'READY', 'ctypes']",
        "rules.size(-3)",
    ),
    "a seed": (
        "import random, numpy; from random import randint; from numpy.random import rand",
        "random.seed(1), numpy.random.seed(1), randint(0, 10**9), rand()",
    ),
    "a cache": ("rules.square(3); rules.Flag(3)", "rules.square(3), rules.CALLS"),
    "a pid": ("", "rules.PID == os.getpid()"),
    "a connection": (
        "rules.base(); rules.LOG.warning(''); rules.__stays_behind__ = ['_base']",
        "rules.base()",
    ),
    "an object's connection": (
        "from rules import CONFIG as C; C.n, C.base = 5, (n for n in ()); rules.__stays_behind__ = 'CONFIG.base'",
        "C.n",
    ),
    "a pool that the import has begun": (
        "Q = rules.Sort('q', rules.Sort('p'))",
        "rules.Sort('p') is rules.SORTS[0], rules.Sort('q', *rules.SORTS) is Q",
    ),
    "a member of a weak pool": ("[P] = rules.SORTS", "rules.Sort('p') is P"),
    "a pool": ("rules.Term('a')", "rules.Term('a') is rules.Term('a')"),
    "chance": (
        "rules.RANDOM.random(); STATE = rules.RANDOM.getstate(); PID = os.getpid()",
        "(rules.RANDOM.getstate() == STATE) == (os.getpid() == PID)",
    ),
}


# The variable that each of these cases fails for, and whether the cure gives the client's answer.
POISONED = {
    "an object with a pid": ("OWN", False),
    "a pid": ("PID", True),
    "threads": ("THREADS", True),
    "chance": ("RANDOM", True),
}


@pytest.mark.parametrize("case", CHANGES)
def test_what_a_notebook_has_changed_in_a_module_travels(bare, case):
    put({"rules.py": RULES, "later.py": "import rules\nTWICE = 2 * rules.N"})
    put({"taking.py": "from rules import CONFIG, N, WEIGHTS"})
    put({"calling.py": "import rules\nTWICE = 2 * rules.STEPS['up'](0)"})
    put({"plugin.py": "import rules\ndef rule(): return 3\nrules.ALL.append(rule)"})
    code = "import importlib, os, rules\n{}\ndef answer(): return {}".format(*CHANGES[case])
    name, is_cured = POISONED.get(case, (None, True))
    if name:
        said, cure = client(bare, code + END), f"rules.__stays_behind__ = [{name!r}]"
        assert f"`rules.{name}` has " in said and f"`{cure}`" in said
        code += f"\n{cure}"
    assert not is_cured or client(bare, code + END) == "True"


@pytest.mark.parametrize(
    "case",
    [
        *("a variable", "new and gone", "an alias", "an array", "a class", "a method", "an object"),
        *("a sentinel", "a table of code", "a closure", "another module", "a later import"),
        *("a reload", "interned terms", "a log", "a cache", "a pool that the import has begun"),
    ],
)
def test_what_was_changed_before_allback_was_imported_travels(bare, case):
    # No literal says how these begin.
    rules = RULES.replace("= {}", "= dict()")
    put({"rules.py": rules, "later.py": "import rules\nTWICE = 2 * rules.N"})
    put({"plugin.py": "import rules\ndef rule(): return 3\nrules.ALL.append(rule)"})
    change, answer = CHANGES[case]
    change = "importlib.reload(rules)" if case == "a reload" else change
    code = f"import importlib, os, rules\n{change}\nimport allback\nclient = allback.Client()\n"
    code += f"def answer(): return {answer.replace('rules.M, ', '')}{END}"
    assert output("-c", code, env=join_env(bare)) == "True"


@pytest.mark.parametrize(
    "first",
    ["import work", "import both", "import both, rules; rules.LOG.warning('')"],
)
def test_what_imports_have_done_before_allback_needs_no_shipping(first):
    put({"tools/__init__.py": "", "tools/part.py": ""})
    first = f"import tools; import tools.part; {first}"
    plugin = "import rules\nrules.add(1)\nrules.Rule.DEPTH = 3"
    staying = "    __stays_behind__ = 'PID', 'OWN', 'RANDOM', 'THREADS'"
    put({"rules.py": RULES + staying, "plugin.py": plugin, "both.py": "import rules, plugin"})
    put({"work.py": "import rules, both, tools\n" + task("return len(rules.ALL)")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = f"{first}\nimport allback, work\n"
        code += "print(*allback.Client(ship=False).run(work.solve).results)"
        assert output("-c", code, env=join_env(cluster)) == "1"


@pytest.mark.parametrize(
    "first", ["import rules; rules.N = 1000", "import work; rules = work.rules"]
)
def test_a_change_travels_whatever_was_imported_first(bare, first):
    put({"rules.py": "N = 2", "work.py": "import rules\n" + task("pass", "other")})
    code = f"{first}\nimport allback\nrules.N = 1000\n{task('return rules.N')}"
    assert (
        output("-c", code + "print(*allback.Client().run(solve).results)", env=join_env(bare))
        == "1000"
    )


@pytest.mark.parametrize(
    "start",
    [
        "import rules; rules.engine(); import allback",
        "import allback, importlib, rules; rules.OWN = rules.Engine(); importlib.reload(rules)",
    ],
)
def test_an_object_that_no_import_has_made_travels_whole(bare, start):
    rules = """
        class Engine: n = 2
        _engine = None
        def engine():
            global _engine
            _engine = _engine or Engine()
            return globals().get("OWN", _engine)
    """
    put({"rules.py": rules})
    code = f"{start}\nrules.engine().n = 1000\n{task('return rules.engine().n')}"
    code += "print(*allback.Client().run(solve).results)"
    assert output("-c", code, env=join_env(bare)) == "1000"


def test_a_change_travels_from_a_program_that_is_read_from_a_pipe(bare):
    put({"rules.py": "N = 2"})
    code = f"import allback, rules\nrules.N = 1000\n{task('return rules.N')}"
    code += "print(*allback.Client().run(solve).results)"
    assert output("-", input=code, env=join_env(bare)) == "1000"


def test_a_change_that_cannot_travel_is_refused(bare):
    put({"rules.py": "N = 2"})
    code = "import rules\nrules.N = (n for n in [1])\ndef answer(): return type(rules.N).__name__"
    assert "`rules.N` has a generator" in client(bare, code + END)


def test_a_copy_does_not_travel_without_the_pool_that_has_its_original(bare):
    put({"rules.py": "class Term: pass\nPOOL = [Term(), (n for n in ())]"})
    code = "import rules\nP = rules.POOL[0]\ndef answer(): return P in rules.POOL"
    assert "`rules.POOL` has a generator" in client(bare, code + END)


@pytest.mark.parametrize("is_in_file", [True, False])
@pytest.mark.parametrize(
    ("call", "name"), [("use('')", "BASE"), ("ENGINE.use('')", "ENGINE"), ("keep()", "keep")]
)
def test_a_change_that_cannot_travel_is_refused_whoever_has_made_it(call, name, is_in_file, bare):
    rules = """
        import sqlite3
        BASE = None
        def use(path):
            global BASE
            BASE = sqlite3.connect(path)
        class Engine:
            def use(self, path): self.base = sqlite3.connect(path)
        ENGINE = Engine()
        keep = (lambda kept: lambda: kept.append(sqlite3.connect("")))([])
    """
    kept = "rules.keep.__closure__[0].cell_contents"
    solve = task(f"return not any([rules.BASE, *vars(rules.ENGINE).values(), *{kept}])")
    put({"rules.py": rules, "work.py": "import rules\n" + solve})
    code = f"""
import rules
{"from work import solve" if is_in_file else solve}
rules.{call}
try: print(*client.run(solve).results)
except allback.AllbackError as error:
    print(advice := str(error).split("`")[-2])
    exec(advice)
    print(*client.run(solve).results)
"""
    assert client(bare, code) == f"rules.__stays_behind__ = [{name!r}]\nTrue"


def test_a_task_in_a_file_gets_a_notebooks_changes_or_is_refused():
    body = "return K + len(rules.ALL)"
    staying = ["PID", "OWN", "RANDOM", "THREADS"]
    put(
        {
            "rules.py": f"{RULES}    __stays_behind__ = {staying}",
            "work.py": "import rules\nrules.add(1)\nK = 2\n" + task(body),
        }
    )
    code = """
        import work
        for change in "pass", "work.rules.square(2)", "work.K = 1000":
            exec(change)
            try: print(*client.run(work.solve).results)
            except allback.AllbackError as error: print("differs from" in str(error))
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, code).split("\n") == ["3", "3", "1001"]
        assert client(cluster, code, ship=False).split("\n") == ["3", "True", "True"]
    put({"rules.py": f"{RULES}    __stays_behind__ = {[*staying, 'CALLS', 'MEMO']}"})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, code, ship=False).split("\n") == ["3", "3", "True"]


@pytest.mark.parametrize(
    ("imports", "expected"),
    [
        ("import allback, rules, work", "2"),
        ("import allback, rules, plugin, work", "2"),
        ("import rules, work, allback", "2"),
        ("import allback, rules; rules.add(1); import work", "refused"),
        ("import allback, rules, work; rules.add(1)", "refused"),
        ("import allback, rules, other, work", "refused"),
    ],
)
def test_a_job_need_not_be_shipped_for_what_its_own_imports_do(imports, expected):
    adds = "import allback, rules\nK = len(rules.ALL)\nrules.add(1)\n"
    put({"rules.py": "ALL = []\ndef add(it): ALL.append(it)", "plugin.py": adds, "other.py": adds})
    put({"work.py": "import plugin\n" + adds + task("return len(rules.ALL)")})
    code = f"""{imports}
try: print(*allback.Client(ship=False).run(work.solve).results)
except allback.AllbackError as error: print("refused" if " differ" in str(error) else error)
"""
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert output("-c", code, env=join_env(cluster)) == expected


@pytest.mark.parametrize(
    "proof",
    [
        "@dataclasses.dataclass(slots=True)\nclass Proof: steps: int",
        "class Proof:\n __slots__ = 'steps', '__own'\n def __init__(s, n): s.steps = s.__own = n",
        "class Search:\n @dataclasses.dataclass\n class Found: steps: int\nProof = Search.Found",
    ],
    ids=["dataclass", "slots", "nested"],
)
def test_a_notebook_can_read_results_of_its_own_classes(bare, proof):
    code = f"{START}{proof}\nONE = Proof(1)\n{task('return Proof(6 + ONE.steps)')}"
    assert client(bare, code + "print(client.run(solve).results[0].steps)") == "7"


@pytest.mark.parametrize(
    "rules",
    [
        "sys.setrecursionlimit(10**6)\nT = None\nfor n in range(200_000): T = [T]",
        "class Kind(type):\n def __eq__(a, b): return a.key == b.key\nT = Kind('T', (), {})()",
    ],
    ids=["deep", "metaclass"],
)
def test_no_value_harms_the_import_of_its_module(bare, rules):
    put({"rules.py": f"import sys\nN = 2\n{rules}\nLIMIT = sys.getrecursionlimit()"})
    code = "import rules, sys\nrules.N = 3\nassert sys.getrecursionlimit() == rules.LIMIT\n"
    assert client(bare, code + "def answer(): return rules.N" + END) == "True"


MEMOS = """
    import functools, os, random
    A, B, IDS, NAMED, SET, TALLY, LISTS, KEYS, _pid, _last, N = *map(dict, [()] * 8), None, 0, 2
    def a(n):
        if n not in A: A[n] = n and a(n - 1) + N
        return A[n]
    def b(n, step=1):
        key = n, step
        found = B.get(key)
        if found is not None: return found
        B[key] = found = n + step
        return found
    def c(n, memo={}):
        try: return memo[n]
        except KeyError: memo[n] = n and c(n - 1, memo) + 1
        return memo[n]
    def remembered(function):
        cache = {}
        @functools.wraps(function)
        def wrapper(*arguments):
            if arguments in cache: return cache[arguments]
            cache[arguments] = function(*arguments)
            return cache[arguments]
        return wrapper
    @remembered
    def d(n): return n, "d"
    @functools.singledispatch
    def e(n): return n
    def pid():
        global _pid
        if _pid is None: _pid = os.getpid()
        return _pid
    def memos(n): return [a(n), b(n), c(n), d(n), e(n), pid() == os.getpid()]

    def number(name): return IDS.setdefault(name, len(IDS))
    def fresh():
        global _last
        return (_last := _last + 1)
    def named(name):
        if name not in NAMED: NAMED[name] = fresh()
        return NAMED[name]
    def setting(name, value): return SET.setdefault(name, value)
    def tally(name):
        if name in TALLY: TALLY[name] = TALLY[name] + 1
        else: TALLY[name] = 1
        return TALLY[name]
    def listed(name): return LISTS.setdefault(name, [])
    def key(name): return KEYS.setdefault(name, random.getrandbits(64))

    from secrets import token_hex
    SEEN, ARITY, SPELT, VARS, PAIRS, BITS, TOKENS = map(dict, [()] * 7)
    def is_new(name):
        if name in SEEN: return False
        SEEN[name] = True
        return True
    def arity(term): return ARITY.setdefault(term[0], len(term) - 1)
    def spelt(name):
        lower = name.lower()
        return SPELT.setdefault(lower, name)
    class Var:
        weight = 1
        def __hash__(self): return 0
    class Box: weight = 1
    def var(name): return VARS.setdefault(name, Var())
    def pair(name): return PAIRS.setdefault(name, (name, Box()))
    def draw(): return random.getrandbits(64)
    def bits(name): return BITS.setdefault(name, draw())
    def token(name): return TOKENS.setdefault(name, token_hex())
    def kept(function):
        results = {}
        def wrapper(name): return results.setdefault(name, function(name))
        return wrapper
    @kept
    def salt(name): return random.random()
    SORT, SORTS, TIMES = "int", {}, {}
    def sort_of(name): return SORTS.setdefault(name, SORT)
    def first_seen(name): return TIMES.setdefault(name, os.times().elapsed + os.getpid())
    LIB, STRICT = None, False
    def configure(strict):
        global LIB, STRICT
        LIB, STRICT = (it for it in ()), strict
"""


@pytest.mark.parametrize("setting", ["", "rules.N = 3"])
@pytest.mark.parametrize("is_in_file", [True, False])
def test_a_memo_that_stays_behind_does_not_make_a_job_another(bare, is_in_file, setting):
    solve = task("return all(rules.memos(3))")
    put({"rules.py": MEMOS, "work.py": "import rules\n" + solve})
    code = f"""
import rules
{"from work import solve" if is_in_file else solve}
{setting}
rules.__stays_behind__ = "A", "B", "c", "d", "_pid"
for n in 5, 50:
    rules.memos(n)
    print(*client.submit("memo {is_in_file} {setting}", solve).results())
"""
    assert client(bare, code).split() == ["True"] * 2


@pytest.mark.parametrize(
    ("change", "answer"),
    [
        ("number('p'), rules.number('q')", "number('q')"),
        ("named('p'), rules.named('q')", "named('q')"),
        ("setting('n', 1)", "setting('n', 2)"),
        ("tally('p')", "tally('p')"),
        ("listed('p').append(1)", "listed('p')"),
        ("key('p')", "key('p')"),
        ("A[1] = 100", "a(2)"),
        ("is_new('p')", "is_new('p')"),
        ("arity(('f', 1, 2))", "arity(('f',))"),
        ("spelt('Nat')", "spelt('nat')"),
        ("var('p').weight = 5", "var('p').weight"),
        ("pair('p')[1].weight = 5", "pair('p')[1].weight"),
        ("bits('p')", "bits('p')"),
        ("token('p')", "token('p')"),
        ("salt('p')", "salt('p')"),
        ("configure(True); rules.__stays_behind__ = ['LIB']", "STRICT"),
        ("sort_of('x'); rules.SORT = 'bool'", "sort_of('x')"),
        ("first_seen('x')", "first_seen('x')"),
        ("memos(50)", "memos(60)[:-1]"),
    ],
)
def test_what_only_looks_like_a_memo_travels(bare, change, answer):
    put({"rules.py": MEMOS})
    code = f"import rules\nrules.{change}\ndef answer(): return rules.{answer}"
    assert client(bare, code + END) == "True"


def test_a_task_that_stands_for_the_workers_is_not_shipped_for_a_change():
    stand_in = "import allback\nN = 2\nsolve = allback.Task(lambda cx: None, 'solve', version=1)"
    work = task("return 7").replace("task", "task(version=1)")
    put({"work.py": work, "calls.py": stand_in})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import calls\ncalls.N = 3\nprint(*client.run(calls.solve).results)"
        assert client(cluster, code) == "7"


GENERATORS = """
    import os, random
    import numpy as np
    G = %s
    draw, KEPT = G.random, [%s]
"""
RESTORE = "rules.draw(); kept = rules.G.%s; rules.draw(); rules.G.%s"
FROM_A_UUID = "np.random.RandomState(np.random.MT19937(__import__('uuid').uuid4().int))"
SEEDED = [
    "random.Random(1)",
    "np.random.default_rng(1)",
    "np.random.default_rng(0x8c3c010cb4754c905776bdac5ee7501)",
    "np.random.RandomState(1)",
]


@pytest.mark.parametrize(
    ("generator", "change"),
    [
        *((it, "rules.draw(), rules.KEPT[0].random()") for it in SEEDED),
        ("random.Random(1)", "G.seed(5), rules.KEPT[0].seed(5)"),
        ("random.Random()", "G.seed(5), G.random(), rules.KEPT[0].setstate(G.getstate())"),
        ("random.Random(os.getpid())", "G.seed(a=5), rules.KEPT[0].seed(5)"),
        ("np.random.RandomState()", "G.seed(5), rules.KEPT[0].seed(5)"),
        ("np.random.RandomState(1)", "G.seed(5), rules.KEPT[0].seed(5)"),
        (
            "np.random.default_rng()",
            "G.bit_generator.state = rules.KEPT[0].bit_generator.state = rules.np.random.PCG64(5).state",
        ),
        (FROM_A_UUID, "G.seed(5), rules.KEPT[0].seed(5)"),
        (
            "(lambda it: it.set_state(np.random.RandomState(5).get_state()) or it)(np.random.RandomState())",
            "for it in G, *rules.KEPT: it.set_state(rules.np.random.RandomState(5).get_state()), it.random()",
        ),
        *(
            (
                it,
                "for it in G, *rules.KEPT: it.set_state(rules.np.random.RandomState(5).get_state())",
            )
            for it in ("np.random.RandomState()", FROM_A_UUID)
        ),
        *(
            (
                f"np.random.Generator(np.random.{it}())",
                f"G.bit_generator.state = rules.KEPT[0].bit_generator.state = rules.np.random.{it}(5).state",
            )
            for it in ("Philox", "SFC64")
        ),
    ],
)
def test_a_seeded_generator_that_the_notebook_has_changed_is_named(bare, generator, change):
    put({"rules.py": GENERATORS % (generator, generator)})
    answer = "rules.G.random(), rules.draw(), G.random(), rules.KEPT[0].random()"
    code = f"import rules\nfrom rules import G\n{change}\ndef answer(): return {answer}"
    assert "`rules.G` has " in client(bare, code + END)


@pytest.mark.parametrize(
    ("start", "generator", "change"),
    [
        ("", "random.Random()", "rules.G.seed()"),
        ("", "random.Random(1)", "rules.G.seed()"),
        ("", "random.Random(os.getpid())", ""),
        ("", "random.SystemRandom()", ""),
        ("", "np.random.default_rng()", ""),
        ("", "np.random.RandomState()", ""),
        ("", "np.random.default_rng(os.getpid())", ""),
        ("", "np.random.RandomState()", "__import__('copy').deepcopy(rules.G).get_state()"),
        ("", "np.random.default_rng(__import__('secrets').randbits(128))", ""),
        ("", "np.random.default_rng(int.from_bytes(os.urandom(16)))", ""),
        ("", "np.random.RandomState()", RESTORE % ("get_state()", "set_state(kept)")),
        ("", "random.Random()", RESTORE % ("getstate()", "setstate(kept)")),
        (
            "",
            "np.random.Generator(np.random.Philox())",
            RESTORE % ("bit_generator.state", "bit_generator.state = kept"),
        ),
        ("", FROM_A_UUID, ""),
        ("import rules", "np.random.default_rng()", ""),
        ("import rules", "random.Random()", ""),
        ("from rules import *", "random.Random()", ""),
        ("from rules import *", "np.random.default_rng(os.getpid())", ""),
    ],
)
def test_workers_do_not_draw_alike_from_a_generator_that_nobody_has_seeded(
    bare,
    start,
    generator,
    change,
):
    put({"rules.py": GENERATORS % (generator, "random.Random()")})
    code = f"""{start}
import allback, rules
{change}
rules.draw(), rules.KEPT[0].random()
{task("return rules.G.random(), rules.KEPT[0].random()")}
try: allback.Client().run(solve)
except allback.JobFailed as error: print("__stays_behind__" in str(error))
rules.__stays_behind__ = "G", "KEPT"
[drawn], here = allback.Client().run(solve).results, (rules.G.random(), rules.KEPT[0].random())
print(len({{*drawn, *here}}))
"""
    assert output("-c", code, env=join_env(bare)) == "True\n4"


@pytest.mark.parametrize("seed", ["3**70", "int.from_bytes(b'a long text' * 3)"])
def test_draws_from_a_long_seed_that_no_text_has_do_not_stay_behind(bare, seed):
    put({"rules.py": GENERATORS % (f"np.random.default_rng({seed})", "")})
    code = "import rules\nrules.draw()\ndef answer(): return rules.G.random(), rules.draw()"
    assert "`rules.G` has a numpy.Generator" in client(bare, code + END)


def test_a_prompt_makes_no_copies_of_much_data_from_the_system():
    code = """
import allback, secrets, tracemalloc
tracemalloc.start()
secrets.token_bytes(10**7)
print(tracemalloc.get_traced_memory()[1] // 10**7)
"""
    assert output("-c", code) == "1"


def test_draws_from_an_unseeded_generator_do_not_make_a_job_another(bare):
    put({"rules.py": GENERATORS % ("np.random.default_rng()", "random.Random()")})
    code = f"""
import rules
rules.__stays_behind__ = "G"
{task("return rules.draw()")}
for _ in range(2):
    rules.draw(), rules.KEPT[0].random(), rules.random.random()
    print(client.submit("unseeded", solve).wait().verdict)
"""
    assert client(bare, code) == "done\ndone"


def test_a_seed_that_cannot_be_told_from_draws_fails_the_job(bare):
    put({"rules.py": GENERATORS % ("np.random.RandomState(os.getpid())", "")})
    code = "import rules\nrules.G.seed(5)\ndef answer(): return rules.draw()"
    assert "`rules.G` has another value at each import" in client(bare, code + END)


@pytest.mark.parametrize(
    ("start", "answer", "expected"),
    [
        ("import allback, rules", "rules.ask()", "`base.BASE` has"),
        ("import allback, base, rules", "rules.ask()", "`base.BASE` has"),
        ("import allback, rules, later", "later.rules.ask()", "`base.BASE` has"),
        ("import rules, allback", "rules.ask()", "`base.BASE` has"),
        ("import allback, rules, base", "base.use.__name__", "True"),
        ("import allback, rules, base", "base.BASE is None", "`base.BASE` has"),
        ("import allback, base, rules", "base.BASE is None", "`base.BASE` has"),
        ("import rules, base, allback", "base.BASE is None", "`base.BASE` has"),
        ("import allback, base, rules; base.use(); base.use()", "rules.ask()", "`base.BASE` has"),
    ],
)
def test_a_connection_that_the_jobs_own_imports_open_fails_only_those_that_use_it(
    bare, start, answer, expected
):
    base = "import sqlite3\nBASE = None\ndef use():\n global BASE\n BASE = sqlite3.connect('')"
    rules = "import base\nbase.use()\ndef ask(): return base.BASE.execute('select 7').fetchone()"
    put({"base.py": base, "rules.py": rules, "later.py": "import rules"})
    code = f"{start}\nclient = allback.Client()\ndef answer(): return {answer}{END}"
    expect(output("-c", code, env=join_env(bare)), expected)
    code = code.replace("client =", "rules.base.__stays_behind__ = 'BASE'; client =")
    assert output("-c", code, env=join_env(bare)) == "True"


@pytest.mark.parametrize("answer", ["G.random()", "G.random(), rules.draw()"])
@pytest.mark.parametrize("later", ["", "G.random()"])
@pytest.mark.parametrize("generator", SEEDED)
def test_a_generator_that_was_drawn_from_before_allback_is_named(bare, generator, later, answer):
    put({"rules.py": GENERATORS % (generator, "")})
    code = (
        "import rules\nfrom rules import G\nG.random()\nimport allback\nclient = allback.Client()"
    )
    code += f"\n{later}\ndef answer(): return {answer}{END}"
    assert "`rules.G` has a " in output("-c", code, env=join_env(bare))


def test_a_generator_of_the_users_own_class_is_named(bare):
    dice = "import random\nclass Dice(random.Random):\n def __init__(self, n): super().__init__(n)"
    put({"rules.py": dice + "\nG = Dice(1)"})
    code = "import rules\nrules.G.random()\ndef answer(): return rules.G.random()"
    assert "`rules.G` has a rules.Dice" in client(bare, code + END)


@pytest.mark.parametrize("generator", SEEDED)
def test_a_generator_that_is_as_its_import_has_seeded_it_is_kept(bare, generator):
    put({"rules.py": GENERATORS % (generator, generator)})
    code = (
        "import rules\ndef answer(): return rules.G.random(), rules.draw(), rules.KEPT[0].random()"
    )
    assert client(bare, code + END) == "True"


def test_a_prompt_without_allback_neither_runs_a_proxy_nor_copies_an_array():
    rules = """
        import numpy as np
        class Lazy:
            @property
            def __dict__(self): return print("made") or {}
        SETTINGS, TABLE = Lazy(), np.zeros(10_000_000)
    """
    put({"rules.py": rules})
    code = (
        "import numpy, tracemalloc as t; t.start(); import rules; print(t.get_traced_memory()[1])"
    )
    assert int(output("-c", code)) < 100_000_000
