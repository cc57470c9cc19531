"""A sound object that stores its hash, or seems to, arrives as it was."""

# ruff: noqa: F811

import os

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


TERM = """
import allback, dataclasses, functools, sys, typing
{}
    def __eq__(s, o): return s.n == o.n
@allback.task
def make(cx): return T("x")
@allback.task
def find(cx, given): return T("x") in given
if __name__ == "__main__":
    client = allback.Client()
    try:
        if sys.argv[1:]: print(T("x") in {{*client.submit(sys.argv[1], make).results()}})
        else: print(*client.run(find, {{T("x")}}).results)
    except (allback.AllbackError, TypeError) as error: print("refused", error)
"""
STORES = "class T:\n    def __init__(s, n):\n        s.n = n\n        s.h = %s\n    def __hash__(s): return %s"
# In each, `KEY` is what is hashed.
KINDS = {
    "plain": STORES % ("hash(KEY)", "s.h"),
    "mixed": STORES % ("31 * hash(KEY) + 1", "s.h"),
    "cut": STORES % ("hash(KEY) % 1000003 + 2", "s.h"),
    "altered": STORES % ("hash(KEY)", "hash((s.h, 1))"),
    "helper": "def digest(n): return hash(KEY)\n" + STORES % ("digest(n)", "s.h"),
    "slots": """
@dataclasses.dataclass(frozen=True, slots=True)
class T:
    n: str
    h: int = dataclasses.field(init=False)
    def __post_init__(s):
        n = s.n
        object.__setattr__(s, "h", hash(KEY))
    def __hash__(s): return s.h""",
    "a state of its own": STORES % ("hash(KEY)", "s.h")
    + "\n    def __setstate__(s, it): vars(s).update(it)",
    "in a key": STORES % ("hash(KEY), 1", "hash(s.h)"),
    "a field": """
def T(n): return Made(n, hash(KEY))
@dataclasses.dataclass(frozen=True)
class Made:
    n: str
    h: int""",
    "a factory": """
def T(n): return Made(n, hash(KEY))
class Made:
    def __init__(s, n, h): s.n, s.h = n, h
    def __hash__(s): return s.h""",
    "a named tuple": """
def T(n): return Made(n, hash(KEY))
class Made(typing.NamedTuple):
    n: str
    h: int
    def __hash__(s): return s.h""",
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_hash_of_an_address_is_refused(bare, kind):
    put({"main.py": TERM.format(KINDS[kind].replace("KEY", "(n, T)"))})
    assert "keeps a hash" in output("main.py", env=join_env(bare))


@pytest.mark.parametrize("kind", KINDS)
def test_a_later_client_is_refused_a_hash_of_a_text(bare, kind):
    put({"main.py": TERM.format(KINDS[kind].replace("KEY", "n"))})
    own, later = (
        output("main.py", kind, env={**join_env(bare), "PYTHONHASHSEED": it}) for it in "12"
    )
    assert own == "True"
    assert later.startswith("refused")


def test_the_line_that_the_error_gives_opens_a_stored_result(bare):
    def said(cure, seed):
        put({"main.py": TERM.format(KINDS["mixed"].replace("KEY", "n") + cure)})
        read = (
            "import allback, main; print(main.T('x') in {*allback.Client().job('cured').results()})"
        )
        words = ["-c", read] if cure else ["main.py", "cured"]
        return output(*words, env={**join_env(bare), "PYTHONHASHSEED": seed})

    assert said("", "1") == "True"
    cure = said("", "2").split("`")[-2]
    assert said(f"\n    {cure}", "3") == "True"


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [("n, *rest", "(self.n, *self.rest,)"), ("n, rest=(), h=0", "self.rest, <h, made anew>,)")],
)
def test_the_line_that_the_error_gives_makes_no_other_object(bare, parameters, expected):
    code = STORES.replace("(s, n)", f"(s, {parameters})") % ("hash((n, T)); s.rest = rest", "s.h")
    put({"main.py": TERM.format(code)})
    assert expected in output("main.py", env=join_env(bare))


def test_a_hash_that_only_a_main_block_makes_is_refused(bare):
    code = """
import allback, sys
class T:
    def __init__(s, n, h): s.n, s.h = n, h
    def __hash__(s): return s.h
    def __eq__(s, o): return s.n == o.n
@allback.task
def echo(cx, it): return it
if __name__ == "__main__":
    it, client = T("x", hash("x")), allback.Client()
    job = client.job("echo") if sys.argv[1:] else client.submit("echo", echo, it)
    try: print(it in {*job.results()})
    except (allback.AllbackError, TypeError) as error: print(error)
"""
    put({"main.py": code})
    assert output("main.py", env={**join_env(bare), "PYTHONHASHSEED": "1"}) == "True"
    later = output("main.py", "later", env={**join_env(bare), "PYTHONHASHSEED": "2"})
    assert "keeps a hash" in later


