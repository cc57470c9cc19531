"""The process in which tasks run, whether their code is shipped or installed."""

import json
import subprocess
import sys
from pathlib import Path

import process_tasks as tasks
import pytest
from support import is_gone, pids, within
from test_same_when_shipped import join_env
from test_scripts import started

import allback


@pytest.fixture(scope="module")
def cluster():
    with allback.LocalCluster(1, modules=["process_tasks"]) as cluster:
        yield cluster


@pytest.fixture(params=[False, True], ids=["installed", "shipped"])
def client(cluster, request):
    credentials = cluster.dir / "credentials"
    with allback.Client(cluster.join, credentials=credentials, ship=request.param) as client:
        yield client


def test_a_task_runs_on_the_thread_that_has_imported_it(client):
    assert client.run(tasks.look_at_thread).results == [[True, 50, 7**40]]


def test_a_finalizer_may_rescue_a_table_from_a_dead_cycle(client):
    assert client.run(tasks.rescue_a_table).results == [b"abc"]


def test_a_dropped_table_is_freed_though_its_task_calls_nothing_more(cluster, client, tmp_path):
    job = client.submit(tmp_path.name, tasks.drop_and_wait, tmp_path)
    within(30, (tmp_path / "put").exists)
    [copy] = within(30, lambda: [*cluster.dir.glob(f"*/tables/*{(tmp_path / 'put').read_text()}*")])
    (tmp_path / "drop").touch()
    within(30, lambda: not copy.exists())
    assert job.status().verdict is None
    (tmp_path / "end").touch()
    job.wait()


def test_threads_that_ask_at_once_each_get_their_own_answers(client):
    assert client.run(tasks.ask_from_threads, 8, 300).results == [[{n} for n in range(8)]]


def test_a_crash_among_tiny_tasks_is_blamed_on_the_one_that_ran(client, tmp_path):
    status = client.submit(tmp_path.name, tasks.tree, 0, 4096, 1234, tmp_path / "once").wait()
    assert (status.counters["sum"], status.tasks, status.requeued) == (sum(range(4096)), 8192, 1)
    with pytest.raises(allback.JobFailed, match="(?s)task `bad` at depth 13.*SIGSEGV.* in bad"):
        client.run(tasks.tree, 0, 4096, 1234, None)


@pytest.mark.parametrize("obeys", [True, False])
def test_a_task_over_its_limit_keeps_its_process_only_if_it_returns(cluster, client, obeys):
    workers = pids(cluster.dir, "worker")
    [(first, second)] = client.run(tasks.overrun, obeys).results
    assert (first == second) == obeys and (obeys or is_gone(first))
    assert pids(cluster.dir, "worker") == workers


def test_an_error_that_is_excused_does_not_count(client, tmp_path):
    assert client.run(tasks.lack_a_solver, tmp_path, 6).results == ["solved"]


def test_a_deep_plain_result_is_no_pickle(cluster):
    job = cluster.submit("deep", tasks.nested, 200)
    [result] = job.results()
    flags = ["--json", "--join", cluster.join, "--credentials", cluster.dir / "credentials"]
    output = subprocess.check_output([sys.executable, "-m", "allback", "wait", "deep", *flags])
    assert json.loads(output.splitlines()[0])["result"] == result
    for levels in 255, 256, 257:
        assert repr(*cluster.run(tasks.nested, levels).results) == "[" * levels + "]" * levels


def test_a_task_gets_its_slots_and_as_many_threads(monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    with allback.LocalCluster(1, slots=1024) as cluster:
        results = cluster.run(tasks.widen.options(slots=2), [3, 1]).results
        assert sorted(results) == [(0, 2, "2"), (1, 3, "3"), (2, 1, "1")]
        with pytest.raises(allback.JobFailed, match="slots"):
            cluster.run(tasks.widen, [0])


def test_no_task_waits_for_a_program_whose_output_is_not_read(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(tasks.__file__).parent))
    code = "import allback, process_tasks as it\nwith allback.LocalCluster(1) as c: c.run(it.chatter, 2000)"
    with subprocess.Popen([sys.executable, "-c", code], stdout=subprocess.PIPE) as program:
        assert program.wait(60) == 0
        assert program.stdout.readline() == b"x" * 1000 + b"\n"


@pytest.mark.parametrize("crashes", [False, True])
def test_a_task_that_is_given_up_is_replaced_by_the_one_that_it_names(client, crashes):
    assert client.run(tasks.fail_over, crashes).results == [[[]]]


def test_a_parked_task_is_listed_and_runs_again_when_it_is_retried(client, tmp_path):
    paths = [tmp_path / "there", tmp_path / "missing"]
    paths[0].write_text("first")
    job = client.submit(tmp_path.name, tasks.read_all, paths, on_failure="park")
    results = job.results()
    assert next(results) == "first"
    for wait in job.wait, results.__next__:
        with pytest.raises(allback.JobStalled, match="FileNotFoundError"):
            wait()
    status = job.wait(check=False)
    assert (status.verdict, status.parked_count) == (None, 1) and "task `read`" in status.parked[0]
    paths[1].write_text("second")
    job.retry()
    assert list(results) == ["second"] and job.wait().parked == []


def test_on_failure_is_checked_unless_it_is_the_tasks_own(cluster):
    with pytest.raises(ValueError, match="park"):
        cluster.submit("typo", tasks.read_all, [], on_failure="prak")
    assert list(cluster.submit("own", tasks.read, None, on_failure="x").results()) == ["x"]


@pytest.mark.parametrize(
    "lack", ["SOLVER=absent exec %s", "exec %s -IS"], ids=["solver", "allback"]
)
def test_a_worker_that_lacks_a_package_does_not_fail_the_job(lack, tmp_path):
    python = tmp_path / "python"
    python.write_text(f'#!/bin/sh\ntouch {tmp_path}/tried\n{lack % sys.executable} "$@"')
    python.chmod(0o755)
    with allback.LocalCluster(1) as cluster:
        worker = "-m", "allback", "worker", "--allow-programs", "--slots=1"
        with started(*worker, env=join_env(cluster) | {"ALLBACK_PYTHON": str(python)}):
            within(60, lambda: len(cluster.status()["banks"][0]["workers"]) == 2)
            status = cluster.submit("job", tasks.solve, 50).wait()
    assert status.counters == {"math": 51} and (tmp_path / "tried").exists()
