import os
import re
import signal

import numpy as np
import pytest
from support import expect_no_tables, pids, processes, within
from tasks import (
    crash,
    do_without_a_void_reference,
    err_just_before_a_signal,
    fibonacci,
    gate,
    halve,
    spin,
    stop_at_a_void_reference,
    stop_on_the_way,
)
from test_same_when_shipped import join_env
from test_scripts import run, started

import allback

LEAVES = 4096


@pytest.fixture(params=[True, False], ids=["shipped", "installed"])
def ship(request):
    return request.param


@pytest.fixture
def cluster(ship):
    with allback.LocalCluster(3, modules=["tasks"], ship=ship) as cluster:
        yield cluster


def start(cluster):
    squares = cluster.put(np.arange(LEAVES, dtype=np.int64) ** 2)
    return cluster.submit("squares", halve, 0, LEAVES, pause=0.004, table=squares)


def expect_exact(job):
    assert sorted(job.results()) == [n * n for n in range(LEAVES)]
    status = job.wait()
    assert (status.counters["sum"], status.tasks) == (sum(range(LEAVES)), 2 * LEAVES - 1)
    assert status.requeued > 0, "the faults came too late"


def test_results_are_exact_while_workers_and_a_leader_are_killed(cluster):
    job = start(cluster)
    within(60, lambda: job.status().tasks > 500)
    os.kill(pids(cluster.dir, "worker")[0], signal.SIGKILL)

    within(60, lambda: job.status().tasks > 1500)
    leader = cluster.status()["banks"][0]["leader"]
    [leader] = [replica for replica in processes(cluster.dir) if replica["address"] == leader]
    os.kill(leader["pid"], signal.SIGKILL)

    within(60, lambda: job.status().tasks > 4000)
    for pid in pids(cluster.dir, "worker"):
        os.kill(pid, signal.SIGKILL)
    expect_exact(job)
    expect_no_tables(cluster)


def test_scopes_are_exact_while_every_worker_is_killed(cluster):
    job = cluster.submit("fibonacci", fibonacci, 17, pause=0.005)
    within(60, lambda: job.status().tasks > 1000)
    for pid in pids(cluster.dir, "worker"):
        os.kill(pid, signal.SIGKILL)
    assert list(job.results()) == [1597]
    assert job.status().requeued > 0, "the kills came too late"


def test_a_worker_that_was_paused_and_fenced_counts_nothing_and_works_again(
    cluster, ship, tmp_path, tmp_path_factory
):
    job = cluster.submit("gate", gate, tmp_path)
    [zombie] = within(60, lambda: [int(note.name) for note in tmp_path.iterdir()])
    os.kill(zombie, signal.SIGSTOP)
    within(60, lambda: len(list(tmp_path.iterdir())) == 2)
    os.kill(zombie, signal.SIGCONT)
    (tmp_path / "open").touch()
    assert job.wait().counters == {"passed": 1}

    # A program is a table, which one disk cannot save. So this job is submitted while all three can.
    later = tmp_path_factory.mktemp("later")
    shipped = ship and cluster.submit("later", gate, later)
    for other in set(pids(cluster.dir, "worker")) - {zombie}:
        os.kill(other, signal.SIGSTOP)
    if shipped:
        within(60, (later / str(zombie)).exists)
        (later / "open").touch()
        assert shipped.wait().counters == {"passed": 1}
    else:
        assert cluster.run(halve, 0, 100).counters["sum"] == 4950
    assert zombie in pids(cluster.dir, "worker")


def test_a_cluster_resumes_its_job_from_its_folder(ship, tmp_path):
    with allback.LocalCluster(3, dir=tmp_path, modules=["tasks"], ship=ship) as cluster:
        job = start(cluster)
        within(60, lambda: job.status().tasks > 500)
    with allback.LocalCluster(3, dir=tmp_path, modules=["tasks"], ship=ship) as cluster:
        expect_exact(cluster.job("squares"))


def test_a_task_that_crashes_the_interpreter_fails_its_job_by_name(cluster):
    cluster.run(crash, "fork")
    for how, words in [
        ("abort", "SIGABRT"),
        ("segfault", "SIGSEGV"),
        ("overflow", "SIGSEGV"),
        ("_exit", "exit"),
        ("exit", "exit"),
    ]:
        with pytest.raises(allback.JobFailed, match=f"task `crash` .* ended .*{words}") as failed:
            cluster.run(crash, how)
        # Each try takes a new interpreter, so few fit in the second that they must span.
        assert 4 <= int(re.findall(r"\((\d+) attempts\)", str(failed.value))[-1]) <= 12
    assert cluster.status()["banks"][0]["totals"]["fenced"] == 0


def test_endless_tasks_that_are_cancelled_or_limited_do_not_block_the_cluster(ship, tmp_path):
    with allback.LocalCluster(2, modules=["tasks"], ship=ship) as cluster:
        table = cluster.put(b"outlasts both workers")
        jobs = [cluster.submit(name, spin, tmp_path) for name in "ab"]
        within(60, lambda: len(list(tmp_path.iterdir())) == 2)
        for job in jobs:
            job.cancel()
        assert cluster.run(halve, 0, 100).counters["sum"] == 4950
        for _ in range(2):
            counters = cluster.run(spin, seconds=0.1).counters
            assert counters["sum"] == 45 and "lost" not in counters
        assert bytes(cluster.map(table)) == b"outlasts both workers"


