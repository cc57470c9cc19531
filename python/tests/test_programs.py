"""`allback.Program` names a file, and nothing of the client's process travels."""

# ruff: noqa: F811

import json
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
from support import within
from test_right_code import bare, client, output, put, task  # noqa: F401
from test_same_when_shipped import join_env

import allback
from allback import _paths, _running

PROVER = """
    import os, time, allback
    DEPTH, RUNS = 1, 0

    @allback.setup
    def configure(depth=2, **_):
        global DEPTH, RUNS
        DEPTH, RUNS = depth, RUNS + 1

    @allback.task
    def solve(cx, goal, level=0, gate=None):
        while gate and not os.path.exists(gate):
            open(gate + " reached", "w").close()
            time.sleep(0.02)
        if level == DEPTH:
            return goal, DEPTH, RUNS
        for _ in range(2):
            cx.spawn(solve, goal, level + 1)

    @allback.task
    def read(cx, name):
        return open(name).read()
"""


@pytest.fixture(autouse=True)
def prover():
    put({"src/prover.py": PROVER})


def test_each_process_runs_the_set_up_once_with_the_programs_arguments(bare):
    for arguments, depth in ({"depth": 3}, 3), ({}, 2):
        program = allback.Program("src/prover.py", **arguments)
        assert bare.run(program.solve, "a").results == [("a", depth, 1)] * 2**depth
    assert "prover" not in sys.modules


def test_the_command_runs_the_set_up_too(bare):
    words = ["submit", "cli", "solve", '["a"]', "--program", "src/prover.py", "--wait"]
    subprocess.run([sys.executable, "-m", "allback", *words], env=join_env(bare), check=True)
    assert len([*bare.job("cli").results()]) == 4


def test_nothing_of_a_notebook_travels(bare):
    code = """
        import sys; sys.path.append("src")
        import prover
        prover.RUNS = 7
        print(client.run(allback.Program("src/prover.py", 0).solve, "a").results)
    """
    assert client(bare, code) == "[('a', 0, 1)]"


def test_a_script_may_be_its_own_program_and_gets_its_own_classes(bare):
    script = """
        import allback, dataclasses, z3
        @dataclasses.dataclass(frozen=True)
        class Goal: n: int
        fac, n = z3.RecFunction("fac", z3.IntSort(), z3.IntSort()), z3.Int("n")
        @allback.setup
        def define(base): z3.RecAddDefinition(fac, n, z3.If(n <= 0, base.n, n * fac(n - 1)))
        @allback.task
        def look(cx, goal):
            s = z3.Solver(); s.add(fac(3) != goal.n); return goal, str(s.check())
        if __name__ == "__main__":
            [it] = allback.Client().run(allback.Program(__file__, Goal(1)).look, Goal(6)).results
            print(it == (Goal(6), "unsat"))
    """
    put({"main.py": script})
    assert output("main.py", env=join_env(bare)) == "True"


def test_its_identity_is_that_of_its_files_and_arguments():
    code = "import allback; print(allback.Program('src/prover.py', {})._gather([])[1].hex())"
    first, again, other = (output("-c", code.format(it)) for it in ("{*'abc'}", "{*'cba'}", "9"))
    put({"src/axioms.txt": ""})
    assert first == again and len({first, other, output("-c", code.format(9))}) == 3


def test_a_repeat_needs_the_same_code_and_arguments(bare):
    def submit(depth):
        return bare.submit("again", allback.Program("src/prover.py", depth=depth).solve, "a")

    assert submit(1).wait().tasks == submit(1).wait().tasks == 3
    with pytest.raises(allback.Refused):
        submit(2)
    put({"src/prover.py": PROVER + "# edited"})
    with pytest.raises(allback.Refused):
        submit(1)


def test_retry_gives_a_first_task_new_files_and_arguments(bare):
    put({"src/prover.py": PROVER.replace("return goal, DEPTH", "return typo, DEPTH")})
    job = bare.submit("mend", allback.Program("src/prover.py", 0).solve, "a", on_failure="park")
    with pytest.raises(allback.JobStalled):
        job.wait()
    put({"src/prover.py": PROVER})
    job.retry(allback.Program("src/prover.py", 1).solve)
    assert [*job.results()] == [("a", 1, 1)] * 2


