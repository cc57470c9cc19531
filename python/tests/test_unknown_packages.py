"""A package that a client and its job both use is known or declared, and so is a changed environment."""

# ruff: noqa: F811

import re

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env
from test_scripts import run

SCRIPT = """
import allback, sys
{top}
@allback.task
def look(cx): return [{answer}]
def check():
    try: print(allback.Client().run(look).results == [sys.modules[__name__].__dict__["look"](None)])
    except allback.AllbackError as error: print(error)
if __name__ == "__main__":
    {main}
"""
Z3 = """import z3
fac, n = z3.RecFunction("fac", z3.IntSort(), z3.IntSort()), z3.Int("n")
def define(): z3.RecAddDefinition(fac, n, z3.If(n <= 0, 1, n * fac(n - 1)))
"""
FAC = "str(z3.Solver().check(fac(3) != 6))"
FRACTION, HALF = "from fractions import Fraction", "str(Fraction(1, 2))"
PATCH = "import math, fractions; from unittest import mock"
# The script's top, its main block, what the task asks, and the package that is refused.
CHANGES = [
    (Z3, "define(); check()", FAC, "z3"),
    (Z3 + "STEPS = {'a': define}", "STEPS['a'](); check()", FAC, "z3"),
    (Z3 + "STEPS = []\nSTEPS.append(define)", "[it() for it in STEPS]; check()", FAC, "z3"),
    (Z3 + "class A:\n def __init__(self): define()", "A(); check()", FAC, "z3"),
    (Z3 + "class A:\n def go(self): define()\na = A()", "a.go(); check()", FAC, "z3"),
    (Z3 + "def main():\n define()\n check()", "main()", FAC, "z3"),
    (Z3 + "def main(is_last):\n is_last and check()\n is_last or define()", "main(0); main(1)", FAC, "z3"),
    (Z3, "for it in 0, 1:\n        it and check()\n        it or define()", FAC, "z3"),
    (Z3, "globals()['def' + 'ine'](); check()", FAC, "z3"),
    (Z3, "exec('define()'); check()", FAC, "z3"),
    (Z3, "globals()['def' + 'ine'](); check()", f"0 and define(), {FAC}", "z3"),
    (Z3, "getattr(sys.modules['__main__'], 'def' + 'ine')(); check()", f"0 and define(), {FAC}", "z3"),
    (FRACTION, "exec('Fraction.__str__ = repr'); check()", HALF, "fractions"),
    (Z3 + "ALL = []\n@ALL.append\ndef step(): define()", "ALL[0](); check()", FAC, "z3"),
    (Z3 + "import threading\nclass T(threading.Thread):\n def run(self): define()",
     "t = T(); t.start(); t.join(); check()", FAC, "z3"),
    (Z3 + "def main(is_last):\n is_last and check()\n is_last or define()", "[*map(main, (0, 1))]", FAC, "z3"),
    (Z3 + "@allback.task\ndef t(cx): define()\ndef here(f): f(None)", "here(t); check()", FAC, "z3"),
    (Z3 + "def make():\n def inner(): define()\n return inner\nG = make()", "G(); check()", FAC, "z3"),
    (Z3 + "ALL = []\ndef add(f): ALL.append(f)\nadd(define)", "ALL[0](); check()", FAC, "z3"),
    (Z3 + "class A: pass\nclass B(A):\n def __init__(self): define()",
     "[it() for it in A.__subclasses__()]; check()", FAC, "z3"),
    ("import calendar\ndef f():\n import calendar as c\n c.setfirstweekday(6)\ndef g():\n import copy as c",
     "f(); check()", "calendar.firstweekday()", "calendar"),
    ("import calendar", "getattr(calendar, 'setfirstweekday')(6); check()", "calendar.firstweekday()", "calendar"),
    ("import warnings, numpy", "warnings.simplefilter('error', numpy.exceptions.ComplexWarning); check()",
     "str(numpy.array([1j]).astype(float))", "warnings"),
    ("import os, subprocess", "os.putenv('DEPTH', '9'); check()", "subprocess.getoutput('echo $DEPTH')", "os"),
    ("import multiprocessing as m", "m.set_start_method('spawn'); check()", "m.get_start_method()", "multiprocessing"),
    ("from sympy.physics.units import Quantity, convert_to, meter\nq = Quantity('q')",
     "q.set_global_relative_scale_factor(5, meter); check()", "str(convert_to(q, meter))", "sympy"),
    ("import mimetypes", "mimetypes.init(['types']); check()", "mimetypes.guess_type('a.ab')", "mimetypes"),
    ("import calendar", "calendar.setfirstweekday(6); check()", "calendar.firstweekday()", "calendar"),
    ("import keyword", "keyword.kwlist.append('qed'); check()", "len(keyword.kwlist)", "keyword"),
    ("import errno", "errno.errorcode[len('a')] = 'x'; check()", "errno.errorcode[1]", "errno"),
    (FRACTION, "Fraction.__str__ = lambda it: '/'; check()", HALF, "fractions"),
    (FRACTION, "setattr(Fraction, '__s' + 'tr__', repr); check()", HALF, "fractions"),
    (FRACTION + "\ndef f():\n c = Fraction\n c.__str__ = repr", "f(); check()", HALF, "fractions"),
    (FRACTION + "\ndef f(c): c.__str__ = lambda it: ''", "f(Fraction); check()", HALF, "fractions"),
    ("from string import Template as E\ndef f(c): c.delimiter = ';'", "f(E); check()", "E.delimiter", "string"),
    (FRACTION, "del Fraction.__str__; check()", HALF, "fractions"),
    ("import math\ndef f(it): it.pi = 3", "f(math); check()", "math.pi", "math"),
    (PATCH, "with mock.patch('math.pi', 3): check()", "math.pi", "math"),
    (PATCH, "with mock.patch('math.sqrt', abs): check()", "math.sqrt(4)", "math"),
    (PATCH, "with mock.patch.object(fractions.Fraction, '__str__', repr): check()",
     "str(fractions.Fraction(1, 2))", "fractions"),
    ("import copyreg, copy", "copyreg.pickle(complex, lambda it: (int, ())); check()", "copy.copy(1j)", "copy', 'copyreg"),
    ("import os, time, datetime", "os.environ['TZ'] = 'X-9'; time.tzset(); check()",
     "datetime.datetime.fromtimestamp(0).hour", "time"),
    ("import sympy; from sympy.core.parameters import distribute as d", "with d(False): check()",
     "str(2 * sympy.sympify('x + 1'))", "sympy"),
    ("import numpy", "numpy.set_printoptions(formatter={'int': hex}); check()", "str(numpy.arange(2))", "numpy"),
    ("import numbers, decimal", "numbers.Real.register(decimal.Decimal); check()",
     "isinstance(decimal.Decimal(1), numbers.Real)", "numbers"),
    ("import threading", "threading.stack_size(1 << 22); check()", "threading.stack_size()", "threading"),
    ("import json", "json._default_encoder.__init__(sort_keys=True); check()", "json.dumps(dict(b=1, a=2))", "json"),
    ("import textwrap", "textwrap.TextWrapper.__init__.__kwdefaults__.update(tabsize=2); check()",
     "textwrap.fill('\\ta')", "textwrap"),
    ("import codecs", "codecs.register_error('strict', codecs.ignore_errors); check()", "1", "codecs"),
    (PATCH + "; import os", "with mock.patch('os.system', len): check()", "os.system('true')", "os"),
    ("import statistics, math", "vars(statistics)['sq' + 'rt'] = abs; check()",
     "statistics.NormalDist().pdf(0)", "statistics"),
    ("import sympy", "sympy.Symbol.is_commutative = property(bool); check()", "str(sympy.S('x'))", "sympy"),
]  # fmt: skip
SOUND = [
    ("import importlib", "importlib.invalidate_caches(); check()", "importlib.__name__"),
    (Z3 + "define()", "check()", FAC),
    (Z3 + "define()", "check()\n    z3.Int('later')", FAC),
    (Z3 + "define()\ndef main():\n check()\n z3.Int('later')", "main()", FAC),
    (Z3, "define(); check()", "1"),
    (Z3 + "import logging", "getattr(logging, 'info'.upper()); check()", "define(), " + FAC),
    ("import string\nclass I:\n def run_cell_magic(self, *words): exec(words[2], globals())",
     "I().run_cell_magic('time', '', 'string.digits = \"01\"'); check()", "string.digits"),
    (Z3 + "def add(f): pass\nadd(define)", "check()", "define(), " + FAC),
    ("import warnings, numpy", "warnings.simplefilter('ignore', numpy.exceptions.ComplexWarning); check()",
     "numpy.arange(2).size"),
    (Z3 + "define()\ndef main():\n n = 3\n range(n), check()", "main()", FAC),
    (Z3 + "define()\n__stays_behind__ = ['z3']", "z3.Int('m'); z3.set_param('rlimit', 9999); check()",
     FAC + ", z3.get_param('rlimit')"),
    ("import mimetypes\ndef unused(): mimetypes.add_type('a/b', '.ab')",
     "mimetypes.guess_type('a.txt'); check()", "mimetypes.guess_type('a.txt')"),
    (PATCH, "with mock.patch('math.sqrt', abs): pass\n    check()", "math.sqrt(4)"),
    ("import functools\n@functools.singledispatch\ndef show(it): return 1\nrule = show.register",
     "rule(int, lambda it: 2); check()", "show(0)"),
    ("import sympy; from sympy.abc import x", "sympy.integrate(sympy.sin(x) ** 2), sympy.prime(99); check()",
     "str(sympy.diff(x**2))"),
    ("import numbers, numpy", "import fractions, numpy.ma; check()", "isinstance(numpy.int8(1), numbers.Real)"),
    ("import string", "string.digits = '01'; check()", "string.digits"),
    ("import numbers, decimal\nnumbers.Real.register(decimal.Decimal)", "check()",
     "isinstance(decimal.Decimal(1), numbers.Real)"),
    ("from mpmath import mp\nown = mp.clone()", "own.dps = 40; check()", "mp.dps"),
]  # fmt: skip


