"""A value arrives as it was, or a task that uses it fails and names the cure."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

SCRIPT = """import allback, os, sys
{0}
@allback.task
def look(cx, *given): return [{2}]
if __name__ == "__main__":
    given = ()
    {1}
    try: print(allback.Client().run(look, *given).results == [look(None, *given)])
    except allback.AllbackError as error: print(error)
"""
DATABASE = (
    "import sqlite3, types\nclass Engine: pass\ndef connect(): return sqlite3.connect(':memory:')"
)
VIEWS = "import types\nD = {'a': 0}\nP, K, V = types.MappingProxyType(D), D.keys(), D.values()"
NAMED = "class And: pass\ndef name(cls): return f'{cls.__module__}.{cls.__name__}'\n"

# A script's top, its main block, what it and a task ask, and the error if there must be one.
CASES = {
    "views of a dictionary": (VIEWS, "D['a'] = 1", "D.update(z=2), 'z' in P, [*K], [*V]"),
    "a constant proxy": ("import types\nP = types.MappingProxyType({1: 2})", "pass", "P[1]"),
    "a row of a matrix": (
        "import numpy\nM = numpy.matrix([[1, 2], [3, 4]])\nROW = M[0]",
        "M[1, 1] = 9",
        "M.fill(5), ROW.tolist(), type(ROW).__name__",
    ),
    "a masked array": (
        "import numpy",
        "M = numpy.ma.array([1, 2, 3], mask=[0, 1, 0], fill_value=7); TAIL = M[1:]",
        "M.__setitem__(2, 8), TAIL.filled().tolist(), int(M.sum())",
    ),
    "a view of a buffer": (
        "",
        "B = bytearray(2); V = memoryview(B)",
        "B.__setitem__(0, 7), V[0]",
        "`main.V` has a memoryview",
    ),
    "an array in another's memory": (
        "import array, numpy",
        "A = array.array('b', [1]); V = numpy.frombuffer(A, 'b')",
        "A.__setitem__(0, 7), V.tolist()",
        "`main.V` has a numpy.ndarray",
    ),
    "a window": (
        "import numpy",
        "A = numpy.ones(3); V = numpy.lib.stride_tricks.sliding_window_view(A, 2)",
        "A.fill(7), V.tolist()",
        "`main.V` has a numpy.ndarray",
    ),
    "an interned text": ("", "ALL = [sys.intern('p q')]", "ALL[0] is sys.intern(' '.join('pq'))"),
    "an attribute of a dispatcher": (
        "import functools\n@functools.singledispatch\ndef weigh(it): pass\nweigh.limit = 1",
        "weigh.limit = 2",
        "weigh.limit",
    ),
    "the type of a connection": (
        DATABASE,
        "DB = connect()",
        "type(DB) is sqlite3.Connection",
        "`main.DB`",
    ),
    "a start time": ("import time\nT = time.time()", "pass", "type(T) is float", "`main.T`"),
    "an attribute": (DATABASE, "E = Engine(); E.db = connect()", "callable(E.db)", "`main.E`"),
    "a class's attribute": (
        DATABASE,
        "Engine.db = connect()",
        "Engine.db is None",
        "`main.Engine.db`",
    ),
    "an entry": (DATABASE, "ALL = {'db': connect()}", "ALL.get('db') is None", "`main.ALL`"),
    "an item": (DATABASE, "ALL = [connect()]", "ALL[0] is None", "`main.ALL`"),
    "a loop over values": (
        DATABASE,
        "ALL = {'db': connect()}",
        "[type(it) is sqlite3.Connection for it in ALL.values()]",
        "`main.ALL`",
    ),
    "a loop over keys": (
        DATABASE,
        "ALL = {'db': connect()}",
        "[type(ALL[it]) is sqlite3.Connection for it in ALL]",
        "`main.ALL`",
    ),
    "a loop over attributes": (
        DATABASE,
        "E = Engine(); E.db = connect()",
        "[type(it) is sqlite3.Connection for it in vars(E).values()]",
        "`main.E`",
    ),
    "a loop over globals": (
        "",
        "AXIOM = 'p'",
        "[k for k, it in globals().items() if type(it) is str and k.isupper()]",
        "a loop would meet",
    ),
    "a loop over a view": (
        DATABASE,
        "ALL = {'db': connect()}; V = ALL.values()",
        "[type(it) is sqlite3.Connection for it in V]",
        "`main.V`",
    ),
    "a loop over a class": (
        DATABASE,
        "Engine.db = connect()",
        "[type(it) is sqlite3.Connection for it in vars(Engine).values()]",
        "`main.Engine.db`",
    ),
    "a class's dictionary": (
        DATABASE,
        "Engine.db = connect()",
        "type(Engine.__dict__['db']) is sqlite3.Connection",
        "`main.Engine.db`",
    ),
    "a class's attribute that is hidden": (
        DATABASE + "\ndef own():\n it = Engine(); it.db = 1\n return it.db",
        "Engine.db = connect()",
        "type(own()).__name__",
    ),
    "a loop over a module": (
        "import started",
        "pass",
        "[k for k, it in vars(started).items() if type(it) is float]",
        "`started.AT`",
    ),
    "a package's loop": (
        "import inspect, started",
        "pass",
        "[k for k, it in inspect.getmembers(started) if type(it) is float]",
        "`started.AT`",
    ),
    "a helper's loop over a copy": (
        DATABASE + "\ndef kinds(space): return [type(it) is str for it in space.values()]",
        "AXIOM = 'p'",
        "sum(kinds({**globals()}))",
        "a loop would meet",
    ),
    "a search for a name by identity": (
        "GOAL = ['p']\ndef names(x): return [k for k, it in globals().items() if it is x]",
        "zz = GOAL",
        "names(GOAL)",
        "a loop would meet",
    ),
    "a pattern in a loop": (
        "def is_pair(it):\n match it:\n  case [_, _]: return True",
        "zz = ['p', 'q']",
        "[k for k, it in globals().items() if is_pair(it)]",
        "a loop would meet",
    ),
    "a loop over other attributes": (
        DATABASE + "\nimport started\nE = Engine(); E.n = 1",
        "Engine.db = connect()",
        "[type(it).__name__ for it in vars(E).values()], type(globals()) is dict",
    ),
    "a loop beside it": (
        DATABASE,
        "E = Engine(); E.db, E.all = connect(), {1: 2}",
        "[type(it) for it in E.all.values()]",
    ),
    "a hash that is only compared": (
        "class T:\n def __init__(s): s.key = hash(T)\n def __eq__(s, o): return s.key == o.key",
        "given = [T()]",
        "given[0] == T()",
        "`T.key` keeps a hash",
    ),
    "a match for a guard": ("match __name__:\n case '__main__': open('ran', 'x')", "pass", "1"),
    "what is beside it": (
        DATABASE,
        "E = types.SimpleNamespace(db=connect(), n=3)",
        "E.n, [*vars(E)], [it for it in vars(E) if it not in ('db',)]",
    ),
    "what a task makes anew": (
        DATABASE + "\ndef anew():\n global DB\n DB = connect()",
        "DB = connect()",
        "anew(), type(DB).__name__",
    ),
    "a number among functions": (
        "def rule(): pass",
        "ZZ = 3",
        "[k for k, v in globals().items() if k[0] in 'rZ' and callable(v)]",
    ),
    "a path in a list": (
        "",
        "HARD = [os.path.abspath('a.cnf')]",
        "os.path.abspath('a.cnf') in HARD",
        "`main.HARD` has the text",
    ),
    "a path as a key": (
        "",
        "D = {os.path.abspath('a.cnf'): 1}",
        "D.get(os.path.abspath('a.cnf'))",
        "`main.D` has the text",
    ),
    "a path in an argument": (
        "",
        "given = [os.path.abspath('a.cnf')]",
        "os.path.abspath('a.cnf') in given",
        "arguments have the text",
    ),
    "a path that no task uses": (
        "",
        "HOW = {'file': os.path.abspath('a.cnf'), 'n': 3}",
        "HOW['n']",
    ),
    "a class's module": (NAMED + "RULES = {name(And): 1}", "pass", "RULES.get(name(And))"),
    "a table by modules": (
        NAMED + "RULES = {And.__module__: 1}",
        "pass",
        "RULES.get(And.__module__), __name__, look.__module__",
    ),
    "a search for own classes": (NAMED, "pass", "And.__module__ == __name__, repr(And)"),
    "other guards": (
        "IS_MAIN, MAIN = __name__ == '__main__', '__main__'\nif __name__.endswith(MAIN): open('ran', 'x')",
        "pass",
        "IS_MAIN",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_task_agrees_with_its_script_or_says_why(bare, case):
    top, main, answer, *error = CASES[case]
    put({"main.py": SCRIPT.format(top, main, answer), "a.cnf": ""})
    put({"started.py": "import time\nAT = time.time()"})
    said = output("main.py", env=join_env(bare))
    assert error[0] in said if error else said == "True"


def test_a_result_keeps_a_list_that_it_has_twice(bare):
    script = """
        import allback
        @allback.task
        def look(cx): return [[]] * 2 + [{}] * 2
        if __name__ == "__main__":
            [(a, b, c, d)] = allback.Client().run(look).results
            print(a is b, c is d)
    """
    put({"main.py": script})
    assert output("main.py", env=join_env(bare)) == "True True"


def test_another_script_finds_the_classes_of_a_result(bare):
    script = """
        import allback
        class Proof: pass
        @allback.task
        def prove(cx): return Proof()
        if __name__ == "__main__": allback.Client().submit("proof", prove).wait()
    """
    reader = """
        import allback, prover
        class Proof: pass
        print(*(type(it) is prover.Proof for it in allback.Client().job("proof").results()))
    """
    put({"prover.py": script, "reader.py": reader})
    assert [output(it, env=join_env(bare)) for it in ("prover.py", "reader.py")] == ["", "True"]


RETRIED = """
import allback, sys
GOAL, BUCKETS = hash("goal"), {{}}
def note(goal): BUCKETS[goal] = hash(goal) % 1000
@allback.task
def solve(cx): cx.add("solved")
@allback.task
def step(cx, turn):
    assert turn <= len(sys.argv) - 2
    for tag in hash("goal"), GOAL, {tag}: cx.spawn_once(tag % 1000, solve)
    if turn < 2: cx.spawn(step, turn + 1)