@pytest.mark.parametrize("depth", [None, 1])
def test_a_resumed_job_has_its_arguments_or_new_ones(bare, tmp_path, depth):
    gate, name = tmp_path / "gate", f"paused {depth}"
    bare.submit(name, allback.Program("src/prover.py", 3).solve, "a", gate=str(gate))
    within(30, Path(f"{gate} reached").exists)
    bare.suspend(name, tmp_path / "copy", grace=0)
    gate.touch()
    program = depth and allback.Program("src/prover.py", depth).solve
    with allback.LocalCluster(1) as other:
        resumed = other.resume(tmp_path / "copy", program=program)
        assert [*resumed.results()] == [("a", depth or 3, 1)] * 2 ** (depth or 3)


def test_data_travels_from_a_large_folder():
    put({"src/in/a.txt": "a", "src/in/b.txt": "b"})
    with open("src/large", "wb") as file:
        file.truncate(40 << 20)
    program = allback.Program("src/prover.py")
    with allback.LocalCluster(1, data="src/in/a.txt") as cluster:
        assert cluster.run(program.read, "in/a.txt").results == ["a"]
        with pytest.raises(allback.JobFailed, match="b.txt"):
            cluster.run(program.read, "in/b.txt")
        put({"other/prover.py": PROVER})
        assert cluster.run(allback.Program("other/prover.py").read, "../src/in/a.txt").results == [
            "a"
        ]


def test_a_repeat_needs_the_same_folder_and_files_but_a_log_may_grow(bare):
    def submit(folder):
        return bare.submit("problem", allback.Program(f"{folder}/prover.py").read, "goal.txt")

    put({"src/goal.txt": "p", "src/run.log": "", "other/goal.txt": "q", "other/prover.py": PROVER})
    assert [*submit("src").results()] == ["p"]
    put({"src/run.log": "submitted"})
    assert [*submit("src").results()] == ["p"]
    with pytest.raises(allback.JobFailed, match="run.log has not travelled"):
        bare.run(allback.Program("src/prover.py").read, "run.log")
    put({"src/goal.txt": "r"})
    for folder in "other", "src":
        with pytest.raises(allback.Refused):
            submit(folder)


def test_a_package_in_a_zip_file_beside_it_has_its_modules(bare):
    with zipfile.ZipFile("src/tactics.zip", "w") as zipped:
        zipped.writestr("tactics/__init__.py", "")
        zipped.writestr("tactics/ring.py", "")
    code = """
        import pkgutil, sys, allback
        sys.path.append(__file__.replace("zipped.py", "tactics.zip"))
        import tactics
        @allback.task
        def solve(cx): return [it.name for it in pkgutil.iter_modules(tactics.__path__)]
    """
    put({"src/zipped.py": code})
    assert bare.run(allback.Program("src/zipped.py").solve).results == [["ring"]]


def test_it_may_have_the_folder_above_it_on_its_path(bare):
    code = """
        import importlib.metadata, sys, allback
        sys.path.insert(0, "..")
        @allback.task
        def solve(cx): return len([*importlib.metadata.distributions(name="none")])
    """
    put({"project/src/above.py": code, "project/lib/rules.py": "", "project/pyproject.toml": ""})
    assert bare.run(allback.Program("project/src/above.py").solve).results == [0]


def test_the_command_does_not_mend_a_job_whose_set_up_has_arguments(bare):
    put({"src/prover.py": PROVER.replace("return goal, DEPTH", "return typo, DEPTH")})
    job = bare.submit("typo", allback.Program("src/prover.py", 0).solve, "a", on_failure="park")
    job.wait(check=False)
    put({"src/prover.py": PROVER})
    output("-m", "allback", "retry", "typo", "--program=src/prover.py", env=join_env(bare))
    with pytest.raises(allback.JobStalled, match="the set-up's arguments"):
        job.wait()
    job.retry(allback.Program("src/prover.py").solve)
    assert [*job.results()] == [("a", 2, 1)] * 4


