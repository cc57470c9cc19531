"""A task that the workers have imported finds things as its client does."""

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


SCRIPT = """
    import allback
    class Goal:
        def owner(self): return "{0}"
    @allback.task(version={1})
    def {0}(cx, goal): return goal.owner()
    if __name__ == "__main__":
        try: print(*allback.Client(ship=False).run({0}, Goal()).results)
        except allback.JobFailed as failure: print("other code" in str(failure))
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
    with allback.LocalCluster(1, modules=[]) as cluster:
        code = "import sys; sys.path.append('lib'); import work\n"
        assert client(cluster, code + "print(*client.run(work.solve).results)") == "('pqr', True)"