EARLIER = """
import pickle, sys, typing
from allback import _results, AllbackError
SYMBOLS, MADE = {{}}, []
{}
    def __eq__(s, o): return s.n == o.n
if sys.argv[1:]:
    # As commit d30d071b has written a result.
    value = [T("y"), T("x")][1:] if isinstance(T("x"), tuple) else {{T("y"), T("x")}}
    open("result", "wb").write(pickle.dumps(value, 5) + _results.HASHES)
else:
    try: value = _results.loads(open("result", "rb").read(), ())
    except AllbackError as error: print(error)
    else: print(len(MADE), sorted(it.n for it in value)[0], type(value) is list or T("x") in value)
"""
PARSES = """
class T:
    def __init__(s, line):
        codes = tuple(map(ord, line))
        s.codes = codes
        s.h = %s
    n = property(lambda s: "".join(map(chr, s.codes)))
    def __hash__(s): return s.h"""
HANDED = "def shard(it): return hash(it) % 4\n"
MADE = """
class Made:
    def __init__(s, n, h=0): s.n, s.h = n, h
    def __hash__(s): return s.h"""


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        (STORES % ("hash((n, ()))", "s.h"), "0 x True"),
        (STORES % ("31 * hash(n) + 1", "s.h"), "0 x True"),
        (STORES % ("hash(n); MADE.append(n)", "s.h"), "0 x True"),
        (STORES % ("hash((n, SYMBOLS.setdefault(n, len(SYMBOLS))))", "s.h"), "0 x True"),
        # No two such have the same hash, in any process.
        (STORES % ("hash((n, id(s)))", "s.h"), "0 x False"),
        (PARSES % "31 * hash(s.codes) + 1", "0 x True"),
        (PARSES % "hash(sum(codes) << 40)", "0 x True"),
        (PARSES % "31 * hash(line) + 1", "keeps a hash"),
        (HANDED + "def T(n): return Made(n, 1 << ord(n) - 70)" + MADE, "0 x True"),
        (HANDED + "def T(n): return Made(n, 3 * hash(n))" + MADE, "keeps a hash"),
        (
            (
                "class T(typing.NamedTuple('T', [('n', str), ('h', int)])):\n"
                "    def __new__(cls, n, h=None): return super().__new__(cls, n, h or hash(n))\n"
                "    def __hash__(s): return s.h"
            ),
            "0 x True",
        ),
    ],
)
def test_an_earlier_releases_result_opens_without_a_constructors_effects(code, expected):
    put({"main.py": EARLIER.format(code)})
    output("main.py", "write", env={**os.environ, "PYTHONHASHSEED": "1"})
    assert expected in output("main.py", env={**os.environ, "PYTHONHASHSEED": "2"})


@pytest.mark.parametrize(
    ("number", "expected"),
    [("31 * hash(s.codes) + 1", "True"), ("31 * hash((s.codes, None, T)) + 1", "keeps a hash")],
)
def test_a_class_that_parses_a_text_is_judged_by_its_statements(bare, number, expected):
    put({"main.py": TERM.format(PARSES % number)})
    assert expected in output("main.py", env=join_env(bare))


def test_a_later_client_runs_no_constructor(bare):
    code = """
import allback
@allback.task
def make(cx): return made()
if __name__ == "__main__": print(shown(*allback.Client().submit("counted", make).results()), Var.count)
"""
    put(
        {
            "main.py": VARIABLES.replace("hash(self.id)", "hash(name)")
            .replace(".id ==", ".name ==")
            .replace("other.id", "other.name")
            + code
        }
    )
    said = [output("main.py", env={**join_env(bare), "PYTHONHASHSEED": it}) for it in "12"]
    assert said == ["y=2 x=1 0"] * 2


RUNNING = """
import pickle, sys, warnings
from allback import _reading
{}
if sys.argv[1:]: open("task", "wb").write(pickle.dumps({{T("x")}}))
else:
    with warnings.catch_warnings(record=True) as log:
        terms = _reading.loads(open("task", "rb").read(), is_trusted=True, is_earlier=True)
    print(T("x") in terms, *(it.message for it in log))
"""


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        (STORES % ("hash((type(s), n))", "s.h"), "True"),
        (PARSES % "31 * hash(line) + 1", "False an earlier release has begun this job, and `T.h`"),
    ],
)
def test_a_job_of_an_earlier_release_mends_a_stale_hash_or_names_its_class(code, expected):
    put({"main.py": RUNNING.format(code + "\n    def __eq__(s, it): return s.n == it.n")})
    output("main.py", "write", env={**os.environ, "PYTHONHASHSEED": "1"})
    assert output("main.py", env={**os.environ, "PYTHONHASHSEED": "2"}).startswith(expected)
