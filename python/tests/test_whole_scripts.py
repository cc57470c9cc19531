"""A script's task gives what a call of it gives in the script."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

# Each has a task `look`. It prints whether the job agrees, by `compare()`.
START = """
import os, sys, allback
def compare():
    try: [got] = allback.Client().run(look).results
    except allback.AllbackError as error: got = str(error)
    print(got == look(None) or got)
"""
SCRIPTS = {
    "a thread that outlasts the main block": """
import threading
os.environ["MODE"] = "exact"
@allback.task
def look(cx): return os.environ.get("MODE", "default")
if __name__ == "__main__":
    threading.Thread(target=lambda: threading.main_thread().join() or compare()).start()
""",
    "a function that goes to another Python by cloudpickle": """
import cloudpickle, subprocess
DEPTH = 1
def search(): return DEPTH
@allback.task
def look(cx):
    code = f"import pickle, sys; sys.path[:] = {sys.path}; print(pickle.load(sys.stdin.buffer)())"
    return subprocess.check_output([sys.executable, "-c", code], input=cloudpickle.dumps(search))
if __name__ == "__main__":
    DEPTH = 9
    compare()
""",
}

TERMS = """
import sys, allback
class Term:
    def __init__(self, name): self.name, self._hash = name, hash(name)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.name == other.name
AXIOMS = {Term("refl")}
@allback.task
def goals(cx): cx.spawn(prove, Term("refl"))
@allback.task
def prove(cx, goal):
    assert sys.argv[1] != "park"
    return goal, goal in AXIOMS
if __name__ == "__main__":
    client = allback.Client()
    if sys.argv[1] == "park":
        client.submit("terms", goals, on_failure="park").wait(60, check=False)
    else:
        if sys.argv[1] == "retry": client.job("terms").retry(goals)
        [(goal, is_proved)] = client.job("terms").results()
        print(is_proved, goal in AXIOMS)
"""


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_task_agrees_with_its_script(bare, name):
    put({"main.py": START + SCRIPTS[name]})
    assert output("main.py", env=join_env(bare)) == "True"


def test_kept_hashes_suit_a_later_client_and_its_new_program(bare):
    put({"main.py": TERMS})
    env = {**join_env(bare), "PYTHONHASHSEED": "random"}
    said = [output("main.py", verb, env=env) for verb in ("park", "retry", "read")]
    assert said == ["", "True True", "True True"]
