"""A job runs the code that it was given, or says why it cannot."""

import asyncio
import os
import py_compile
import signal
import subprocess
import sys
import textwrap
import zipfile
from pathlib import Path

import pytest
from support import pids, within
from test_same_when_shipped import join_env
from test_scripts import run, started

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
    with allback.LocalCluster(1) as cluster:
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
        assert client(cluster, code, cwd="new") == "new"


def test_an_installed_task_does_not_run_the_workers_other_code(monkeypatch, tmp_path):
    put(
        {
            f"{folder}/site-packages/library.py": task(f"return {folder!r}")
            for folder in ("old", "new")
        }
    )
    monkeypatch.syspath_prepend(tmp_path / "old/site-packages")
    with allback.LocalCluster(1, modules=["library"]) as cluster:
        code = f"""
            import sys; sys.path.append({str(tmp_path / "new/site-packages")!r})
            from library import solve
            try: print(*client.run(solve).results)
            except allback.JobFailed as failure: print("has other code" in str(failure))
        """
        assert client(cluster, code) == "True"


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_tasks_child_does_not_run_a_later_edit(method):
    script = f"""
        import allback, multiprocessing, os, rules
        def value(): return "old", rules.N
        def late():
            import lazy
            return lazy.N
        @allback.task
        def solve(cx):
            os.system("cd {os.getcwd()} && sed -i s/old/new/ main.py rules.py lazy.py")
            with multiprocessing.get_context({method!r}).Pool(1) as pool:
                return *pool.apply(value), pool.apply(late)
        if __name__ == "__main__":
            with allback.LocalCluster(1) as cluster: print(*cluster.run(solve).results)
    """
    put({"main.py": script, "rules.py": "N = 'old'", "lazy.py": "N = 'old'"})
    assert output("main.py") == "('old', 'old', 'old')"