def test_paths_and_tags_outlast_a_program_from_another_folder(bare):
    text = """
        import allback, pathlib
        GOAL = pathlib.Path(__file__).with_name("goal.txt")
        @allback.task
        def first(cx): cx.spawn_once(str(GOAL), count), cx.spawn(second, GOAL)
        @allback.task
        def count(cx): cx.add("once")
        @allback.task
        def second(cx, goal):
            cx.spawn_once(str(GOAL), count)
            return typo, goal == GOAL, goal.read_text()
    """
    put({"src/prover.py": text, "src/goal.txt": "p"})
    job = bare.submit("moved", allback.Program("src/prover.py").first, on_failure="park")
    job.wait(check=False)
    put({"src/new/prover.py": text.replace("typo, ", ""), "src/new/goal.txt": "q"})
    job.retry(allback.Program("src/new/prover.py").first)
    assert ([*job.results()], job.wait().counters) == ([(True, "q")], {"once": 1})


def test_a_file_that_would_run_under_a_second_name_is_refused(tmp_path):
    text = (
        "import allback\nclass Var: pass\n@allback.task\ndef fits(cx, it): return type(it) is Var"
    )
    put({"logic/__init__.py": "", "logic/prover.py": text})
    code = """if True:
        import allback, logic.prover
        with allback.LocalCluster(1) as cluster:
            try: print(cluster.run(allback.Program("logic/prover.py").fits, logic.prover.Var()))
            except allback.JobFailed as failure: print(failure)
    """
    assert "logic.prover would have its classes a second time" in output("-c", code)


def test_a_keyword_is_the_jobs_unless_the_task_takes_it(bare):
    text = """
        import allback
        @allback.task
        def plain(cx): return "plain"
        @allback.task
        def weigh(cx, *, weight, on_failure): return weight, on_failure
        made = allback.task(name="made")(lambda cx: None)
    """
    put({"src/prover.py": text})
    program = allback.Program("src/prover.py")
    job = bare.submit("heavy", program.plain, weight=2)
    assert ([*job.results()], job.status().weight) == (["plain"], 2)
    job = bare.submit("light", program.weigh, weight=2, on_failure="park")
    assert ([*job.results()], job.status().weight) == ([(2, "park")], 1)
    with pytest.raises(TypeError, match="with_job_options"):
        bare.submit("unknown", program.made, weight=2)


@pytest.mark.parametrize("ship", [True, False])
def test_a_task_starts_in_the_jobs_folder_wherever_the_last_has_gone(ship):
    text = """
        import allback, os
        @allback.task
        def wander(cx, left):
            cx.emit(os.path.exists("wanderer.py"))
            os.chdir("/")
            if left: cx.spawn(wander, left - 1)
    """
    put({"wanderer.py": text})
    code = "import wanderer; print(client.run(wanderer.wander, 2).results)"
    with allback.LocalCluster(1, modules=["./wanderer.py"]) as cluster:
        assert client(cluster, code, ship) == "[True, True, True]"


def test_a_prover_does_not_take_a_folder_above_its_own_for_missing(bare):
    script = "echo allback 2 look; while read -r _ n _; do ls ../data >&2; echo $n done; done"
    put({"src/run.sh": script, "data/a.cnf": ""})
    output(
        "-m",
        "allback",
        *["submit", "above", "look", "--program", "src", "--", "sh", "run.sh"],
        env=join_env(bare),
    )
    with pytest.raises(allback.JobFailed, match="data has not travelled"):
        bare.job("above").wait()