def test_a_run_that_errs_just_before_its_worker_is_signalled_is_not_charged(ship, tmp_path):
    with allback.LocalCluster(4, modules=["tasks"], ship=ship) as cluster:
        assert cluster.run(err_just_before_a_signal, tmp_path).results == ["proved"]


def test_results_that_are_read_after_a_fence_have_live_references(tmp_path):
    (tmp_path / "work.py").write_text(
        "import allback\n@allback.task\ndef make(cx):\n"
        "    for n in range(3): cx.emit(cx.put(b'%d' % n))\n"
    )
    code = """if True:
        import allback, os, time, work
        with allback.LocalCluster(1) as cluster:
            job = cluster.submit("job", work.make)
            job.wait()
            results = job.results()
            first = next(results)
            time.sleep(0.5)
            os.system(f"kill -STOP {os.getpid()}; sleep 4; kill -CONT {os.getpid()}")
            try:
                while True: cluster.pin("first", first); time.sleep(0.1)
            except allback.Fenced:
                print(len([cluster.map(table) for table in results]))
    """
    ran = run("-c", code, timeout=120)
    assert ran.stdout.strip() == "2", ran.stderr


def test_a_run_that_is_fenced_as_it_reads_its_results_returns_live_references(tmp_path):
    (tmp_path / "work.py").write_text(
        "import allback\ndef read(): pass\nclass Pause:\n    def __reduce__(self): return pause, ()\n"
        "def pause(): read()\n@allback.task\ndef make(cx):\n"
        "    for it in cx.put(b'first'), Pause(), cx.put(b'last'): cx.emit(it)\n"
    )
    (tmp_path / "main.py").write_text("""if True:
        import allback, os, time, work
        def read():
            work.read = lambda: None
            os.system(f"kill -STOP {os.getpid()}; sleep 4; kill -CONT {os.getpid()}")
            try:
                while True: cluster.pin("own", own); time.sleep(0.1)
            except allback.Fenced: pass
        with allback.LocalCluster(1) as cluster:
            work.read, own = read, cluster.put(b"own")
            print(bytes(cluster.map(cluster.run(work.make).results[0])))
    """)
    ran = run("main.py", timeout=120)
    assert ran.stdout.strip() == "b'first'", ran.stderr


def test_a_run_that_has_yet_to_hear_of_its_fence_returns_live_references(tmp_path):
    (tmp_path / "work.py").write_text(
        "import allback\ndef read(): pass\nclass Pause:\n    def __reduce__(self): return pause, ()\n"
        "def pause(): read()\n@allback.task\ndef make(cx):\n"
        "    cx.emit(cx.put(b'proof')); cx.offer_min('length', 1, Pause())\n"
    )
    (tmp_path / "main.py").write_text("""if True:
        import allback, os, work
        def read():
            work.read = lambda: None
            os.system(f"kill -STOP {os.getpid()}; sleep 6; kill -CONT {os.getpid()}")
        with allback.LocalCluster(1) as cluster:
            work.read = read
            print(bytes(cluster.map(cluster.run(work.make).results[0])), cluster.jobs())
    """)
    ran = run("main.py", timeout=120)
    assert ran.stdout.strip() == "b'proof' []", ran.stderr


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_the_job_of_a_run_ends_with_a_program_that_is_signalled(tmp_path, number):
    code = """if True:
        import allback, signal, time
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        @allback.task
        def search(cx): time.sleep(0.05), cx.spawn(search)
        allback.Client().run(search)
    """
    with allback.LocalCluster(1) as cluster, started("-c", code, env=join_env(cluster)) as program:
        within(60, lambda: any(job.tasks for job in cluster.jobs()))
        program.send_signal(number)
        assert program.wait(60) == -number
        within(60, lambda: all(job.verdict for job in cluster.jobs()))


def test_a_borrowed_run_that_returns_as_its_worker_stops_does_not_count(
    ship, tmp_path, monkeypatch
):
    monkeypatch.setenv("ALLBACK_DRAIN_TIMEOUT", "0s")
    with allback.LocalCluster(4, modules=["tasks"], ship=ship) as cluster:
        assert cluster.run(stop_on_the_way, tmp_path, 600).counters["steps"] == 600


def test_a_run_that_stops_because_its_reference_is_void_does_not_count(ship, tmp_path):
    with allback.LocalCluster(1, modules=["tasks"], ship=ship) as cluster:
        assert cluster.run(stop_at_a_void_reference, tmp_path / "note").results == ["finished"]


def test_a_void_reference_that_stays_in_a_global_does_not_hold_up_its_job(ship, tmp_path):
    with allback.LocalCluster(1, modules=["tasks"], ship=ship) as cluster:
        job = cluster.submit("job", do_without_a_void_reference, tmp_path / "note")
        job.wait(60)
        assert list(job.results()) == [6]
