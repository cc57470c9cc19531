"""A job has what its script has set in its modules, and a notebook's has what that has added to them."""

# ruff: noqa: F811

import pytest
from test_notebook_values import END
from test_right_code import bare, client, output, put  # noqa: F401
from test_same_when_shipped import join_env
from test_scripts import run

import allback

WORK = """
import allback, config, pathlib
from config import RULES
@allback.task
def solve(cx): return [config.DEPTH, RULES]
@allback.task
def read(cx): return pathlib.Path(__file__).with_name("data.txt").read_text()
"""
FILES = {"work.py": WORK, "config.py": "DEPTH = 1\nRULES = []", "data.txt": "data"}
OWN_TASK = "@allback.task\ndef own(cx): pass"
MAIN = """
{before}
import allback, config, work
{top}
if __name__ == "__main__":
    {main}
    with allback.LocalCluster(1) as cluster:
        shipping = allback.Client(cluster.join, credentials=cluster.dir / "credentials")
        print({said})
"""
BOTH = "*cluster.run(work.solve).results, *shipping.run(work.solve).results"
SET = "config.DEPTH = 9; config.RULES.append(2)"


@pytest.mark.parametrize(
    "before, top, main",
    [
        ("", SET, "pass"),
        ("", "", SET),
        ("", OWN_TASK, SET),
        ("", f"{SET}\n{OWN_TASK}", "pass"),
        ("import config; config.DEPTH = 9", "config.RULES.append(2)", "pass"),
    ],
)
def test_what_a_script_sets_in_a_module_reaches_its_job(before, top, main):
    put({**FILES, "main.py": MAIN.format(before=before, top=top, main=main, said=BOTH)})
    assert output("main.py") == "[9, [2]] [9, [2]]"


@pytest.mark.parametrize(
    "top, main",
    [
        ("", "config.DEPTH = 1"),
        (f"{SET}\n{OWN_TASK}", "pass"),
        ("", "config.DEPTH = 9; config.__stays_behind__ = ['DEPTH']"),
    ],
)
def test_a_job_has_the_data_beside_its_modules(top, main):
    said = "*cluster.run(work.read).results"
    put({**FILES, "main.py": MAIN.format(before="", top=top, main=main, said=said)})
    assert output("main.py") == "data"


def test_a_scripts_setting_that_cannot_be_shipped_is_not_dropped_in_silence():
    start = "import allback, config, work\n"
    submit = "if __name__ == '__main__': %s; allback.Client(ship=False).run(work.solve)"
    put({**FILES, "late.py": start + submit % SET, "top.py": f"{start}{SET}\n{submit % 0}"})
    with allback.LocalCluster(1, modules=["work"]) as cluster:
        late, top = (run(it, env=join_env(cluster), timeout=120) for it in ("late.py", "top.py"))
    for ran in late, top:
        assert ran.returncode and "`config.DEPTH` differs" in ran.stderr


@pytest.mark.parametrize(
    "top",
    [
        "DEPTH = 9 if '--deep' in sys.argv else 1",
        "from options import DEPTH",
        "def parse(): return 9 if '--deep' in sys.argv else 1\nDEPTH = parse()",
    ],
)
def test_a_scripts_top_has_its_command_line_in_a_worker(top):
    options = """
        import argparse
        parser = argparse.ArgumentParser()
        parser.add_argument("--deep", action="store_true")
        DEPTH = 9 if parser.parse_known_args()[0].deep else 1
    """
    top = f"import sys\n{top}\n@allback.task\ndef own(cx): return DEPTH"
    main = MAIN.format(before="", top=top, main="pass", said=BOTH.replace("work.solve", "own"))
    put({**FILES, "options.py": options, "main.py": main})
    assert output("main.py", "--deep") == "9 9"


RULES = """
import abc, contextvars, functools, queue, sqlite3, threading
class Rule(abc.ABC): pass
class Resolution(Rule): pass
WEIGHT = 1
@functools.cache
def cost(n): return n * WEIGHT
UNIT = cost(1)
FACTS, FILE = sqlite3.connect(":memory:"), sqlite3.connect(%r)
for it in FACTS, FILE: it.execute("create table if not exists facts (name)")
FACTS.execute("insert into facts values (0)")
def add(to): to.execute("insert into facts values (1)"); to.commit()
def count(of): return of.execute("select count(*) from facts").fetchone()[0]
LOCAL = threading.local()
LOCAL.depth, LOCAL.lock = 1, None
def lock(): LOCAL.lock = LOCAL.lock or threading.Lock()
DEPTH = contextvars.ContextVar("depth", default=1)
NAMES = (f"v{i}" for i in range(9))
next(NAMES)
class Solver:
    __module__ = "z3.z3"
    def __init__(self): self.native = queue.SimpleQueue()
    def assertions(self): return [type("Ast", (), {"hash": int})] * self.native.qsize()
SOLVER = Solver()
"""
NAMES = "def names(): return [it.__name__ for it in Rule.__subclasses__()]"
UNNAMED = "fast = functools.cache(lambda n: n * WEIGHT); fast(1)"
STATIC = "class A: fast = staticmethod(functools.cache(lambda n: n * WEIGHT))\nA.fast(1)"
MINE = "class Mine(rules.Rule): pass"