def said(cluster, top, main, answer):
    put({"main.py": SCRIPT.format(top=top, main=main, answer=answer), "types": "a/b ab"})
    return output("main.py", env=join_env(cluster))


@pytest.mark.parametrize("case", CHANGES, ids=lambda it: f"{it[0][-20:]} {it[1]}")
def test_a_package_that_may_have_been_changed_is_refused(bare, case):
    error = said(bare, *case[:3])
    assert f"`__stays_behind__ = ['{case[3]}']`" in error and "allback.Program" in error, error


@pytest.mark.parametrize("case", SOUND, ids=lambda it: f"{it[0][-20:]} {it[1]}")
def test_a_sound_script_runs(bare, case):
    assert said(bare, *case) == "True"


def test_a_task_that_uses_a_changed_clone_names_it(bare):
    error = said(bare, *SOUND[-1][:2], "own.dps")
    assert "`main.own` cannot be copied" in error


TASK = f"import allback\n{Z3}@allback.task\ndef look(cx): return {FAC}\n"
CLIENTS = {
    "an earlier cell": """
import linecache
for n, text in enumerate(["from rules import *", "define()", "allback.Client().run(look)"]):
    linecache.cache[f"<cell {n}>"] = 0, None, [text], f"<cell {n}>"
    exec(compile(text, f"<cell {n}>", "exec"))
""",
    "a driver": "import allback, rules\nrules.define()\nallback.Client().run(rules.look)",
    "an earlier test": """
import allback, rules, unittest
class Test(unittest.TestCase):
    def test_a(self): rules.define()
    def test_b(self): allback.Client().run(rules.look)
unittest.main(exit=False)
""",
}


