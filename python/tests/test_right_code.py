"""A job runs the code that it was given, or says why it cannot."""

import os
import py_compile
import sys
import textwrap
from pathlib import Path

import pytest
from test_scripts import run

import allback


def put(files):
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(textwrap.dedent(text))


def output(*words, **options):
    ran = run(*words, timeout=120, **options)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout.strip()


def client(cluster, code, ship=None, **options):
    """What a new run of a script prints."""
    start = f"import allback\nclient = allback.Client({cluster.join!r}, ship={ship})\n"
    env = {**os.environ, **options.pop("env", {})}
    if (cluster.dir / "credentials").exists():
        env["ALLBACK_CREDENTIALS"] = str(cluster.dir / "credentials")
    return output("-c", start + textwrap.dedent(code), env=env, **options)


def task(body, name="solve"):
    return f"import allback\n@allback.task\ndef {name}(cx):\n    {body}\n"


@pytest.fixture(scope="module")
def bare():
    with allback.LocalCluster(1, modules=[]) as cluster:
        yield cluster


@pytest.mark.parametrize("has_init", [True, False])
def test_a_sub_package_is_not_hidden_by_the_workers_own(monkeypatch, tmp_path, has_init):
    for folder in "old", "new":
        put({f"{folder}/prover/search/__init__.py": ""})
        put({f"{folder}/prover/search/work.py": task(f"return {folder!r}")})
    put({"old/prover/__init__.py": "", **({"new/prover/__init__.py": ""} if has_init else {})})
    monkeypatch.syspath_prepend(tmp_path / "old")
    with allback.LocalCluster(1, modules=["prover.search.work"]) as cluster:
        code = """
            from prover.search.work import solve
            try: print(*client.run(solve).results)
            except allback.JobFailed as failure: print("hides" in str(failure))
        """
        assert client(cluster, code, cwd="new") == ("new" if has_init else "True")


def test_an_installed_task_does_not_run_the_workers_other_code(monkeypatch, tmp_path):
    put({f"{folder}/library.py": task(f"return {folder!r}") for folder in ("old", "new")})
    monkeypatch.syspath_prepend(tmp_path / "old")
    with allback.LocalCluster(1, modules=["library"]) as cluster:
        code = f"""
            import site; site.USER_SITE = {str(tmp_path / "new")!r}
            from library import solve
            try: print(*client.run(solve).results)
            except allback.JobFailed as failure: print("has other code" in str(failure))
        """
        assert client(cluster, code, cwd="new") == "True"


