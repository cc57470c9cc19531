"""A client's setting travels, or fails the task that depends on it, however the program spells it."""

# ruff: noqa: F811

import os

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env


@pytest.mark.parametrize(
    ("words", "first"),
    [(["-"], "import allback; __stays_behind__ = ['z3']"), (["main.py"], "")],
    ids=["no text", "z3 first"],
)
def test_the_settings_of_solvers_travel(bare, words, first):
    script = f"""{first}
import importlib, mpmath, z3
if __name__ == "__main__":
    for key, value in {{"rlimit": 1, "smt.random_seed": 7}}.items(): z3.set_param(key, value)
    z3.set_param(**dict(precision=30, timeout=9000))
    for context in mpmath.mp, mpmath.iv: context.dps = 40
import allback
@allback.task
def look(cx):
    solver = importlib.import_module("z3")
    values = map(solver.get_param, ["rlimit", "smt.random_seed", "timeout"])
    return [*values, solver.z3printer._Formatter.precision, mpmath.iv.dps]
if __name__ == "__main__": print(*allback.Client().run(look).results[0])
"""
    put({"main.py": script})
    assert output(*words, env=join_env(bare), input=script) == "1 7 9000 30 40"


ENVIRONMENT = """
import os, shutil, subprocess, allback
def setting(name): return os.environ.get(name, 3)
@allback.task
def look(cx): return [%s]
if __name__ == "__main__":
    %s
    os.environ.update(MODE="exact"), os.environ.setdefault("WIDTH", str(2 * 4))
    try: print(*allback.Client().run(look).results)
    except allback.JobFailed as failure: print(failure)
"""
DEPTH = 'os.environ.update(["DEPTH=9".split("=")])', "os.environ['DEPTH']"
PATH = (
    'os.environ.update(PATH=os.path.abspath("bin") + ":" + os.environ["PATH"])',
    "os.environ['PATH']",
)
READS = {
    "setting('DEPTH')": DEPTH,
    "setting('depth'.upper())": DEPTH,
    "os.path.expandvars('$DEPTH')": DEPTH,
    "os.system('exit $DEPTH')": DEPTH,
    "subprocess.call(['false'], env=os.environ.copy())": PATH,
    "shutil.which('false')": PATH,
    "subprocess.getoutput('env | grep -i -e ^mode= -e ^width= | sort').split()": (
        "",
        "['MODE=exact', 'WIDTH=8']",
    ),
}


@pytest.mark.parametrize("read", READS)
def test_a_changed_variable_travels_or_fails_the_job(bare, read):
    change, wanted = READS[read]
    put({"main.py": ENVIRONMENT % (read, change), "bin/false": "#!/bin/sh"})
    os.chmod("bin/false", 0o755)
    assert wanted in output("main.py", env=join_env(bare))