@pytest.mark.parametrize(
    ("text", "task", "error"),
    [
        (PROVER, "slove", "slove"),
        (PROVER.replace("@allback.setup", ""), "solve", "has no `@allback.setup`"),
        (PROVER.replace("depth=2, **_", ""), "solve", "unexpected keyword argument 'depth'"),
        (PROVER.replace("@allback.task", "@allback.setup", 1), "read", "one `@allback.setup`"),
        (PROVER.replace("def configure", "async def configure"), "solve", "must return nothing"),
    ],
    ids=["task", "no set-up", "parameter", "two set-ups", "async"],
)
def test_a_mistake_fails_the_job_by_name(bare, text, task, error):
    put({"src/prover.py": text})
    with pytest.raises(allback.JobFailed, match=error):
        bare.run(getattr(allback.Program("src/prover.py", depth=1), task), "a")


@pytest.mark.parametrize(
    ("line", "error"),
    [
        ("client.run(program.solve, Own())", "belongs to your script"),
        ("allback.Program('src/prover.py', Own)", "belongs to your script"),
        ("client.run(program.solve, program.read)", "only be the first task"),
        ("allback.Program('src/prover.py', client.put(b''))", "cannot be given a table"),
        ("sys.path.append('src'); import prover; client.run(prover.solve)", "only a `Program`"),
    ],
)
def test_what_would_not_arrive_is_refused(bare, line, error):
    code = f"""
        import sys
        class Own: pass
        program = allback.Program("src/prover.py")
        try: {line}
        except Exception as error: print(error)
    """
    assert error in client(bare, code)


@pytest.mark.parametrize("name", ["prover.v2.py", "__main__.py"])
def test_a_program_may_have_any_name(bare, name):
    put({f"src/{name}": "import allback\n@allback.task\ndef one(cx): return 1"})
    assert bare.run(allback.Program(f"src/{name}").one).results == [1]


def test_a_second_options_keeps_the_first():
    task = allback.Program(Path("src/prover.py")).solve.options(priority=5, key=7).options(slots=2)
    assert task.options(pool="gpu").options(slots=2)._options[:4] == (5, 7, 2, "gpu")
    assert task.options(key=None)._options[1] is None


def test_a_task_that_wraps_another_has_its_own_type(bare):
    outer = """
        import functools, allback, inner
        @allback.task(name="outer")
        @functools.wraps(inner.work)
        def outer(cx): return "outer"
    """
    first = """
        import allback
        @allback.task
        def first(cx):
            import inner
            cx.spawn(inner.work)
            import outer
            cx.spawn(outer.outer)
    """
    inner = "import allback\n@allback.task\ndef work(cx): return 'inner'"
    put({"first.py": first, "inner.py": inner, "outer.py": outer})
    assert sorted(bare.run(allback.Program("first.py").first).results) == ["inner", "outer"]


def test_a_folder_on_the_path_that_has_stayed_behind_fails_only_its_own_modules(bare):
    text = """
        import allback, sys
        sys.path.insert(0, "..")
        @allback.task
        def find(cx, name): return __import__(name).__name__
    """
    put({"src/prover.py": text, "above.py": ""})
    assert bare.run(allback.Program("src/prover.py").find, "colorsys").results == ["colorsys"]
    with pytest.raises(allback.JobFailed, match="has not travelled"):
        bare.run(allback.Program("src/prover.py").find, "above")


def test_the_top_of_an_earlier_releases_copy_is_the_new_programs_folder(tmp_path, monkeypatch):
    old, new = (f"{tmp_path}/allback-program-{it * 24}/files" for it in "01")
    put({f"{old}/.allback-origin": "/src/", f"{new}/.allback-folder": "/src", f"{new}/src/a": ""})
    monkeypatch.setattr(allback._copy, "top", new)
    monkeypatch.chdir(f"{new}/src")
    assert [*map(allback._paths.adopt, [old, f"{old}/a"])] == [f"{new}/src", f"{new}/src/a"]