@pytest.mark.parametrize(
    "more, cell, answer",
    [
        ("", "rules.Rule.register(tuple)", "isinstance((), rules.Rule)"),
        ("", "@rules.Rule.register\nclass Mine: pass", "isinstance(Mine(), rules.Rule)"),
        ("", MINE, "[it.__name__ for it in rules.Rule.__subclasses__()]"),
        (NAMES, MINE, "rules.names()"),
        ("", f"{MINE}\nMine.lock = rules.threading.Lock()", "rules.UNIT"),
        ("", "rules.WEIGHT = 5; rules.cost.cache_clear()", "rules.cost(1)"),
        ("", "rules.WEIGHT = 5; rules.cost.cache_clear(); rules.cost(1)", "rules.cost(1)"),
        ("", "rules.WEIGHT = 5", "rules.cost(1)"),
        (UNNAMED, "rules.WEIGHT = 5; rules.fast.cache_clear()", "rules.fast(1)"),
        (STATIC, "rules.WEIGHT = 5; rules.A.fast.cache_clear()", "rules.A.fast(1)"),
        (
            "",
            "rules.DEPTH.reset(rules.DEPTH.set(9))",
            "rules.DEPTH.get()",
        ),
        ("", "rules.LOCAL.depth = 9", "rules.LOCAL.depth"),
        ("", "rules.DEPTH.set(9)", "rules.DEPTH.get()"),
        ("", "rules.add(rules.FILE); rules.__stays_behind__ = 'FILE'", "rules.count(rules.FILE)"),
        ("", "rules.count(rules.FACTS); rules.FACTS.close(); rules.lock()", "rules.LOCAL.depth"),
    ],
)
def test_a_notebooks_job_has_its_subclasses_and_caches(bare, tmp_path, more, cell, answer):
    put({"rules.py": RULES % str(tmp_path / "facts.db") + more})
    assert client(bare, f"import rules\n{cell}\ndef answer(): return {answer}{END}") == "True"


@pytest.mark.parametrize(
    "use, name",
    [
        ("rules.add(rules.FACTS)", "FACTS"),
        ("next(rules.NAMES)", "NAMES"),
        ("rules.SOLVER.native.put(2)", "SOLVER"),
    ],
)
def test_a_task_that_uses_what_cannot_be_pickled_names_it(bare, tmp_path, use, name):
    put({"rules.py": RULES % str(tmp_path / "facts.db")})
    code = f"import rules\n{use}\ndef answer(): return {use}{END}"
    assert f"`rules.{name}` has a " in client(bare, code)


def test_a_job_has_the_data_of_its_folder_and_its_package():
    work = """
        import allback, config, importlib.resources, pathlib
        @allback.task
        def solve(cx):
            beside = pathlib.Path(__file__).parent, importlib.resources.files("pack")
            return config.DEPTH, [len([*it.glob("*.txt")]) for it in beside], open("data.txt").read()
    """
    said = "*cluster.run(work.solve).results"
    main = MAIN.format(before="", top="", main=SET, said=said)
    main = main.replace("config, work", "config, pack.work as work")
    put({**FILES, "pack/__init__.py": "", "pack/work.py": work, "pack/a.txt": "", "main.py": main})
    assert output("main.py") == "(9, [1, 1], 'data')"


def test_a_job_with_a_setting_keeps_its_data_after_an_edit_that_its_script_has_not_loaded():
    said = "os.system('echo N = 1 >>work.py'), *cluster.run(work.read).results"
    put({**FILES, "main.py": MAIN.format(before="import os", top="", main=SET, said=said)})
    assert output("main.py") == "0 data"


STARTS_A_PYTHON = """
import allback, config, os, pathlib, rules, subprocess, sys
@allback.task
def solve(cx):
    {edit}
    return config.DEPTH, int(subprocess.check_output([sys.executable, "-B", {words}]))
"""
WORDS = "rules.__file__", "'-c', 'import rules; print(rules.N)'"


def run_with_a_setting(edit, words):
    rules = "N = 1\nif __name__ == '__main__': print(N)\n"
    main = MAIN.format(before="", top="", main=SET, said="*cluster.run(work.solve).results")
    work = STARTS_A_PYTHON.format(edit=edit, words=words)
    put({**FILES, "rules.py": rules, "work.py": work, "main.py": main})
    return run("main.py", timeout=60)


@pytest.mark.parametrize("words", WORDS)
def test_a_tasks_interpreter_reads_no_edit_of_the_original(tmp_path, words):
    ran = run_with_a_setting(f"os.system('sed -i s/=.1$/=1000/ {tmp_path}/rules.py')", words)
    assert ran.stdout == "(9, 1)\n", ran.stdout + ran.stderr


