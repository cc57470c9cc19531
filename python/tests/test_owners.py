"""A job's owner, weight, most slots and deadline."""

import time
from datetime import UTC, datetime, timedelta
from itertools import pairwise

import pytest

import allback


@allback.task
def naps(cx, count):
    for _ in range(count):
        cx.spawn(nap)


@allback.task
def nap(cx):
    began = time.time()
    time.sleep(0.02)
    return began, time.time()


@allback.task
def weigh(cx, weight):
    return weight


@pytest.fixture(scope="module")
def shipping():
    with allback.LocalCluster(3) as cluster:
        yield cluster


def test_a_paused_job_is_updated_and_then_keeps_to_its_slots(shipping):
    date = datetime(2100, 1, 1, tzinfo=UTC)
    job = shipping.submit("naps", naps, 20, owner="acme", max_slots=0, deadline=date)
    assert (job.status().max_slots, job.status().deadline) == (0, date)
    job.update(max_slots=1, weight=0.5, deadline=None)
    status = shipping.submit("naps", naps, 20, owner="acme", max_slots=0, deadline=date).wait()
    assert (status.owner, status.weight, status.max_slots, status.deadline) == (
        "acme",
        0.5,
        1,
        None,
    )
    runs = sorted(job.results())
    assert len(runs) == 20
    assert all(ended <= began for (_, ended), (began, _) in pairwise(runs))
    with pytest.raises(allback.Refused, match="has ended"):
        job.update(weight=2)


def test_a_run_fails_at_its_deadline(shipping):
    with pytest.raises(allback.JobFailed, match="deadline"):
        shipping.run(nap, max_slots=0, deadline=timedelta(seconds=0.2))


def test_a_keyword_that_the_task_takes_is_its_own(shipping, monkeypatch):
    monkeypatch.setenv("ALLBACK_OWNER", "acme")
    job = shipping.with_job_options(weight=2).submit("weigh", weigh, weight=7)
    assert list(job.results()) == [7]
    assert (job.status().weight, job.status().owner) == (2, "acme")
    assert shipping.submit("plain", weigh, weight=7).status().weight == 1


def test_a_task_by_name_never_swallows_a_setting(shipping):
    solve, goal = allback.json_task("solve"), allback.prover_task("goal")
    for task, argument in (solve, {"weight": 7}), (goal, "1 -4 0"):
        status = shipping.submit(task.name, task, argument, owner="acme", max_slots=0).status()
        assert (status.owner, status.max_slots, status.weight) == ("acme", 0, 1)
    with pytest.raises(TypeError, match="give the fields as one dict"):
        shipping.submit("either", solve, cube=[1], max_slots=0)


@pytest.mark.parametrize(
    "setting",
    [{"weight": 0}, {"max_slots": -1}, {"deadline": 2e9}, {"deadline": float("nan")}],
)
def test_a_bad_setting_is_refused_at_once(shipping, setting):
    with pytest.raises(ValueError, match=next(iter(setting))):
        shipping.submit("bad", nap, **setting)
