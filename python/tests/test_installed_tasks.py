"""A task that the workers have imported finds things as its client does."""

import base64
import glob
import hashlib
import os
import shutil

import cloudpickle
import pytest
from test_right_code import client, output, put, task
from test_same_when_shipped import join_env

import allback


def test_a_task_has_the_context_that_its_import_has_set():
    top = "import contextvars, decimal\ndecimal.getcontext().prec = 50\n"
    top += "MODE = contextvars.ContextVar('mode', default='lax')\nMODE.set('strict')\n"
    put({"work.py": top + task("return int(decimal.Decimal(7) ** 40) % 1000, MODE.get()")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert list(cluster.submit_json("job", "solve", None).results()) == [(1, "strict")]


CONTEXT = """
    import allback, contextvars, os, sqlite3, time
    STRICT = object()
    MODE, TRAIL, BASE = map(contextvars.ContextVar, "mtb")
    MODE.set(STRICT), TRAIL.set(["top"]), BASE.set(sqlite3.connect(":memory:"))
    @allback.task
    def step(cx, name):
        TRAIL.get().append(name)
        open(name, "w").close()
        while not all(map(os.path.exists, "ab")): time.sleep(0.01)
        return TRAIL.get(), MODE.get() is STRICT, BASE.get().execute('select 1').fetchone() == (1,)
    @allback.task
    def solve(cx):
        for name in "ab":
            cx.spawn(step, name)
"""


def test_slots_do_not_share_what_an_import_has_put_in_a_context():
    put({"work.py": CONTEXT})
    with allback.LocalCluster(1, slots=2, modules=["./work.py"]) as cluster:
        results = sorted(cluster.submit_json("job", "solve", None).results())
    assert results == [(["top", name], True, True) for name in "ab"]


SCRIPT = """
    import allback
    class Goal:
        def owner(self): return "{0}"
    @allback.task(version={1})
    def {0}(cx, goal): return goal.owner()
    if __name__ == "__main__":
        try: print(*allback.Client(ship=False).run({0}, Goal()).results)
        except allback.JobFailed as failure: print("has a task called second too" in str(failure))
"""


@pytest.mark.parametrize("version", [0, 1])
def test_each_of_a_workers_scripts_passes_its_own_objects(version):
    put({f"{name}.py": SCRIPT.format(name, version) for name in ("first", "second")})
    put({"third.py": SCRIPT.format("second", 1)})
    with allback.LocalCluster(1, modules=["./first.py", "./second.py"]) as cluster:
        for name in "first", "second":
            assert output(f"{name}.py", env=join_env(cluster)) == name
        if version:
            assert output("third.py", env=join_env(cluster)) == "True"


def test_a_package_that_is_installed_on_the_path_does_not_travel(monkeypatch, tmp_path):
    solver = "import pathlib\nAXIOMS = pathlib.Path(__file__).with_name('axioms').read_text()"
    put({"lib/solver/__init__.py": solver, "lib/solver/axioms": "pqr", "lib/mine.py": ""})
    put({"lib/solver-1.0.dist-info/RECORD": "solver/__init__.py,,\nsolver/axioms,,\n"})
    body = "return solver.AXIOMS, 'allback-program-' in mine.__file__"
    put({"work.py": "import mine, solver\n" + task(body)})
    monkeypatch.syspath_prepend(tmp_path / "lib")
    with allback.LocalCluster(1) as cluster:
        code = "import sys; sys.path.append('lib'); import work\n"
        assert client(cluster, code + "print(*client.run(work.solve).results)") == "('pqr', True)"


def install(*others):
    """As `pip install --target .` would."""
    files = {"solver/__init__.py": "from .rules import ANSWER", "solver/rules.py": "ANSWER = 'old'"}
    files |= dict.fromkeys(others, "")
    record = "solver-1.0.dist-info/RECORD,,\n../../bin/solver,,\n"
    for name, text in files.items():
        hash = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode()
        record += f"{name},sha256={hash.rstrip('=')},{len(text)}\n"
    put({"solver-1.0.dist-info/RECORD": record, **files})
    body = "return solver.ANSWER, 'allback-program-' in __file__"
    put({"work.py": "import solver\n" + task(body)})


SOLVE = "import work; print(*client.run(work.solve).results)"


def test_a_package_of_only_modules_that_is_installed_in_a_project_travels():
    install("solver/py.typed")
    with allback.LocalCluster(1) as cluster:
        assert client(cluster, SOLVE) == "('old', True)"


@pytest.mark.parametrize("others", [[], ["solver/axioms"]])
def test_an_edit_of_a_package_that_is_installed_in_a_project_is_run(others):
    install(*others)
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, SOLVE, ship=False) == "('old', False)"
        put({"solver/rules.py": "ANSWER = 'edited'"})
        assert client(cluster, SOLVE) == "('edited', True)"


def test_a_notebook_can_have_cloudpickle_on_the_path():
    shutil.copytree(os.path.dirname(cloudpickle.__file__), "lib/cloudpickle")
    record = "".join(
        f"cloudpickle/{name},,\n" for name in glob.glob("*.py", root_dir="lib/cloudpickle")
    )
    put({f"lib/cloudpickle-{cloudpickle.__version__}.dist-info/RECORD": record})
    code = "import sys; sys.path.insert(0, 'lib')\n" + task("return 7")
    with allback.LocalCluster(1) as cluster:
        assert client(cluster, code + "print(*client.run(solve).results)") == "7"