@pytest.mark.parametrize(
    "edit, words, name",
    [
        *(("sed -i s/=.1$/=1000/ rules.py", it, "sed") for it in WORDS),
        ("echo >>rules.py", WORDS[0], "rules.py"),
        ("echo N = 2 >>config.py", WORDS[0], "config.py"),
    ],
)
def test_a_job_gives_no_answer_once_a_child_has_edited_its_copy(tmp_path, edit, words, name):
    ran = run_with_a_setting(f"os.system({edit!r})", words)
    assert ran.stdout == ""
    assert f"JobFailed: task `solve` at depth 0: {tmp_path}/{name}" in ran.stderr
    assert "was written or deleted while the task ran" in ran.stderr


LAZY = """
IS_READY, TABLE = False, None
def load():
    global IS_READY, TABLE
    if not IS_READY: IS_READY, TABLE = True, iter([7])
"""
PREPARE = """
def prepare():
    if not config.IS_READY: config.IS_READY, config.TABLE = True, iter([7])
"""


@pytest.mark.parametrize(
    "top, load, main",
    [
        (PREPARE, "prepare()", "prepare()"),
        ("", "config.load()", "config.IS_READY = 0; config.load()"),
    ],
)
def test_a_flag_does_not_travel_without_what_it_says_has_been_made(top, load, main):
    top += f"@allback.task\ndef own(cx): {load}; return type(config.TABLE).__name__"
    main = MAIN.format(before="", top=top, main=main, said=BOTH.replace("work.solve", "own"))
    put({**FILES, "config.py": FILES["config.py"] + LAZY, "main.py": main})
    assert output("main.py") == "list_iterator list_iterator"


def test_a_job_is_not_refused_for_a_setting_that_stays_behind():
    main = """
        import allback, config, work
        if __name__ == "__main__":
            config.OUT = "there"
            print(*allback.Client(ship=False).run(work.solve).results)
    """
    put(
        {
            **FILES,
            "config.py": FILES["config.py"] + "\nOUT = 'here'\n__stays_behind__ = 'OUT'",
            "main.py": main,
        }
    )
    with allback.LocalCluster(1, modules=["work"]) as cluster:
        assert output("main.py", env=join_env(cluster)) == "[1, []]"


@pytest.mark.parametrize("how", [["main.py"], ["-m", "main"]])
@pytest.mark.parametrize("more", [1, 2000])
def test_a_worker_has_the_whole_command_line_as_it_was_given(how, more):
    top = "import sys\nDEPTH = sys.argv.pop(1)\n@allback.task\ndef own(cx): return DEPTH"
    main = MAIN.format(before="", top=top, main="pass", said=BOTH.replace("work.solve", "own"))
    put({**FILES, "main.py": main})
    assert output(*how, "9", *["4" * 100] * more) == "9 9"


def test_a_module_has_the_command_line_that_its_script_has_made():
    config = "import sys\nDEPTH, RULES = sys.argv[1], []"
    main = MAIN.format(before="import sys; sys.argv[1:] = ['9']", top="", main="pass", said=BOTH)
    put({**FILES, "config.py": config, "main.py": main})
    assert output("main.py", "4") == "['9', []] ['9', []]"


@pytest.mark.parametrize("guard", ["'__main__' == __name__", "__name__ == '__main__' and work"])
def test_a_main_block_may_have_another_guard(guard):
    main = MAIN.format(before="", top=OWN_TASK, main=SET, said=BOTH)
    put({**FILES, "main.py": main.replace('__name__ == "__main__"', guard)})
    assert output("main.py") == "[9, [2]] [9, [2]]"


@pytest.mark.parametrize(
    "top, main",
    [
        ("", "config.configure(9)"),
        ("from config import configure\nconfigure(9)", "pass"),
        (f"config.configure(5)\n{OWN_TASK}", "config.configure(9)"),
        (f"config.configure(9)\n{OWN_TASK}", "pass"),
    ],
)
def test_what_a_script_gives_to_a_plain_setter_reaches_its_job(top, main):
    setter = "\ndef configure(depth):\n    global DEPTH\n    DEPTH = depth"
    main = MAIN.format(before="", top=top, main=main, said=BOTH)
    put({**FILES, "config.py": FILES["config.py"] + setter, "main.py": main})
    assert output("main.py") == "[9, []] [9, []]"


def test_a_namesake_of_a_module_in_the_workers_folder_is_not_taken_for_an_edit():
    main = MAIN.format(before="", top="", main=SET, said="*cluster.run(work.solve).results")
    work = STARTS_A_PYTHON.format(edit="", words="'rules.py'")
    files = {**FILES, "rules.py": "N = 1\n", "work.py": work, "main.py": main}
    put({f"src/{name}": text for name, text in files.items()} | {"rules.py": "print(7)\n"})
    assert output("src/main.py") == "(9, 7)"
