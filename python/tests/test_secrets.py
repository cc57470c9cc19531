"""Every client and worker can read a job's program. So a secret that the job does not name stays behind."""

# ruff: noqa: F811

import json

import pytest
from test_contract import ask
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

# The task says whether its program's plan has the password, which it gets backwards.
LOOK = """
@allback.task
def look(cx, backwards):
    plan = os.getcwd().partition("/files/")[0] + "/files/.allback-plan"
    return backwards[::-1].encode() in open(plan, "rb").read()
"""
LOOK_UP = LOOK.replace("    plan =", "    globals()['deep']().upper()\n    plan =")
SCRIPTS = {
    "a function that no task leads to": f"""{LOOK}
def upload(): return PASSWORD
if __name__ == "__main__":
    PASSWORD = input()
""",
    "the same in a job that looks a function up": f"""{LOOK_UP}
def deep(): return MODE
def upload(): return PASSWORD
if __name__ == "__main__":
    MODE, PASSWORD = "fast", input()
""",
    "the cell that defines the task": f"""
import linecache
text = f"PASSWORD = {{input()!r}}" + {LOOK!r}
linecache.cache["<cell>"] = 0, None, text.splitlines(True), "<cell>"
exec(compile(text, "<cell>", "exec"))
""",
    "the environment and a package": f"""{LOOK.replace("os.getcwd()", "__file__")}
import smtplib
if __name__ == "__main__":
    os.environ["TOKEN"] = smtplib.TOKEN = input()
""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_password_does_not_travel(bare, name):
    run = 'if __name__ == "__main__": print(*allback.Client().run(look, "emases").results)'
    put({"main.py": (text := f"import os, allback\n{SCRIPTS[name]}{run}")})
    words = ["-c", text] if "cell" in name else ["main.py"]
    assert output(*words, env=join_env(bare), input="sesame") == "False"


LOOKUPS = [
    "globals()[strategy]",
    "TABLE[strategy]",
    "getattr(importlib.import_module(__name__), strategy)",
    "getattr(inspect.getmodule(other), strategy)",
    "other.__globals__[strategy]",
    "helper.find(strategy)",
]


@pytest.mark.parametrize("words", [["main.py"], ["-m", "prover.main"]], ids=["file", "module"])
@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_function_that_a_task_looks_up_has_the_main_blocks_variables(bare, lookup, words):
    script = f"""
        import allback, importlib, inspect{", helper" * ("helper" in lookup)}
        TABLE = globals()
        def other(): pass
        def deep(): return DEPTH
        @allback.task
        def solve(cx, strategy): return {lookup}()
        if __name__ == "__main__":
            DEPTH = "9"
            print(*allback.Client().run(solve, "deep").results)
    """
    helper = "import sys\ndef find(name): return getattr(sys.modules['__main__'], name)"
    put({"main.py": script, "prover/main.py": script, "helper.py": helper})
    assert output(*words, env=join_env(bare)) == "9"


@pytest.mark.parametrize("name", ["server.pem", "account.json"])
def test_a_private_key_inside_a_text_stays_behind(bare, name):
    key = "-----BEGIN PRIVATE KEY-----\nMIIEvQIBADAN\n-----END PRIVATE KEY-----\n"
    put({"server.pem": f"Bag Attributes\n{key}", "account.json": json.dumps({"key": key})})
    assert f"{name} has not travelled" in ask(bare, f"open({name!r}).read()")
