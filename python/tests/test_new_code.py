"""A job that is given mended code."""

import subprocess
import sys
from pathlib import Path

import pytest
from support import within
from test_same_when_shipped import join_env

import allback

SCRIPT = """
import sys
import allback

@allback.task
def root(cx, count: int):
    assert {has_root}
    for n in range(count):
        cx.spawn(leaf, n, 2)

@allback.task
def leaf(cx, {parameters}):
    cx.add("sum", {sum})

if __name__ == "__main__":
    client = allback.Client()
    if sys.argv[1] == "submit":
        client.submit("job", root, 5, on_failure="park")
    else:
        client.job("job").retry(root)
"""


@pytest.mark.parametrize("by_command", [False, True], ids=["client", "command"])
def test_parked_tasks_run_in_mended_code_but_never_with_another_signature(by_command):
    def ship(verb, has_root=True, parameters="n: int, factor: int", sum="n * factor"):
        Path("job.py").write_text(SCRIPT.format(has_root=has_root, parameters=parameters, sum=sum))
        first = ["root", "5", "--on-failure=park"] if verb == "submit" else []
        command = ["-m", "allback", verb, "job", *first, "--program=job.py"]
        words = command if by_command else ["job.py", verb]
        subprocess.run([sys.executable, *words], env=join_env(cluster), check=True)
        return cluster.job("job")

    def parked(job):
        with pytest.raises(allback.JobStalled):
            job.wait()
        [reason] = job.status().parked
        return reason

    with allback.LocalCluster(3) as cluster:
        assert "AssertionError" in parked(ship("submit", has_root=False))
        assert "ZeroDivisionError" in parked(ship("retry", sum="n * n * factor // n"))
        assert "runs in its old program" in parked(ship("retry", parameters="factor: int, n: int"))
        status = ship("retry").wait()
    assert (status.counters, status.tasks) == ({"sum": 20}, 6)


OF_A_TABLE = """
import allback, os, sys
@allback.task
def solve(cx): cx.add("solved")
@allback.task
def first(cx):
    cx.spawn_once(__file__, solve)
    cx.spawn(second, cx.put(__file__.encode()))
@allback.task
def second(cx, *tables):
    assert sys.argv[2:]
    cx.spawn(third, *tables)
@allback.task
def third(cx, path):
    assert os.path.exists(sys.argv[1])
    cx.spawn_once(__file__, solve)
    return os.path.exists(bytes(cx.map(path)))
if __name__ == "__main__":
    client = allback.Client()
    client.job("job").retry(first) if sys.argv[2:] else client.submit("job", first, on_failure="park")
    client.job("job").wait(check=False)
"""


def test_paths_and_tags_outlast_the_program_that_has_made_them(tmp_path_factory):
    Path("job.py").write_text(OF_A_TABLE)
    top = tmp_path_factory.mktemp("top")
    with allback.LocalCluster(1, dir=top / "cluster") as cluster:
        for words in [], ["again"]:
            command = [sys.executable, "job.py", top / "go", *words]
            subprocess.run(command, env=join_env(cluster), check=True)
    # The worker has removed its copies.
    (top / "go").touch()
    with allback.LocalCluster(1, dir=top / "cluster") as cluster:
        (job := cluster.job("job")).retry()
        assert job.wait().counters["solved"] == 1
        assert [*job.results()] == [True]


def test_the_log_tells_of_a_task_that_runs_in_its_old_program():
    def is_told():
        job.retry()
        job.wait(check=False)
        return any("Traceback" not in it and "its old program" in it for it in job.logs())

    with allback.LocalCluster(1) as cluster:
        for verb, parameters in ("submit", "n, factor"), ("retry", "factor, n"):
            Path("job.py").write_text(
                SCRIPT.format(has_root=1, parameters=parameters, sum="1 // 0")
            )
            subprocess.run([sys.executable, "job.py", verb], env=join_env(cluster), check=True)
            (job := cluster.job("job")).wait(check=False)
        within(120, is_told)


def test_a_clients_task_does_not_move_to_a_program_without_its_variables(tmp_path):
    Path("job.py").write_text(f"""
import allback
AXIOMS = []
@allback.task
def count(cx): return open("{tmp_path}/go").close() or len(AXIOMS)
if __name__ == "__main__":
    AXIOMS.append("goal")
    allback.Client().submit("job", count, on_failure="park").wait(check=False)
""")
    with allback.LocalCluster(1) as cluster:
        for words in ["job.py"], ["-m", "allback", "retry", "job", "--program=job.py"]:
            subprocess.run([sys.executable, *words], env=join_env(cluster), check=True)
            Path("go").touch()
        (job := cluster.job("job")).wait()
        assert [*job.results()] == [1]