if __name__ == "__main__":
    client, name = allback.Client(), sys.argv[1]
    {main}
    if sys.argv[2:]: client.job(name).retry(step)
    else: client.submit(name, step, 0, on_failure="park")
    status = client.job(name).wait(check=False)
    print(status.counters["solved"], status.verdict or status.parked[0])
"""


@pytest.mark.parametrize(
    ("name", "main", "tag", "expected"),
    [
        ("top", "DEPTH = 10**9", "DEPTH and GOAL", "1 done"),
        ("noted", "note('goal')", "BUCKETS['goal']", "`main.BUCKETS` is made of hashes"),
        ("cut", "TAG = hash('goal') % 1000", "TAG", "`main.TAG` is made of hashes"),
        (
            "filled",
            "ALL = []\n    ALL.append(hash('goal') % 1000)",
            "ALL[0]",
            "`main.ALL` is made of hashes",
        ),
    ],
)
def test_a_new_program_has_its_jobs_hashes(bare, name, main, tag, expected):
    put({"main.py": RETRIED.format(main=main, tag=tag)})
    for turn in range(3):
        env = {**join_env(bare), "PYTHONHASHSEED": str(turn + 1)}
        said = output("main.py", name, *["again"] * turn, env=env)
    assert expected in said


@pytest.mark.parametrize(("first", "expected"), [("sound", "[1]"), ("ask", "has a sqlite3")])
def test_a_task_that_holds_what_stayed_behind_fails_no_other(bare, first, expected):
    script = f"""
        import allback, sqlite3
        @allback.task
        def ask(cx, db=sqlite3.connect(":memory:")): return db is None
        @allback.task
        def sound(cx): return 1
        if __name__ == "__main__":
            try: print(allback.Client().run({first}).results)
            except allback.AllbackError as error: print(error)
    """
    put({"main.py": script})
    assert expected in output("main.py", env=join_env(bare))