@pytest.mark.parametrize("ask", ["work", "lambda: work()", "rules.depth", "Kind.AXIOM.depth"])
def test_a_child_that_gets_code_by_cloudpickle_has_the_programs_own_and_its_set_up(bare, ask):
    text = f"""
        import allback, cloudpickle, enum, rules, sqlite3, subprocess, sys
        FACTS = sqlite3.connect(":memory:")
        class Kind(enum.Enum):
            AXIOM = 1
            def depth(self): return self is __import__("prover").Kind.AXIOM and rules.DEPTH
        @allback.setup
        def configure(depth): rules.DEPTH = depth
        def work(): return FACTS.execute("select ?", [rules.DEPTH]).fetchone()[0]
        @allback.task
        def solve(cx):
            code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)())"
            return int(subprocess.check_output([sys.executable, "-c", code], input=cloudpickle.dumps({ask})))
    """
    put({"own/prover.py": text, "own/rules.py": "DEPTH = 1\ndef depth(): return DEPTH"})
    assert bare.run(allback.Program("own/prover.py", 9).solve).results == [9]


def test_a_path_that_its_worker_lacks_leads_into_the_copy(bare, tmp_path):
    text = """
        import allback, glob
        @allback.setup
        def configure(suite):
            global SUITE
            SUITE = suite
        @allback.task
        def solve(cx, suite): return [len(glob.glob(f"{it}/*.p")) for it in (suite, SUITE)]
    """
    put({"own/prover.py": text, "own/suite/a.p": "p"})
    suite = tmp_path / "own/suite"
    first = bare._call(allback.Program("own/prover.py", suite).solve, (suite,), {})
    shutil.rmtree("own")
    assert [*bare._submit("lacking", first, 1).results()] == [[1, 1]]
    # As `allback submit` passes it.
    as_json = first[0], json.dumps([str(suite)]).encode(), *first[2:]
    assert [*bare._submit("lacking in JSON", as_json, 2).results()] == [[1, 1]]


def test_a_later_task_starts_in_the_folder_that_an_import_has_entered(bare):
    text = """
        import allback, os
        @allback.task
        def solve(cx, left):
            import engine
            if left: cx.spawn(solve, left - 1)
            return os.path.basename(os.getcwd())
    """
    enter = "import os; os.chdir(os.path.dirname(__file__))"
    put({"own/prover.py": text, "own/engine/__init__.py": enter})
    assert bare.run(allback.Program("own/prover.py").solve, 3).results == ["engine"] * 4


def test_a_later_task_does_not_start_in_an_imports_folder_that_the_first_has_left(bare):
    text = """
        import allback, os
        @allback.task
        def solve(cx, left):
            start = os.getcwd()
            import engine
            os.chdir(start)
            if left: cx.spawn(solve, left - 1)
            return os.path.basename(start)
    """
    enter = "import os; os.chdir(os.path.dirname(__file__))"
    put({"own/prover.py": text, "own/engine/__init__.py": enter})
    assert bare.run(allback.Program("own/prover.py").solve, 3).results == ["own"] * 4


def test_a_path_in_json_is_moved_alike_as_a_key_and_as_a_value(monkeypatch):
    monkeypatch.setattr(_paths, "respell", lambda it: f"/copy{it}")
    assert _running._respelt([{"/goal": 9}, "/goal"]) == [{"/copy/goal": 9}, "/copy/goal"]


def test_a_plain_task_cannot_mend_a_job_whose_set_up_is_in_another_module(bare):
    settings = "import allback\n@allback.setup\ndef configure(depth): pass"
    put({"settings.py": settings, "work.py": "import settings\n" + task("1 / 0")})
    code = """
        import work
        job = client.submit("apart", allback.Program("work.py", 9).solve, on_failure="park")
        try: job.retry(work.solve)
        except allback.AllbackError as error: print(error)
        job.cancel()
    """
    assert "only a `Program` runs" in client(bare, code)


def test_a_new_program_under_another_name_reads_the_objects_of_the_old(bare):
    text = """
        import allback
        class Goal: pass
        @allback.task
        def first(cx): cx.spawn(solve, Goal())
        @allback.task
        def solve(cx, goal): return type(goal) is Goal and typo
    """
    put({"old/old.py": text, "new/new.py": text.replace("typo", "7")})
    job = bare.submit("renamed", allback.Program("old/old.py").first, on_failure="park")
    job.wait(check=False)
    job.retry(allback.Program("new/new.py").first)
    assert [*job.results()] == [7]