@pytest.mark.parametrize("words", [["main.py"], ["-"]], ids=["file", "no text"])
@pytest.mark.parametrize("name", CLIENTS)
def test_any_client_is_refused(bare, name, words):
    text = f"import sys; sys.stderr = sys.stdout\n{CLIENTS[name]}"
    put({"rules.py": TASK, "main.py": text})
    ran = run(*words, env=join_env(bare), input=text, timeout=120)
    assert "`__stays_behind__ = ['z3']`" in ran.stdout


@pytest.mark.parametrize(
    "case", [it for it in CHANGES if re.search(r"lambda it: '/'|init\(|putenv|stack_size", it[1])]
)
def test_a_script_from_a_pipe_is_refused(bare, case):
    put({"types": "a/b ab"})
    text = SCRIPT.format(top=case[0], main=case[1], answer=case[2])
    assert f"= ['{case[3]}']`" in output("-", env=join_env(bare), input=text)


def test_an_assignment_without_a_text_is_refused(bare):
    text = SCRIPT.format(
        top="import string", main="string.digits = '01'; check()", answer="string.digits"
    )
    assert "string, in `string.digits`" in output("-", env=join_env(bare), input=text)


@pytest.mark.parametrize(
    ("top", "main", "wanted"),
    [
        ("import string, binary", "binary.install()", "string, in `string.digits`"),
        ("import string", "import at_once", "string, in `string.digits`"),
        ("import string, at_once", "pass", "True"),
    ],
)
def test_a_patch_by_another_package_is_refused_unless_an_import_repeats_it(
    bare, tmp_path, top, main, wanted
):
    top = f"sys.path.append('{tmp_path}/site-packages')\n{top}"
    put(
        {
            "site-packages/binary.py": "import string\ndef install(): string.digits = '01'",
            "site-packages/at_once.py": "import binary; binary.install()",
            "main.py": SCRIPT.format(top=top, main=f"{main}; check()", answer="string.digits"),
        }
    )
    assert wanted in output("main.py", env=join_env(bare))