def test_a_worker_that_restarts_itself_has_its_files_as_they_were():
    work = """
        import allback, time
        @allback.task
        def spin(cx):
            open(__file__, "a").write("def half_written(")
            cx.limit(0.1, give_up)
            time.sleep(600)
        @allback.task
        def give_up(cx): return "gave up"
    """
    put({"work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import work\njob = client.submit('job', work.spin)\nprint(job.wait(60).verdict)"
        assert client(cluster, code, ship=False) == "done"


def test_a_process_that_is_replaced_has_its_files_as_they_were(bare):
    work = """
        import allback, time
        @allback.task
        def spin(cx, file):
            open(file, "a").write("def half_written(")
            cx.limit(0.1, give_up)
            time.sleep(600)
        @allback.task
        def give_up(cx): return "gave up"
    """
    put({"work.py": work})
    code = "import pathlib, work\njob = client.submit('spin', work.spin, pathlib.Path(work.__file__))\nprint(job.wait(60).verdict)"
    assert client(bare, code) == "done"


def test_a_file_that_is_edited_while_a_worker_imports_it_keeps_its_version():
    edit = "if 'ALLBACK_DIR' in os.environ and os.access('.', os.W_OK): open('rules.py', 'w').write('FACTOR = 1000')\n"
    put({"rules.py": "FACTOR = 2"})
    put({"work.py": "import os, rules\n" + edit + task("return rules.FACTOR")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, SOLVES) == "1000"
        assert client(cluster, SOLVES, ship=False) in ("refused", "1000")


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
        reason = cluster.submit_json("edited", "solve", None).wait(check=False).reason
        assert "late.py has changed" in (reason or "")
        put({"late.py": "N = 3"})
        assert list(cluster.submit_json("job", "solve", None).results()) == [(2, 3)]


def test_a_script_runs_what_it_has_imported_whatever_is_saved_later():
    script = """
        import contextlib, os, signal, allback, rules
        @allback.task
        def solve(cx):
            return rules.FACTOR, os.getpid()
        if __name__ == "__main__":
            open("rules.py", "w").write("FACTOR = 1000")
            with allback.LocalCluster(1) as cluster:
                [(before, pid)] = cluster.run(solve).results
                open(__file__, "a").write("# Saved.")
                # It may have ended with its job.
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                job = cluster.submit("after the restart", solve)
                job.wait(60)
                [(after, _)] = job.results()
                print(before, after)
    """
    put({"rules.py": "FACTOR = 2", "main.py": script})
    assert output("main.py") == "2 2"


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


def test_a_script_without_tasks_that_is_run_again_sends_its_new_function(bare):
    """As by IPython's `%run`, which the second time leaves it without a `__spec__`."""
    script = """
        def score(n): return n * %d
        if __name__ == "__main__":
            del __spec__
            import library
            print(*client.run(library.search, 7, score).results)
    """
    put({"library.py": SEARCH, "main.py": script % 2, "next": script % 1000})
    code = """
        import os, runpy
        runpy.run_path("main.py", {"client": client}, "__main__")
        os.rename("next", "main.py")
        runpy.run_path("main.py", {"client": client}, "__main__")
    """
    assert client(bare, code).split() == ["14", "7000"]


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
                except allback.AllbackError as failure: print("`__main__.score`" in str(failure))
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
        except allback.AllbackError as failure: print("Restart the workers" in str(failure))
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


def test_a_task_may_import_another_inside_its_body():
    script = task("from tactics import tactic; cx.spawn(tactic)") + textwrap.dedent("""
        if __name__ == "__main__":
            with allback.LocalCluster(1) as cluster:
                print(cluster.submit("job", solve).wait(30).tasks)
    """)
    put({"tactics.py": task("return 1", "tactic"), "main.py": script})
    assert output("main.py") == "2"


def test_a_shipped_task_that_is_defined_too_late_is_refused(bare):
    body = "cx.spawn(allback.task(name='late')(plain))\ndef plain(cx): pass"
    put({"work.py": task(body)})
    code = "import work; print(client.submit('late', work.solve).wait(30, check=False).reason)"
    assert "late is defined too late" in client(bare, code)


def test_an_async_wait_tells_of_a_task_that_no_worker_has(bare, monkeypatch, recwarn):
    monkeypatch.setattr(sys.modules["allback._client"], "LOOK_EVERY", 0.05)
    jobs = [bare.submit_json(f"awaited {n}", "stranger", None) for n in range(2)]

    async def main():
        waits = [asyncio.create_task(job.wait_async()) for job in jobs]
        async with asyncio.timeout(60):
            while len({str(it.message) for it in recwarn if "awaited" in str(it.message)}) < 2:
                await asyncio.sleep(0.02)
        assert not any(it.done() for it in waits)

    asyncio.run(main())
    for job in jobs:
        job.cancel()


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


@pytest.mark.parametrize(
    "write",
    [
        "open('rules.py', 'w').write(f'N = {n}')",
        "open('new', 'w').write(f'N = {n}'); os.replace('new', 'rules.py')",
        "os.system(f'echo N = {n} > rules.py')",
    ],
)
def test_a_task_that_writes_a_module_does_not_import_the_text_from_before(write):
    work = f"import os, allback\n@allback.task\ndef solve(cx, n):\n    {write}\n"
    put({"rules.py": "N = 0", "work.py": work + "    import rules\n    return rules.N"})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        job = cluster.submit_json("job", "solve", 1000)
        assert "rules.py has changed" in (job.wait(check=False).reason or "")


def test_a_module_that_another_worker_may_have_written_is_refused():
    work = task("open('rules.py', 'w').write('N = 1000')", "write")
    put({"rules.py": "N = 0", "work.py": work + task("import rules; return rules.N")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        # As `write` does.
        put({"rules.py": "N = 1000"})
        reason = cluster.submit_json("job", "solve", None).wait(check=False).reason
        assert "rules.py has changed" in (reason or "")


def test_a_script_that_stopped_before_its_tasks_runs_its_new_code_the_next_time(bare):
    submit = f"with allback.Client({bare.join!r}) as client: print(*client.run(solve).results)"
    new = task("return 'new'") + "if __name__ == '__main__':\n    " + submit
    put({"main.py": "import allback", "next": new})
    code = """
        import os
        __file__ = "main.py"
        exec(compile(open("main.py").read(), "main.py", "exec"))
        os.rename("next", "main.py")
        exec(compile(open("main.py").read(), "main.py", "exec"))
    """
    assert output("-c", textwrap.dedent(code), env=join_env(bare)) == "new"


@pytest.mark.parametrize("start", ["import allback, rules", "import rules, allback"])
def test_an_edit_between_an_import_and_a_tasks_definition_is_not_sent(start):
    script = f"""
        {start}
        if __name__ == "__main__":
            open("rules.py", "w").write("FACTOR = 1000")
            text = open(__file__).read()
            open(__file__, "w").write(text.replace("+ " + "1", "+ 500"))
        @allback.task
        def solve(cx):
            return rules.FACTOR + 1
        if __name__ == "__main__":
            with allback.LocalCluster(1) as cluster:
                print(*cluster.run(solve).results)
                cluster._ship = True
                print(*cluster.run(solve).results)
    """
    put({"rules.py": "FACTOR = 2", "main.py": script})
    assert output("main.py").split() == ["3", "3"]


def test_a_module_that_a_notebook_patches_in_place_runs_its_new_code(bare):
    """IPython's `%autoreload` does so, without importing it again."""
    put({"rules.py": "N = 2"})
    code = """
        import sys, rules
        sys.modules["IPython.extensions.autoreload"] = type(sys)("autoreload")
        @allback.task
        def solve(cx): return rules.N
        print(*client.run(solve).results)
        open("rules.py", "w").write("N = 1000")
        rules.N = 1000
        print(*client.run(solve).results)
    """
    assert client(bare, code).split() == ["2", "1000"]


def test_a_module_that_a_finder_of_its_own_finds_is_part_of_the_version():
    """As after `pip install -e`."""
    finder = """
        import importlib.util, os, sys
        class Finder:
            def find_spec(name, path, target=None):
                if name == "rules":
                    return importlib.util.spec_from_file_location(name, os.path.abspath("far/it.py"))
        sys.meta_path.append(Finder)
    """
    put({"finder.py": finder, "far/it.py": "N = 2"})
    put({"work.py": "import finder\n" + task("import rules; return rules.N")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import work; print(*client.run(work.solve).results)"
        assert client(cluster, code) == "2"
        put({"far/it.py": "N = 1000"})
        assert client(cluster, code) == "1000"


@pytest.mark.parametrize("result", ["rule", "step"])
@pytest.mark.parametrize("other", [1000, 2])
def test_a_function_in_a_result_is_not_taken_for_another_workers(result, other):
    """Only the first worker has `produce`, and only the second has `consume`."""
    rules = "import allback\ndef rule(cx): return %d\n@allback.task\ndef step(cx): return rule(cx)"
    consume = task("return cx.results()[0](cx)", "consume")
    first = f"""
        import allback, last, rules
        @allback.task
        def produce(cx): return rules.{result}
        @allback.task
        def solve(cx):
            with cx.scope(last.consume): cx.spawn(produce)
        del allback._task.TASKS["consume"]
    """
    put({"a/first.py": first, "a/last.py": consume, "a/rules.py": rules % 2})
    put({"b/last.py": consume, "b/rules.py": rules % other})
    with allback.LocalCluster(1, modules=["./a/first.py"]) as cluster:
        second = ["-m", "allback", "worker", "--python=b/last.py", "--python=b/rules.py"]
        with started(*second, env=join_env(cluster)):
            job = cluster.submit_json("job", "solve", None)
            if other == 2:
                assert list(job.results()) == [2]
            else:
                assert "has other code" in (job.wait(check=False).reason or "")


def test_a_task_that_rewrites_a_module_does_not_give_another_its_new_function():
    work = """
        import importlib, allback
        @allback.task
        def rewrite(cx):
            open("rules.py", "w").write("def rule(): return 1000")
            import rules
            importlib.reload(rules)
        @allback.task
        def take(cx, it): return callable(it) and it()
    """
    put({"rules.py": "def rule(): return 2", "work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = """
            import work, rules
            for call in [work.rewrite], [work.take, rules.rule]:
                try: print(*client.run(*call).results)
                except allback.AllbackError as failure: print("rules." in str(failure))
        """
        assert client(cluster, code, ship=False).split() == ["True", "True"]


def test_a_module_in_a_folder_that_a_task_adds_to_the_path_runs_as_it_is_now():
    put({"work.py": task("import sys; sys.path.append('lib'); import rules; return rules.N")})
    put({"lib/rules.py": "from inner import N"})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        for n in 2, 1000, 3:
            put({"lib/inner.py": f"N = {n}"})
            assert client(cluster, "import work; print(*client.run(work.solve).results)") == str(n)


def test_a_shipped_task_maps_more_small_tables_than_it_may_open_files(bare):
    limit = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (50, 50))"
    views = "[cx.map(cx.put(b'%d' % n)) for n in range(100)]"
    put({"work.py": task(f"{limit}; return sum(map(int, map(bytes, {views})))")})
    assert client(bare, "import work; print(*client.run(work.solve).results)") == "4950"


EDITS_EARLY = """
    import importlib, os, sys, time, rules, other
    if __name__ == "__main__":
        time.sleep(0.05)
        open(sys.argv[1], "a").write("\\nN = 1000")
        if "fork" in sys.argv and (time.sleep(0.05) or os.fork()):
            sys.exit(os.wait()[1] != 0)
    import allback
    if "reload" in sys.argv:
        importlib.reload(rules)
"""


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        ("rules.py", "2"),
        ("rules.py fork", "2"),
        ("main.py", "2"),
        ("rules.py reload", "1000"),
        ("other.py", "2"),
    ],
)
def test_a_module_that_is_edited_before_allback_is_imported_runs_as_it_was_imported(
    bare, words, expected
):
    end = """
    try:
        import work
        print(*allback.Client().run(work.solve).results)
    except allback.AllbackError as error:
        print(error)
    """
    put({"rules.py": "N = 1 + 1", "other.py": "", "main.py": EDITS_EARLY + end})
    put({"work.py": "import rules\n" + task("return rules.N")})
    if "main" in words:
        end = "if __name__ == '__main__': print(*allback.Client().run(solve).results)"
        put({"main.py": f"{textwrap.dedent(EDITS_EARLY)}N = 2\n{task('return N')}{end}"})
    assert output("main.py", *words.split(), env=join_env(bare)) == expected


def test_a_script_that_was_written_by_its_own_process_runs(bare):
    main = (
        task("return 2") + "if __name__ == '__main__': print(*allback.Client().run(solve).results)"
    )
    write = f"time.sleep(0.05); open('main.py', 'w').write({main!r})"
    start = "os.execv(sys.executable, [sys.executable, 'main.py'])"
    assert output("-c", f"import os, sys, time; {write}; {start}", env=join_env(bare)) == "2"


# It declares what it needs of Python, whose headers may be missing.
EXTENSION = """
    void *PyModule_Create2(void *, int);
    int PyModule_AddIntConstant(void *, const char *, long);
    struct { long count; void *base[4]; const char *name, *doc; long size; void *rest[5]; }
        definition = {1, {0}, "fast", 0, -1};
    void *PyInit_fast(void) {
        void *module = PyModule_Create2(&definition, 3);
        PyModule_AddIntConstant(module, "N", NUMBER);
        return module;
    }
"""


def build(number):
    put({"fast.c": EXTENSION})
    flags = ["-shared", "-fPIC", f"-DNUMBER={number}"]
    subprocess.run(["cc", *flags, "fast.c", "-o", "new"], check=True)
    os.replace("new", "fast.abi3.so")


@pytest.mark.parametrize("top", ["import fast\n", ""])
def test_a_compiled_extension_is_part_of_a_version(top):
    put({"work.py": top + task("import fast; return fast.N")})
    build(2)
    os.link("fast.abi3.so", "old")
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import work; print(*client.run(work.solve).results)"
        build(1000)
        old = cluster.submit_json("as the worker began", "solve", None)
        assert "fast.abi3.so has changed" in (old.wait(check=False).reason or "")
        assert client(cluster, SOLVES, ship=False) == "refused"
        assert client(cluster, code) == "1000"
        replace = "import fast, os; os.replace('old', 'fast.abi3.so')\n"
        assert "fast.abi3.so has been rebuilt" in client(cluster, replace + textwrap.dedent(SOLVES))


def test_a_module_that_another_worker_may_have_written_under_any_name_is_not_imported_as_it_was():
    write = task("open(f'{name}.py', 'w').write('N = 1000')", "write").replace("cx", "cx, name")
    put({"rules.py": "N = 0", "work.py": write + task("import rules; return rules.N")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        output("-c", "import work; work.write(None, 'rules')")
        reason = cluster.submit_json("job", "solve", None).wait(check=False).reason
        assert "rules.py has changed" in (reason or "")


def test_what_a_task_writes_forges_no_line_on_a_terminal(bare):
    put({"work.py": task(r"print('\x1b[2J'); raise ValueError('\x1b[2J\nforged')")})
    code = """
        import work
        job = client.submit("escapes", work.solve)
        try: job.wait()
        except allback.JobFailed as failure: print(failure, *job.logs(), job.explain(), sep="\\n")
    """
    said = client(bare, code)
    assert "\\u001b[2J" in said and "\x1b" not in said and "\nforged" not in said


@pytest.mark.parametrize("ship", [False, True])
def test_a_script_that_runs_again_gets_its_job_whatever_the_order_of_its_sets(ship):
    work = """
        import allback, dataclasses
        @dataclasses.dataclass(frozen=True)
        class Rule:
            names: frozenset
        @allback.task
        def count(cx, names, again, rules): return names is again and len(names) + len(rules)
    """
    put({"work.py": work})
    code = """
        import work
        names = {"assoc", "comm", "unit", "inverse", "distrib"}
        rules = {work.Rule(frozenset(names - {name})) for name in names}
        print(*client.submit("job", work.count, names, names, rules).results())
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        for seed in "123":
            assert client(cluster, code, ship, env={"PYTHONHASHSEED": seed}) == "10"


LOADS = [
    "import importlib; it = importlib.import_module('.fast', 'solvers')",
    "import importlib; it = importlib.import_module(package='solvers', name='.fast')",
    "import importlib; NAME = 'fast'; it = importlib.import_module(f'plugins.{NAME}')",
    "from importlib import import_module as load; it = load('solvers.fast')",
    "it = __import__('solvers', fromlist=['fast']).fast",
    "import sys; sys.path.append('lib.zip'); import packed as it",
    "import current as it, candidate",
]


@pytest.mark.parametrize("load", LOADS)
def test_an_edit_is_run_or_refused_however_its_module_is_imported(load):
    def write(n, other):
        text = f"N = {n}"
        put({"solvers/__init__.py": "", "solvers/fast.py": text, "plugins/fast.py": text})
        put({"current.py": text, "candidate.py": f"N = {other}"})
        with zipfile.ZipFile("lib.zip", "w") as archive:
            archive.writestr("packed.py", text)

    put({"work.py": load + "\n" + task("return it.N")})
    write(2, 1000)
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert both_ways(cluster) == ["2", "2"]
        write(1000, 2)
        assert both_ways(cluster) == ["1000", "refused"]


@pytest.mark.parametrize("is_at_top", [True, False])
def test_a_module_that_is_in_no_version_never_runs_its_old_text(is_at_top):
    load = "import pkgutil; rules = pkgutil.resolve_name('rules')"
    work = f"{load}\n" + task("return rules.N") if is_at_top else task(f"{load}; return rules.N")
    put({"rules.py": "N = 2", "work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        put({"rules.py": "N = 2"})
        assert both_ways(cluster) == ["2", "2"]
        put({"rules.py": "N = 1000"})
        assert both_ways(cluster) == ["1000", "refused"]


PLAIN = """
    "A docstring."
    from __future__ import annotations
    import os.path
    from math import pi as PI
    N: int = 3 + 4
    "What it is for."
    WEIGHTS = {"a": [N, 0.5], "b": {1, 2}}
    def f(n: Unknown = N): return n
    class Rule:
        def apply(self): return N
    if __name__ == "__main__": print(f())
"""
COMPUTED = PLAIN + "    ROOT = int('2')\n"
# It prints whether a task finds what this program does.
ASKS = """
    import allback
    def answer(): return %s
    @allback.task
    def solve(cx): return [answer()]
    print(allback.Client().run(solve).results == [[answer()]])
"""


def caching(does):
    return {**os.environ, "PYTHONDONTWRITEBYTECODE": "" if does else "1"}


@pytest.mark.parametrize("caches", [False, True])
@pytest.mark.parametrize("text", [PLAIN, COMPUTED], ids=["plain", "computed"])
def test_a_module_that_is_written_before_its_import_runs(bare, text, caches):
    """As in a notebook, or after a checkout by a shell that then becomes the script."""
    put({"new": text})
    start = "import os, time; time.sleep(0.05); os.rename('new', 'rules.py'); import rules\n"
    code = start + task("return rules.f()") + "print(*allback.Client().run(solve).results)"
    assert output("-c", code, env=join_env(bare) | caching(caches)) == "7"


@pytest.mark.parametrize(
    ("old", "new", "elsewhere"),
    [
        ("3 + 4", "3 + 5", True),
        ("return n", "return -n", True),
        ("return N", "return -N", True),
        ("pi as", "e as", True),
        ("0.5", "0.6", False),
        ("0.5", "0.6", True),
        ("'2'", "'3'", False),
        ("'2'", "'3'", True),
        ("ROOT = int('2')", "", False),
    ],
)
def test_an_early_edit_is_not_run_though_another_process_has_cached_it(bare, old, new, elsewhere):
    for caches in True, False:
        put({"rules.py": COMPUTED, "new": COMPUTED.replace(old, new) + "    # Edited."})
        edit = "import os, sys, time, rules; time.sleep(0.05); os.rename('new', 'rules.py')\n"
        cache = "os.system(f'{sys.executable} -m py_compile rules.py')\n" * elsewhere
        answer = "rules.f(), rules.Rule().apply(), rules.PI, rules.WEIGHTS, rules.ROOT"
        code = edit + cache + textwrap.dedent(ASKS % answer)
        assert output("-c", code, env=join_env(bare) | caching(caches)) == "True"


def test_an_extension_that_is_built_before_its_import_runs(bare):
    for number in 2, 1000:
        build(number)
        os.rename("fast.abi3.so", str(number))
    code = "import os, time; time.sleep(0.05); os.rename('2', 'fast.abi3.so'); import fast\n"
    code += textwrap.dedent(ASKS % "fast.N")
    assert output("-c", code, env=join_env(bare)) == "True"


@pytest.mark.parametrize("folder", ["", "/libs"])
def test_an_extension_travels_with_the_library_beside_it(bare, folder):
    put({"fast.c": "int seven(void);" + EXTENSION, f".{folder}/n.c": "int seven(void) {return 7;}"})
    cc = ["cc", "-shared", "-fPIC"]
    subprocess.run([*cc, f".{folder}/n.c", "-o", f".{folder}/libn.so"], check=True)
    link = [f"-L.{folder}", "-ln", f"-Wl,-rpath,$ORIGIN{folder}"]
    subprocess.run([*cc, "-DNUMBER=seven()", "fast.c", "-o", "fast.so", *link], check=True)
    put({"work.py": "import fast\n" + task("return fast.N")})
    assert client(bare, "import work; print(*client.run(work.solve).results)") == "7"


def test_a_zipped_package_travels_with_its_data_unless_it_has_a_key(bare):
    with zipfile.ZipFile("lib.zip", "w") as archive:
        for name in "__init__.py", "n.txt":
            archive.writestr(f"packed/{name}", "7")
    put(
        {
            "work.py": "import packed, pkgutil\n"
            + task("return int(pkgutil.get_data('packed', 'n.txt'))")
        }
    )
    env = {"PYTHONPATH": os.path.abspath("lib.zip")}
    assert client(bare, SOLVES, env=env) == "7"
    with zipfile.ZipFile("lib.zip", "a") as archive:
        archive.writestr("packed/.env", "TOKEN=sesame")
        archive.writestr("packed/my.pem", "-----BEGIN PRIVATE KEY-----\nsesame")
    assert client(bare, SOLVES, env=env) == "7"
    look = "import packed\n" + task("return b'sesame' in open('lib.zip', 'rb').read()")
    assert client(bare, look + "print(*client.run(solve).results)", env=env) == "False"
    with zipfile.ZipFile("lib.zip", "a") as archive:
        archive.writestr("packed/node.key", "")
    assert "lib.zip holds a cluster's secrets" in client(bare, SOLVES, env=env)


@pytest.mark.parametrize(
    ("text", "answer"),
    [
        ("N = 0, 1", "N"),
        ("def f(n=1): return n", "f()"),
        ("import functools\n@functools.cache\ndef f(): return 1", "f()"),
        ("class Rule:\n  @staticmethod\n  def f(): return 1", "Rule.f()"),
        ("class Rule:\n  @property\n  def f(self): return 1", "Rule().f"),
        ("class Rule: __slots__ = 'n1',", "Rule.__slots__"),
        ("class Rule: pass\nclass Rule1(Rule): pass", "Rule.__subclasses__()[0].__name__"),
        ("N1 = 0", "__dict__.get('N2')"),
    ],
)
def test_an_early_edit_is_found_in_constants_wrappers_and_classes(bare, text, answer):
    put({"rules.py": text, "new": text.replace("1", "2")})
    code = "import os, sys, rules; os.rename('new', 'rules.py')\n"
    code += "os.system(f'{sys.executable} -m py_compile rules.py')\n"
    code += textwrap.dedent(ASKS % f"rules.{answer}")
    assert output("-c", code, env=join_env(bare) | caching(True)) == "True"


def link(number, flags=None):
    """Builds a library, and with `flags` the extension that links to it."""
    put({"fast.c": "int n(void);" + EXTENSION, "n.c": f"int n(void) {{ return {number}; }}"})
    cc = ["cc", "-shared", "-fPIC"]
    subprocess.run([*cc, "n.c", "-o", "new"], check=True)
    os.replace("new", "libn.so")
    if flags:
        words = ["-DNUMBER=n()", "fast.c", "-o", "fast.so", "-L.", "-ln", flags]
        subprocess.run([*cc, *words], check=True)


SOLVES = """
    import work
    try: print(*client.run(work.solve).results)
    except allback.AllbackError as error: print("refused" if "ship=False" in str(error) else error)
"""


def both_ways(cluster, code=SOLVES):
    return [client(cluster, code, ship) for ship in (True, False)]


@pytest.mark.parametrize("top", ["import fast\n", ""])
def test_a_library_beside_an_extension_never_runs_its_old_build(top):
    link(2, "-Wl,-rpath,$ORIGIN")
    put({"work.py": top + task("import fast; return fast.N")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        link(1000)
        old = cluster.submit_json("as the worker began", "solve", None)
        if top:
            assert "libn.so has changed" in (old.wait(check=False).reason or "")
        else:
            assert list(old.results()) == [1000]
        assert client(cluster, SOLVES) == "1000"


@pytest.mark.parametrize(
    "work",
    [
        "import fast\n" + task("return fast.N"),
        task("import fast; return fast.N"),
        task("import ctypes; return ctypes.CDLL('./libn.so').n()"),
    ],
    ids=["top", "inside", "ctypes"],
)
def test_a_library_that_is_in_no_version_never_runs_its_old_build(work):
    link(2, f"-Wl,-rpath,{os.getcwd()}")
    put({"work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert both_ways(cluster) == ["2", "2"]
        link(1000)
        assert both_ways(cluster) == ["1000", "refused"]


MADE_ELSEWHERE = {
    "function": "solve = allback.task(name='solve')(lib.give_3)",
    "method": "solve = allback.task(lib.Solver(3).solve)",
    "wrapper": "wrap = functools.wraps(lib.solve)\nsolve = allback.task(wrap(lambda cx: 3))",
}


@pytest.mark.parametrize("how", MADE_ELSEWHERE)
def test_a_task_has_the_version_of_the_module_that_makes_it(how):
    lib = """
        def solve(cx): pass
        def give_3(cx): return 3
        def give_7(cx): return 7
        def give_1000(cx): return 1000
        class Solver:
            def __init__(self, n): self.n = n
            def solve(self, cx): return self.n
    """
    work = "import allback, functools, lib\n" + MADE_ELSEWHERE[how] + "\n"
    put({"lib.py": lib, "work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, SOLVES, ship=False) == "3"
        put({"work.py": work.replace("3", "1000")})
        assert client(cluster, SOLVES) == "1000"
        in_notebook = work.replace("3", "7") + "print(*client.run(solve).results)"
        assert client(cluster, in_notebook) == "7"


@pytest.mark.parametrize("acts", [True, False])
def test_a_script_that_changes_the_tasks_module_never_runs_its_old_text(acts):
    main = "import work\nfrom work import RULES\ndef rule(): return 3\n"
    main += "RULES.append(rule)\n" * acts + "if __name__ == '__main__': print(1)\n"
    put({"work.py": "RULES = []\n" + task("return sum(it() for it in RULES)"), "main.py": main})
    with allback.LocalCluster(1, modules=["./main.py"]) as cluster:
        assert list(cluster.submit_json("first", "solve", None).results()) == [3 * acts]
        put({"main.py": main.replace("3", "1000")})
        reason = cluster.submit_json("second", "solve", None).wait(check=False).reason
        assert "main.py has changed" in (reason or "")


@pytest.mark.parametrize(
    "act",
    [
        "def set_up(): work.RULES.append(3)\nset_up()",
        "rules = work.RULES\nrules.append(3)",
        "_ = work.RULES.append(3)",
        "setattr(work, 'RULES', [3])",
        "import helper\nhelper.add(3)",
        "from work import *\nRULES.append(3)",
    ],
)
def test_a_script_that_changes_the_tasks_module_in_any_way_is_watched(act):
    main = f"import work\n{act}\ndef main(): print(work.solve, 1)\n"
    put({"helper.py": "import work\ndef add(n): work.RULES.append(n)"})
    put({"work.py": "RULES = []\n" + task("return sum(RULES)"), "main.py": main})
    with allback.LocalCluster(1, modules=["./main.py"]) as cluster:
        assert list(cluster.submit_json("first", "solve", None).results()) == [3]
        put({"main.py": main.replace("3", "1000")})
        reason = cluster.submit_json("second", "solve", None).wait(check=False).reason
        assert "main.py has changed" in (reason or "")


@pytest.mark.parametrize("edited", ["main.py", "settings.py"])
def test_what_a_script_imports_for_its_tasks_is_watched(edited):
    files = {"main.py": "import work, settings\nwork.N = settings.N", "settings.py": "N = 3"}
    if edited == "main.py":
        files = {"main.py": "import work", "settings.py": "import work\nwork.N = 1000"}
    put({"work.py": "N = 3\n" + task("return N"), **files})
    with allback.LocalCluster(1, modules=["./main.py"]) as cluster:
        put({edited: "import work, settings" if edited == "main.py" else "N = 1000"})
        reason = cluster.submit_json("job", "solve", None).wait(check=False).reason
        assert f"{edited} has changed" in (reason or "")


def test_a_prompt_that_has_run_a_file_is_still_a_prompt(bare):
    put({"work.py": "N = 1\n" + task("return N")})
    ask = "print(*allback.Client().run(solve).results)\n"
    typed = ask + "N = 2\n" + ask + task("return 4") + "\n" + ask
    said = output("-i", "-m", "work", input=typed, env=join_env(bare))
    assert said.split() == ["1", "2", "4"]


def test_a_task_may_unload_a_library_and_build_it_anew():
    body = """import _ctypes, ctypes
    library = ctypes.CDLL('./libn.so'); n = library.n(); _ctypes.dlclose(library._handle); return n"""
    put({"work.py": task(body)})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        for number in 2, 1000:
            link(number)
            assert client(cluster, SOLVES) == str(number)


@pytest.mark.parametrize(
    "top", ["", "rules = pkgutil.resolve_name('rules')\n"], ids=["inside", "top"]
)
def test_a_module_that_is_in_another_tasks_version_never_runs_its_old_text(top):
    body = "return rules.N" if top else "return pkgutil.resolve_name('rules').N"
    put({"rules.py": "from depth import N", "depth.py": "N = 2"})
    put(
        {
            "other.py": "import rules\n" + task("pass", "other"),
            "third.py": task("return 3", "third"),
        }
    )
    put({"work.py": "import pkgutil\n" + top + task(body)})
    with allback.LocalCluster(1, modules=["./other.py", "./work.py", "./third.py"]) as cluster:
        put({"depth.py": "N = 1000"})
        reason = cluster.submit_json("job", "solve", None).wait(check=False).reason
        assert "depth.py has changed" in (reason or "")
        # One that has it in its version is not affected.
        cluster.submit_json("other", "other", None).wait()


def test_a_prompt_within_a_script_cannot_replace_its_task():
    put({"work.py": task("return 1") + "import code; code.interact(local=globals())"})
    ran = run("work.py", input=task("return 2") + "\n", timeout=120)
    assert "has a task called solve too" in ran.stderr


@pytest.mark.parametrize(
    "work",
    [
        "import fast\n" + task("return fast.N"),
        "import ctypes\nN = ctypes.CDLL('./libn.so').n()\n" + task("return N"),
        task("import ctypes; return ctypes.CDLL('./libn.so').n()"),
    ],
    ids=["linked", "top", "inside"],
)
def test_a_library_whose_link_is_pointed_elsewhere_never_runs_its_old_build(work):
    for name, number in ("new", 1000), ("old", 2):
        link(number, f"-Wl,-rpath,{os.getcwd()}")
        os.rename("libn.so", f"libn.so.{name}")
    os.symlink("libn.so.old", "libn.so")
    put({"work.py": work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert both_ways(cluster) == ["2", "2"]
        os.remove("libn.so")
        os.symlink("libn.so.new", "libn.so")
        assert both_ways(cluster) == ["1000", "refused"]


@pytest.mark.parametrize(
    "take", ["sys.modules['rules']", "sys.modules.get('RULES'.lower())", "system.modules['rules']"]
)
@pytest.mark.parametrize("is_at_top", [True, False])
def test_a_module_that_is_taken_from_sys_modules_never_runs_its_old_text(take, is_at_top):
    work = f"N = {take}.N\n" + task("return N") if is_at_top else task(f"return {take}.N")
    put({"rules.py": "N = 2", "work.py": "import sys, sys as system\n" + work})
    put({"other.py": "import rules\n" + task("pass", "other")})
    code = SOLVES.replace("import", "import rules,")
    with allback.LocalCluster(1, modules=["./other.py", "./work.py"]) as cluster:
        assert both_ways(cluster, code) == ["2", "2"]
        put({"rules.py": "N = 1000"})
        assert both_ways(cluster, code) == ["1000", "refused"]


@pytest.mark.parametrize("before", ["", "rules.N = 3\n"])
def test_a_module_with_other_tasks_acts_on_a_tasks_modules_as_it_does_in_the_client(before):
    other = "import rules\n%s" + task("pass", "other")
    put({"rules.py": "N = 2", "other.py": other % before})
    put({"work.py": "import rules\n" + task("return rules.N")})
    code = SOLVES.replace("import", "import other,")
    with allback.LocalCluster(1, modules=["./other.py", "./work.py"]) as cluster:
        assert both_ways(cluster, code) == ["3" if before else "2"] * 2
        assert both_ways(cluster) == ["2", "refused" if before else "2"]
        put({"other.py": other % "rules.N = 1000\n"})
        assert both_ways(cluster, code) == ["1000", "refused"]


@pytest.mark.parametrize(
    "act",
    [
        "rules.ALL['n'] = 2",
        "from rules import ALL\nN = 2\nALL.update(n=N)",
        "def set_up(n): rules.ALL['n'] = n\nset_up(2)",
        "def set_up(n): rules.ALL['n'] = n\nNOTHING = set_up(2)",
        "def set_up(): rules.ALL['n'] = 2\nSTEPS = [set_up]\nfor step in STEPS: step()",
    ],
)
def test_another_tasks_module_that_acts_on_a_tasks_never_does_so_by_its_old_text(act):
    other = f"""import os, rules
{act}
SIZE = rules.same(5)
class Part(rules.Base):
    def size(self): rules.same(5)
@rules.same
def wrapped(): return 5
def helper(): rules.same(5)
{task("helper(); rules.same(5)", "other")}
if __name__ == '__main__': rules.same(5)
"""
    put({"rules.py": "ALL = {}\nclass Base: pass\ndef same(it): return it", "other.py": other})
    put({"work.py": "import rules\n" + task("return rules.ALL['n']")})
    with allback.LocalCluster(1, modules=["./work.py", "./other.py"]) as cluster:
        assert list(cluster.submit_json("sound", "solve", None).results()) == [2]
        put({"other.py": other.replace("2", "1000")})
        reason = cluster.submit_json("edited", "solve", None).wait(check=False).reason
        assert "other.py has changed" in (reason or "")


REPEATED = """
    import allback
    class Axioms(set):
        name = "none"
    @allback.task
    def count(cx, given): return len(given), getattr(given, "name", "")
"""


@pytest.mark.parametrize(
    ("given", "name"),
    [
        ("work.Axioms('abcdefgh'); given.name = 'groups'", "groups"),
        ("{client.put(it.encode()) for it in set('abcdefgh')}", ""),
        ("{(1, client.put(it.encode())) for it in set('abcdefgh')}", ""),
    ],
)
def test_a_submit_can_be_repeated_with_any_set_whether_or_not_it_is_shipped(given, name):
    put({"work.py": REPEATED})
    code = f"""
        import work
        given = {given}
        try: print(*client.submit("%s", work.count, given).results())
        except allback.Refused: print("refused")
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        for job, ships in ("a", [False, False]), ("b", [True, None]):
            for seed, ship in enumerate(ships):
                said = client(cluster, code % job, ship, env={"PYTHONHASHSEED": str(seed)})
                assert said == str((8, name))
        assert client(cluster, (code % "b").replace("gh", "gx")) == "refused"
        put({"work.py": REPEATED.replace("none", "other")})
        assert client(cluster, code % "b") == "refused"


def test_a_notebook_that_runs_again_gets_its_job_whatever_the_order_of_its_sets(bare):
    code = "A = set('abcdefgh')\nB = [A, frozenset(A)]\n" + task("return B[0] is A and B[1] == A")
    code += "print(*client.submit('sets', solve).results())"
    assert [client(bare, code, env={"PYTHONHASHSEED": it}) for it in "12"] == ["True"] * 2


@pytest.mark.parametrize(
    "pair",
    [
        "allback.task(lambda cx: 2), allback.task(lambda cx: 3)",
        "[allback.task(Scale(n).run) for n in (2, 3)]",
        "[allback.task(functools.wraps(same)(lambda cx, n=n: n)) for n in (2, 3)]",
        "looped",
    ],
)
def test_a_notebooks_task_is_not_taken_for_another_of_its_name(bare, pair):
    code = f"""
        import functools
        class Scale:
            def __init__(self, n): self.n = n
            def run(self, cx): return self.n
        def same(cx): pass
        looped = []
        for n in 2, 3:
            @allback.task
            def turn(cx, n=n): return n
            looped.append(turn)
        for it in {pair}:
            try: print(*client.run(it).results)
            except allback.AllbackError as error: print("name=" in str(error))
    """
    assert client(bare, code).split() == ["True", "3"]


@pytest.mark.parametrize("top", ["import rules, solvers.fast\n", ""])
def test_a_shipped_script_that_puts_its_project_on_the_path_runs_what_has_travelled(bare, top):
    script = f"import sys, allback\nsys.path.insert(0, {os.path.abspath('project')!r})\n{top}"
    script += task("import rules, solvers.fast; return rules.N + solvers.fast.N")
    script += """if __name__ == "__main__":
    import rules, solvers.fast
    for it in rules, solvers.fast: open(it.__file__, "w").write("N = 1000")
    print(*allback.Client().run(solve).results)
"""
    put({"main.py": script, "project/rules.py": "N = 2", "project/solvers/fast.py": "N = 3"})
    assert output("main.py", env=join_env(bare)) == "5"


def test_a_cell_that_runs_again_gets_its_job(bare):
    cell = task("return [n + 0.5 for n in (1, 2)]") + "client.submit('cell', solve).wait()\n"
    code = f"""
        import linecache
        for name in "<cell 1>", "<cell 2>":
            linecache.cache[name] = 0, None, {cell!r}.splitlines(True), name
            exec(compile({cell!r}, name, "exec"))
        kept = [*solve.function.__code__.co_consts]
        print(*client.submit('cell', solve).results())
    """
    assert client(bare, code) == "[1.5, 2.5]"


STARTS_A_PYTHON = """
    import allback, os, subprocess, sys, rules
    def value(words): return int(subprocess.check_output([sys.executable, *words]).split()[-1])
    @allback.task
    def solve(cx, edit, words):
        before = value(words)
        os.system(edit)
        return before, value(words)
"""


@pytest.mark.parametrize(
    "words", [["-c", "import rules; print(rules.N)"], ["-m", "rules"], ["rules.py"]]
)
def test_an_edit_that_a_tasks_interpreter_has_read_fails_the_job(words):
    put({"rules.py": "N = 1\nif __name__ == '__main__': print(N)\n", "work.py": STARTS_A_PYTHON})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        job = cluster.submit_json("first", "solve", ["", words])
        assert list(job.results()) == [(1, 1)]
        job = cluster.submit_json("edit", "solve", ["sed -i s/=.1$/=1000/ rules.py", words])
        assert "rules.py has changed" in (job.wait(check=False).reason or "")


def test_a_run_whose_interpreter_has_read_an_edit_does_not_count_once_that_is_undone():
    work = """
    @allback.task
    def undo(cx):
        is_first = not os.path.exists("kept")
        if is_first:
            os.system("cp rules.py kept; echo N = 1000 >rules.py")
        found = value(["-Bc", "import rules; print(rules.N)"])
        if is_first:
            os.system("sleep 0.1; cp kept rules.py")
        return found
    """
    put({"rules.py": "N = 1", "work.py": STARTS_A_PYTHON + work})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert list(cluster.submit_json("job", "undo", None).results()) == [1]


@pytest.mark.parametrize("flags", [None, ["--python", "work", "--count=1"], ["--allow-programs"]])
def test_all_workers_hash_texts_alike(monkeypatch, tmp_path, flags):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    put({"work.py": task("return hash('p')")})
    expected = output("-c", "print(hash('p'))", env={**os.environ, "PYTHONHASHSEED": "0"})
    code = "import work; print(*client.run(work.solve).results)"
    with allback.LocalCluster(1, modules=[] if flags else ["./work.py"]) as cluster:
        if not flags:
            assert client(cluster, code, ship=False) == expected
            return
        os.kill(*pids(cluster.dir, "worker"), signal.SIGSTOP)
        words = "-m", "allback", "worker", "--dir=data", *flags
        with started(*words, env=join_env(cluster), cwd=tmp_path):
            within(60, lambda: cluster.status()["banks"][0]["totals"]["fenced"])
            assert (
                client(cluster, code, "--python" not in flags, env={"PYTHONHASHSEED": "0"})
                == expected
            )
