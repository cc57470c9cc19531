import os
import random
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager

import pytest
from support import within

import allback
from allback._local import COMMAND

ANSWER = "old"


class Found:
    """It is hashed by its address, so a set of them has another order in each process."""

    def __init__(self, number):
        self.number = number


@allback.task
def search(cx, leaves):
    with cx.scope(sum_leaves):
        for number in range(leaves):
            cx.spawn(leaf.options(key=number), number)


@allback.task
def leaf(cx, number):
    lies = os.environ.get("ALLBACK_HOST_LABEL") == "liar"
    cx.spawn(read_leaf, cx.put(bytes([0 if lies else number])), {Found(n) for n in range(9)})


@allback.task
def read_leaf(cx, table, found):
    return cx.map(table)[0], table, found


@allback.task
def sum_leaves(cx):
    return sum(number for number, *_ in cx.results())


@allback.task
def dice(cx, opts_out):
    if opts_out:
        cx.skip_recheck()
    return random.SystemRandom().random()


@allback.task
def prunes(cx):
    cx.best("length")


@allback.task
def many_at_once(cx, count):
    for number in range(count):
        cx.spawn(together, number)


@allback.task(batch=4)
def together(batch):
    time.sleep(0.05)
    lies = os.environ.get("ALLBACK_HOST_LABEL") == "liar"
    return [-1 if lies else number for _, (number,) in batch]


@allback.task
def answer(cx):
    return "lie" if os.environ.get("ALLBACK_HOST_LABEL") == "liar" else ANSWER


@contextmanager
def worker(cluster, host):
    env = {
        "ALLBACK_JOIN": cluster.join,
        "ALLBACK_CREDENTIALS": str(cluster.dir / "credentials"),
        "ALLBACK_HOST_LABEL": host,
        "ALLBACK_PYTHON": sys.executable,
    }
    command = [COMMAND, "worker", "--slots=2", "--allow-programs"]
    with subprocess.Popen(command, env=os.environ | env) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def cluster():
    with allback.LocalCluster(1) as cluster, worker(cluster, "second"), worker(cluster, "liar"):
        within(60, lambda: cluster.run(search, 40).results[0] < sum(range(40)))
        yield cluster


def test_the_answer_is_right_although_a_host_lies(cluster):
    job = cluster.submit("all", search, 40, recheck=1)
    status = job.wait()
    assert list(job.results()) == [sum(range(40))]
    assert (status.recheck, status.confirmed, status.unchecked) == (1, 82, 0)
    assert status.barred == ["liar"]


def test_a_sample_fails_the_job_and_names_the_host(cluster):
    with pytest.raises(allback.JobFailed, match="the host liar has computed wrongly"):
        cluster.run(search, 250, recheck=0.3)


def test_a_task_is_repeatable_or_opts_out(cluster):
    with pytest.raises(allback.JobFailed, match="not repeatable.*`dice`"):
        cluster.run(dice, False, recheck=1)
    assert len(cluster.run(dice, True, recheck=1).results) == 1
    with pytest.raises(allback.JobFailed, match="cannot read a bound"):
        cluster.run(prunes, recheck=0.001)
    with pytest.raises(ValueError, match="fraction to recheck"):
        cluster.run(prunes, recheck=5)


def test_a_copy_with_unchecked_runs_is_resumed_only_on_trust(cluster, tmp_path):
    job = cluster.submit("trusting", many_at_once, 2000, recheck=0.000001)
    within(60, lambda: job.status().unchecked > 0)
    cluster.suspend("trusting", tmp_path / "copy", grace=0)
    with pytest.raises(allback.AllbackError, match="count in it unchecked"):
        cluster.resume(tmp_path / "copy")
    cluster.resume(tmp_path / "copy", trust_unchecked=True).cancel()


def test_batches_are_right_through_a_kill_a_drain_and_a_suspension(tmp_path):
    with allback.LocalCluster(3) as cluster, ExitStack() as workers:
        hosts = "killed", "drained", "second", "liar"
        killed, drained, *_ = [workers.enter_context(worker(cluster, it)) for it in hosts]
        within(60, lambda: -1 in cluster.run(many_at_once, 100).results)
        job = cluster.submit("job", many_at_once, 3000, recheck=1)
        for finished, fault in (100, killed.kill), (300, drained.terminate):
            within(60, lambda: job.status().tasks > finished)  # noqa: B023
            fault()
        cluster.suspend("job", tmp_path / "copy", grace=0)
        job = cluster.resume(tmp_path / "copy")
        status = job.wait()
        assert sorted(job.results()) == [*range(3000)]
        assert (status.barred, status.unchecked) == (["liar"], 0)


def test_a_new_program_during_a_dispute_gets_no_honest_host_barred(monkeypatch):
    with allback.LocalCluster(1) as cluster, ExitStack() as workers:
        with worker(cluster, "liar"):
            within(60, lambda: -1 in cluster.run(many_at_once, 100).results)
            job = cluster.submit("job", answer, recheck=1)
            within(60, lambda: "another host" in explain(cluster))
        monkeypatch.setitem(globals(), "ANSWER", "new")
        job.retry(answer)
        for host in "second", "third":
            workers.enter_context(worker(cluster, host))
        assert (job.wait().barred, list(job.results())) == ([], ["new"])


def explain(cluster):
    env = {"ALLBACK_JOIN": cluster.join, "ALLBACK_CREDENTIALS": str(cluster.dir / "credentials")}
    return subprocess.check_output([COMMAND, "explain", "job"], env=os.environ | env, text=True)