@pytest.mark.parametrize(
    ("main", "answer", "wanted"),
    [
        ("inner.fix()", "random.random()", "`random.seed` cannot travel"),
        ("outer.prepare()", "random.random()", "`random.seed` cannot travel"),
        ("inner.fix()", "random.seed(2) or random.random()", "True"),
        ("pass", "random.random() < 1", "True"),
        ("outer.put()", "subprocess.getoutput('echo $DEPTH')", "os, in `os.putenv()`"),
    ],
)
def test_a_seed_or_a_putenv_inside_another_package_counts(bare, tmp_path, main, answer, wanted):
    top = f"sys.path.append('{tmp_path}/site-packages')\nimport inner, outer, random, subprocess"
    put(
        {
            "site-packages/inner.py": "import random\ndef fix(): random.seed(1)",
            "site-packages/outer.py": "import inner, os\ndef prepare(): inner.fix()\n"
            "def put(): os.putenv('DEPTH', '9')",
            "main.py": SCRIPT.format(top=top, main=f"{main}; check()", answer=answer),
        }
    )
    assert wanted in output("main.py", env=join_env(bare))


def test_an_unknown_packages_loop_does_not_pass_over_what_stayed_behind(bare, tmp_path):
    top = f"sys.path.append('{tmp_path}/site-packages')\nimport kinds, sqlite3"
    main = "ALL = {'db': sqlite3.connect(':memory:')}; check()"
    put(
        {
            "site-packages/kinds.py": "def of(all, cls): return [type(it) is cls for it in all.values()]",
            "main.py": SCRIPT.format(
                top=top, main=main, answer="kinds.of(ALL, sqlite3.Connection)"
            ),
        }
    )
    assert "a loop would meet" in output("main.py", env=join_env(bare))


def test_each_submit_sees_the_package_as_it_is_then(bare):
    main = "check(); keyword.kwlist.append('qed'); check(); keyword.kwlist.pop(); check()"
    first, second, third = said(bare, "import keyword", main, "len(keyword.kwlist)").splitlines()
    assert first == third == "True" and "`keyword.kwlist`" in second


def test_a_package_that_wraps_another_counts_as_that(bare, tmp_path):
    site = {"site-packages/core.py": "RULES = []", "rules.py": "import core, wrap"}
    put(
        site
        | {
            "site-packages/wrap.py": "import core\ndef learn(): core.RULES.append(1)\ndef n(): return len(core.RULES)"
        }
    )
    env = {**join_env(bare), "PYTHONPATH": str(tmp_path / "site-packages")}
    for main, answer in ("wrap.learn()", "len(core.RULES)"), ("core.RULES.append(1)", "wrap.n()"):
        put(
            {
                "main.py": SCRIPT.format(
                    top="import core, wrap", main=f"{main}; check()", answer=answer
                )
            }
        )
        assert "may have changed" in output("main.py", env=env)


LOAD = "os.environ.update(['DEPTH=9'.split('=')]); check()"
CHILD = "subprocess.getoutput('printenv DEP''TH')"


def test_a_job_that_may_read_a_changed_variable_fails_until_that_is_declared(bare):
    top = "import os, subprocess"
    error = said(bare, top, LOAD, CHILD)
    assert "os.environ['DEPTH']" in error and "allback.Program" in error
    [line] = re.findall("`(__stays_behind__.*)`", error)
    assert said(bare, f"{top}\n{line}", LOAD, CHILD) == "False"
    assert said(bare, "import os, math", LOAD, "math.pi") == "True"
