"""A job moves to another cluster, with its code."""

import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from support import expect_no_tables, within

import allback


@allback.task
def fan_out(cx, gate):
    with cx.scope(add_up):
        for n in range(20):
            table = cx.put(bytes(n))
            cx.spawn(measure, table, table.id, gate)


@allback.task
def measure(cx, table, first_id, gate):
    assert table.id == first_id
    if os.path.exists(gate):
        cx.emit(len(cx.map(table)))
    else:
        time.sleep(0.02)
        cx.spawn(measure, table, first_id, gate)


@allback.task
def add_up(cx):
    return sum(cx.results())


def test_a_suspended_job_is_not_taken_for_done_and_goes_on_in_another_cluster(tmp_path_factory):
    gate, place = (tmp_path_factory.mktemp("away") / name for name in ("gate", "copy"))
    with allback.LocalCluster(2) as cluster:
        job = cluster.submit("job", fan_out, str(gate))
        within(60, lambda: job.status().tasks > 5)
        assert cluster.back_up("job", place) > 0
        assert job.status().verdict is None
        cluster.suspend("job", place, grace=1)
        with pytest.raises(allback.JobSuspended, match=str(place)):
            job.wait()
        with pytest.raises(allback.JobSuspended):
            list(job.results())
        assert [(it.verdict, it.place) for it in cluster.jobs()] == [("suspended", str(place))]
        expect_no_tables(cluster)

    gate.touch()
    with allback.LocalCluster(3) as cluster:
        with pytest.raises(allback.AllbackError, match="no whole copy"):
            cluster.resume(gate.parent)
        job = cluster.resume(place)
        assert (job.name, list(job.results())) == ("job", [190])
        assert list(cluster.resume(str(place), name="again", program=fan_out).results()) == [190]
        expect_no_tables(cluster)


MENDS = """
import sys, time, allback
@allback.task
def solve(cx):
    answer = open("answer.txt").read()
    return answer or time.sleep(0.02) or cx.spawn(solve)
if __name__ == "__main__":
    client = allback.Client(sys.argv[1])
    program = solve if sys.argv[2] == "task" else allback.Program("mends.py").solve
    if sys.argv[3] == "suspend":
        client.submit("job", program)
        client.suspend("job", "../copy")
    else:
        print(*client.resume("../copy", program=program).results())
"""


@pytest.mark.parametrize("form", ["task", "Program"])
def test_a_resume_with_a_program_can_be_repeated_once_its_job_is_done(form, tmp_path_factory):
    (folder := tmp_path_factory.mktemp("away") / "project").mkdir()
    (folder / "mends.py").write_text(MENDS)
    with allback.LocalCluster(1) as cluster:

        def run(step, answer):
            (folder / "answer.txt").write_text(answer)
            words = [sys.executable, "mends.py", cluster.join, form, step]
            return subprocess.run(words, cwd=folder, capture_output=True, text=True, check=False)

        assert run("suspend", "").returncode == 0
        assert [run("resume", "proved").stdout for _ in range(2)] == ["proved\n"] * 2
        assert "resumed here before" in run("resume", "refuted").stderr


@allback.task
def wait_for(cx, begun, gate):
    open(begun, "w").close()
    while not os.path.exists(gate):
        time.sleep(0.02)
    cx.spawn(add_one)


@allback.task
def add_one(cx):
    return 1


def test_a_suspend_that_is_interrupted_lets_its_job_go_on(tmp_path_factory):
    begun, gate, place = (tmp_path_factory.mktemp("away") / it for it in ("begun", "gate", "copy"))
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with allback.LocalCluster(2) as cluster:
        job = cluster.submit("job", wait_for, str(begun), str(gate))
        within(60, begun.exists)
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGUSR1]).start()
            cluster.suspend("job", place, grace=60)
        signal.signal(signal.SIGUSR1, before)
        time.sleep(1)
        gate.touch()
        assert list(job.results()) == [1]
