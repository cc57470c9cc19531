"""A worker with `--python` outlasts edits, upgrades and failed runs."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from support import within
from test_right_code import client, put, task

import allback

SOLVE = """
    import work
    try: print(*client.run(work.solve).results)
    except allback.AllbackError as error: print(error)
"""
# Its first task waits until the test has changed the files.
GATED = """
    import allback, os, time
    @allback.task
    def start(cx, folder):
        {before}
        open(f"{{folder}}/began", "w").close()
        while not os.path.exists(f"{{folder}}/changed"): time.sleep(0.01)
        cx.spawn(finish, folder)
    def err_once(folder):
        if not os.path.exists(f"{{folder}}/erred"):
            open(f"{{folder}}/erred", "w").close()
            raise ConnectionError
    @allback.task
    def finish(cx, folder):
        {after}
"""


@contextmanager
def job_under_way(module: str) -> Iterator[allback.Job]:
    """The job goes on once the block has called `go_on`."""
    with allback.LocalCluster(1, slots=1, modules=[module]) as cluster:
        job = cluster.submit_json("job", "start", [os.getcwd()])
        within(60, Path("began").exists)
        yield job


def go_on(job: allback.Job) -> str:
    """Its results, or why it has failed."""
    Path("changed").touch()
    return job.wait(60, check=False).reason or str([*job.results()])


def add_comment(file: str) -> None:
    Path(file).write_text(Path(file).read_text() + "# A note.\n")


def test_a_process_ends_after_a_failed_run_though_its_file_has_been_edited() -> None:
    work = """
        import allback
        TRAIL = []
        @allback.task(version=1)
        def solve(cx, text):
            TRAIL.append(text)
            return len(TRAIL), int(TRAIL[-1]), TRAIL.pop()
    """
    put({"work.py": work})
    with allback.LocalCluster(1, slots=1, modules=["./work.py"]) as cluster:
        add_comment("work.py")
        assert cluster.submit_json("malformed", "solve", "x").wait(check=False).reason
        assert [*cluster.submit_json("sound", "solve", "7").results()] == [(1, 7, "7")]


def test_a_job_outlasts_an_edit_and_an_error() -> None:
    put({"work.py": GATED.format(before="pass", after="err_once(folder); return 7")})
    with job_under_way("./work.py") as job:
        add_comment("work.py")
        assert go_on(job) == "[7]"


BY_PATH = (
    "import importlib.util as it, sys; spec = it.spec_from_file_location('rules', 'rules.py'); "
    "rules = it.module_from_spec(spec); spec.loader.exec_module(rules)"
)


@pytest.mark.parametrize(
    ("top", "load"),
    [("", "rules = __import__('RULES'.lower())"), ("", BY_PATH), (BY_PATH, "pass")],
    ids=["late", "late by path", "by path"],
)
def test_a_new_process_does_not_bring_an_edit_into_a_job(top: str, load: str) -> None:
    work = GATED.format(before=load, after=f"err_once(folder); {load}; return rules.N")
    put({"rules.py": "N = 2", "work.py": f"    {top}{work}"})
    with job_under_way("./work.py") as job:
        put({"rules.py": "N = 1000"})
        assert "rules.py has changed" in go_on(job)


def test_a_module_that_a_task_has_loaded_by_its_path_never_runs_its_old_text() -> None:
    load = f"def load():\n    {BY_PATH}\n    return rules\n"
    work = "import functools\n@functools.cache\n" + load + task("return load().N")
    put({"rules.py": "N = 2", "work.py": work})
    with allback.LocalCluster(1, slots=1, modules=["./work.py"]) as cluster:
        assert client(cluster, SOLVE, ship=False) == "2"
        put({"rules.py": "N = 1000"})
        assert "rules.py has changed" in client(cluster, SOLVE, ship=False)


@pytest.mark.parametrize("first", ["pass", "SEEN.append(1)"])
def test_a_late_module_is_compared_whatever_it_shares_with_an_earlier_one(first: str) -> None:
    future = "from __future__ import annotations\n"
    engine = "import os\nfrom common import SEEN\nDEPTH = os.environ.get('DEPTH', '3')"
    work = "from common import SEEN\n" + task(f"{first}; import engine; return engine.DEPTH")
    put({"common.py": "SEEN = []", "engine.py": future + engine, "work.py": future + work})
    code = "\n    import engine" + SOLVE
    with allback.LocalCluster(1, slots=1, modules=["./work.py"]) as cluster:
        assert client(cluster, code, ship=False) == "3"
        assert "module engine differ" in client(cluster, code, ship=False, env={"DEPTH": "9"})


@pytest.fixture
def installed(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> dict[str, str]:
    """The environment of a client that finds `site-packages`, as workers do."""
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    return {"PYTHONPATH": str(tmp_path / "site-packages")}


def test_the_variables_of_an_installed_package_with_tasks_are_compared(
    installed: dict[str, str],
) -> None:
    work = "from . import rules\n" + task("return rules.DEPTH")
    rules = "import os\nDEPTH = os.environ.get('DEPTH', '3')"
    put({"site-packages/work/__init__.py": work, "site-packages/work/rules.py": rules})
    assign = "\n    import work; work.rules.DEPTH = '9'"
    with allback.LocalCluster(1, slots=1, modules=["work"]) as cluster:
        assert client(cluster, SOLVE, ship=False, env=installed) == "3"
        said = client(cluster, assign + SOLVE, ship=False, env=installed)
        assert "`work.rules.DEPTH` differs" in said
        said = client(cluster, SOLVE, ship=False, env=installed | {"DEPTH": "9"})
        assert "module work.rules differ" in said


@pytest.mark.usefixtures("installed")
@pytest.mark.parametrize(("new", "outcome"), [(2, "[2]"), (1000, "rules.py has changed")])
def test_an_upgrade_of_an_installed_package_does_not_get_into_a_job(new: int, outcome: str) -> None:
    work = GATED.format(before="pass", after="from . import rules; return rules.N")
    put({"site-packages/work/__init__.py": work, "site-packages/work/rules.py": "N = 2"})
    with job_under_way("work") as job:
        put({"site-packages/work/rules.py": f"N = {new}"})
        Path("changed").touch()
        within(
            60, lambda: outcome in f"{[*job.logs()]} {job.status().verdict and [*job.results()]}"
        )


CHANGING = """
    import functools, os, allback
    OPTIONS, SEEN, __stays_behind__ = {"depth": 9}, [], ["SEEN"]
    @functools.cache
    def square(n): return n * n
    @allback.task
    def solve(cx, options, turns):
        OPTIONS.update(options)
        SEEN.append(square(turns))
        if turns: cx.spawn(solve, options, turns - 1)
        return OPTIONS["depth"], os.getpid()