def test_a_file_that_is_edited_while_a_worker_imports_it_keeps_its_version():
    edit = "if 'ALLBACK_DIR' in os.environ: open('rules.py', 'w').write('FACTOR = 1000')\n"
    put({"rules.py": "FACTOR = 2"})
    put({"work.py": "import os, rules\n" + edit + task("return rules.FACTOR")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, "import work; print(*client.run(work.solve).results)") == "1000"


@pytest.mark.parametrize(
    "load",
    [
        "import rules",
        "rules = __import__('importlib').import_module('rules')",
        "rules = __import__('RULES'.lower())",
    ],
)
def test_a_module_that_only_a_task_imports_is_part_of_its_version(load):
    put({"rules.py": "DEPTH = 2", "work.py": task(f"{load}; return rules.DEPTH")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = """
            import work
            print(*client.run(work.solve).results)
            open("rules.py", "w").write("DEPTH = 1000")
            print(*client.run(work.solve).results)
        """
        assert client(cluster, code).split() == ["2", "1000"]


def test_a_worker_runs_what_it_has_digested_and_neither_bytecode_nor_a_later_edit():
    put({"early.py": "N = 1", "late.py": "N = 3"})
    put({"work.py": "import early\n" + task("import late; return early.N, late.N")})
    py_compile.compile("early.py", invalidation_mode=py_compile.PycInvalidationMode.UNCHECKED_HASH)
    put({"early.py": "N = 2"})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        put({"late.py": "N = 4"})
        assert list(cluster.submit_json("job", "solve", None).results()) == [(2, 3)]


def test_a_script_runs_what_it_has_imported_whatever_is_saved_later():
    script = """
        import os, signal, allback, rules
        @allback.task
        def solve(cx):
            return rules.FACTOR, os.getpid(), "allback-program-" in __file__
        if __name__ == "__main__":
            open("rules.py", "w").write("FACTOR = 1000")
            with allback.LocalCluster(1) as cluster:
                [(before, pid, _)] = cluster.run(solve).results
                open(__file__, "a").write("# Saved.")
                os.kill(pid, signal.SIGKILL)
                job = cluster.submit("after the restart", solve)
                job.wait(60)
                [(after, _, is_shipped)] = job.results()
                print(before, after, is_shipped)
    """
    put({"rules.py": "FACTOR = 2", "main.py": script})
    assert output("main.py") == "2 2 False"


def test_a_script_that_is_run_again_in_one_process_runs_its_new_code(bare):
    submit = "if __name__ == '__main__': print(*client.run(solve).results)\n"
    put({"main.py": task("return 'old'") + submit, "next": task("return 'new'") + submit})
    code = """
        import os, runpy
        runpy.run_path("main.py", {"client": client}, "__main__")
        os.rename("next", "main.py")
        runpy.run_path("main.py", {"client": client}, "__main__")
    """
    assert client(bare, code).split() == ["old", "new"]


SEARCH = """
    import allback
    def score(n): return 0
    @allback.task
    def search(cx, n, score): return score(n)
    @allback.task
    def for_each(cx, task, items):
        for item in items: cx.spawn(task, item)
"""


def test_a_scripts_function_is_not_taken_for_its_namesake():
    script = """
        import os, allback
        from library import search
        def score(n): return n * n
        if __name__ == "__main__":
            with allback.LocalCluster(1) as cluster:
                print(*cluster.run(search, 7, score).results)
                cluster._ship = False
                try: print(*cluster.run(search, 7, score).results)
                except allback.JobFailed as failure: print("has other code" in str(failure))
    """
    put({"library.py": SEARCH, "main.py": script})
    assert output("main.py").split() == ["49", "True"]


@pytest.mark.parametrize("version", [0, 7])
@pytest.mark.parametrize("call", ["library.for_each, work.solve, [7]", "library.search, 7, work.f"])
def test_an_edited_argument_never_runs_its_old_code(call, version):
    library = SEARCH.replace("@allback.task", f"@allback.task(version={version})")
    work = "import allback\ndef f(n): return n * %d\n@allback.task\ndef solve(cx, n): return f(n)"
    put({"library.py": library, "work.py": work % 2})
    code = f"""
        import library, work
        try: print(*client.run({call}).results)
        except allback.JobFailed as failure: print("has other code" in str(failure))
    """
    with allback.LocalCluster(1, modules=["./library.py", "./work.py"]) as cluster:
        assert client(cluster, code, ship=False) == "14"
        put({"work.py": work % 1000})
        assert client(cluster, code) == "7000"
        assert client(cluster, code, ship=False) == "True"


def test_a_notebooks_decorated_function_stays_decorated_and_its_imports_travel(bare):
    put({"rules.py": "POWER = 2"})
    code = """
        import functools
        def negated(f):
            return functools.wraps(f)(lambda n: -f(n))
        @negated
        def score(n): return n
        @allback.task
        def search(cx, n, score): return score(n)
        print(*client.run(search, 7, score).results)
        @allback.task
        def power(cx):
            from rules import POWER
            return POWER
        print(*client.run(power).results)
    """
    assert client(bare, code).split() == ["-7", "2"]


TWINS = [
    "class A:\n @allback.task\n def f(cx): pass\nclass B:\n @allback.task\n def f(cx): pass",
    "@allback.task(name='f')\ndef a(cx): pass\n@allback.task(name='f')\ndef b(cx): pass",
    "@allback.task\ndef f(cx): pass\nfirst = f\n@allback.task\ndef f(cx): pass",
]


def test_two_tasks_of_one_name_are_refused():
    for twins in TWINS:
        put({"main.py": f"import allback\n{twins}"})
        assert "has a task called f too" in run("main.py").stderr
    # A notebook may define a task anew.
    for twins in TWINS[:2]:
        assert "has a task called f too" in run("-c", f"import allback\n{twins}").stderr


@pytest.mark.parametrize("modules", [None, []])
def test_a_task_may_import_another_inside_its_body(modules):
    script = task("from tactics import tactic; cx.spawn(tactic)") + textwrap.dedent(f"""
        if __name__ == "__main__":
            with allback.LocalCluster(1, modules={modules}) as cluster:
                print(cluster.submit("job", solve).wait(30).tasks)
    """)
    put({"tactics.py": task("return 1", "tactic"), "main.py": script})
    assert output("main.py") == "2"


def test_a_shipped_task_that_is_defined_too_late_is_refused(bare):
    body = "cx.spawn(allback.task(name='late')(plain))\ndef plain(cx): pass"
    put({"work.py": task(body)})
    code = "import work; print(client.submit('late', work.solve).wait(30, check=False).reason)"
    assert "late is defined too late" in client(bare, code)


def test_a_wait_tells_of_a_task_that_no_worker_has(bare, monkeypatch):
    monkeypatch.setattr(sys.modules["allback._client"], "LOOK_EVERY", 0.05, raising=False)
    job = bare.submit_json("unknown", "stranger", None)
    with pytest.warns(match="`stranger`.*no worker knows") as warnings:  # noqa: PT031
        for _ in range(30):
            with pytest.raises(TimeoutError):
                job.wait(1)
            if warnings:
                break
    job.cancel()
