"""What a call has set inside a package reaches the task, or else the job fails and names the call."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

SCRIPT = """
import {imports}, allback
def caught(use):
    try: return use()
    except Warning: return "raised"
@allback.task
def look(cx): return {answer}
if __name__ == "__main__":
    {call}
    try: print(allback.Client().run(look).results == [look(None)])
    except allback.AllbackError as error: print(error)
"""
# What is imported, what the main block then does, what the task asks, and the error if there must be one.
CASES = [
    ("decimal", "decimal.setcontext(decimal.Context(50))", "decimal.Decimal(1) / 3"),
    ("sys", "sys.setrecursionlimit(9999)", "sys.getrecursionlimit()"),
    ("sys", "sys.set_int_max_str_digits(0)", "len(str(10**5000))"),
    ("csv", "csv.field_size_limit(9)", "csv.field_size_limit()"),
    ("socket", "socket.setdefaulttimeout(90)", "socket.getdefaulttimeout()"),
    ("locale", "locale.setlocale(locale.LC_ALL, 'C.UTF-8')", "locale.getlocale(locale.LC_TIME)"),
    ("warnings", "warnings.simplefilter('error')", "[caught(lambda: warnings.warn(''))]"),
    ("mimetypes", "mimetypes.add_type('a/b', '.ab')", "mimetypes.guess_type('x.ab')", "._db`"),
    ("keyword", "keyword.kwlist.append('qed')", "len(keyword.kwlist)", "`keyword.kwlist`"),
    ("random", "random.seed(1)", "random.random()", "`random.seed`"),
    ("numpy", "numpy.random.seed(1)", "numpy.random.rand()", "`numpy.random.seed`"),
    ("random", "random.seed(1)", "random.random(), 'seed'", "`random.seed`"),
    ("random, numpy", "numpy.random.seed(1)", "random.seed(2), numpy.random.rand()", "`numpy."),
    ("random", "random.seed(1)", "random.seed(random.random())", "`random.seed`"),
    (
        "random as r",
        "r.seed(1)",
        "(s := r.getstate()), r.seed(2), r.setstate(s), r.random()",
        "seed`",
    ),
    ("random", "random.seed(1); N = random.randrange(9)", "random.choice([N])", "`random.seed`"),
    # Any seed counts that may have been called.
    ("random", "random.seed(None)", "random.choice([1])", "`random.seed`"),
    ("random, sys", "if sys.argv[1:]: random.seed(1)", "random.choice([1])", "`random.seed`"),
    ("numpy", "numpy.random.seed(None)", "numpy.random.rand()", "`numpy.random.seed`"),
    ("numpy.random as r", "r.set_bit_generator(r.MT19937(1))", "r.rand()", "`numpy.random.seed`"),
    ("sympy.core.random as r", "r.seed(1)", "r.random()", "`sympy.core.random.seed`"),
    # These are sound.
    ("numpy", "numpy.random.seed(1)", "numpy.random.seed(2), numpy.random.rand()"),
    ("random; from random import seed; import os", "seed(1)", "seed(2), random.random()"),
    ("random", "random.seed(1)", "random.setstate(random.Random(2).getstate()), random.random()"),
    ("random", "random.seed(1)", "random.seed(2), random.random()"),
    ("random", "random.seed(1)", "random.Random(2).random()"),
    ("random", "random.seed(1); __stays_behind__ = ['random']", "random.choice([1])"),
    (
        "numpy",
        "numpy.random.seed(1); __stays_behind__ = ['numpy.random']",
        "numpy.random.choice([1])",
    ),
    ("mimetypes", "mimetypes.add_type('a/b', '.ab')", "1"),
    (
        "mimetypes, sys",
        "if sys.argv[1:]: mimetypes.add_type('a/b', '.ab')",
        "mimetypes.guess_type('x.ab')",
    ),
    ("logging", "logging.disable(); logging.root.setLevel(1)", "[logging.info('')]"),
]


@pytest.mark.parametrize("case", CASES, ids=lambda it: " ".join(it[1:3]))
def test_a_task_agrees_with_its_script_or_names_the_call(bare, case):
    imports, call, answer, wanted = (*case, "True")[:4]
    put({"main.py": SCRIPT.format(imports=imports, call=call, answer=answer)})
    assert wanted in output("main.py", env=join_env(bare))


def test_a_main_block_may_have_a_longer_condition(bare):
    script = SCRIPT.format(imports="random", call="random.seed(1)", answer="random.random()")
    put({"main.py": script.replace('"__main__"', '"__main__" and look')})
    assert "`random.seed`" in output("main.py", env=join_env(bare))


def test_a_job_with_other_settings_of_numpy_is_no_repeat(bare):
    script = """
        import sys, numpy, allback
        @allback.task
        def third(cx): return str(numpy.array([1 / 3]))
        if __name__ == "__main__":
            numpy.set_printoptions(precision=int(sys.argv[1]))
            try: print(*allback.Client().submit("third", third).results())
            except allback.Refused: print("refused")
    """
    put({"main.py": script})
    said = [output("main.py", digits, env=join_env(bare)) for digits in "223"]
    assert said == ["[0.33]", "[0.33]", "refused"]