"""


def test_a_job_never_gets_variables_as_another_has_changed_them() -> None:
    put({"work.py": CHANGING})
    with allback.LocalCluster(1, slots=1, modules=["./work.py"]) as cluster:

        def answers(*options: dict[str, int]) -> list[set[tuple[int, int]]]:
            jobs = [cluster.submit_json(os.urandom(4).hex(), "solve", [it, 200]) for it in options]
            return [{*job.results()} for job in jobs]

        # Caches are no reason for another process.
        [first], [second] = answers({}), answers({})
        assert first == second and len(first) == 1
        for options in [{"depth": 2}], [{}], [{"depth": 3}, {}, {"depth": 4}]:
            for given, found in zip(options, answers(*options), strict=True):
                assert {depth for depth, _ in found} == {given.get("depth", 9)}
                # Jobs that take turns do not start a process at each.
                assert len(found) <= 4


@pytest.mark.usefixtures("installed")
def test_an_installed_package_may_lie_elsewhere_for_a_client(tmp_path: Path) -> None:
    work = "import pathlib\nDATA = pathlib.Path(__file__).parent, __file__\n" + task("return 7")
    put({f"{it}/site-packages/work/__init__.py": work for it in (".", "client")})
    with allback.LocalCluster(1, slots=1, modules=["work"]) as cluster:
        env = {"PYTHONPATH": f"{tmp_path}/client/site-packages"}
        assert client(cluster, SOLVE, ship=False, env=env) == "7"
