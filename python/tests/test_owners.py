"""A job's owner, weight and deadline."""

import asyncio
import time
from datetime import UTC, datetime, timedelta

import pytest

import allback


@allback.task
def nap(cx):
    time.sleep(0.02)
    cx.spawn(nap)


@allback.task
def weigh(cx, weight):
    return weight


@pytest.fixture(scope="module")
def shipping():
    with allback.LocalCluster(3) as cluster:
        yield cluster


def test_a_repeat_does_not_undo_an_update(shipping):
    date = datetime(2100, 1, 1, tzinfo=UTC)
    job = shipping.submit("naps", nap, owner="acme", deadline=date)
    assert job.status().deadline == date
    job.update(weight=0.5, deadline=None)
    status = shipping.submit("naps", nap, owner="acme", deadline=date).status()
    assert (status.owner, status.weight, status.deadline) == ("acme", 0.5, None)
    job.cancel()
    with pytest.raises(allback.Refused, match="has ended"):
        job.update(weight=2)


def test_a_run_fails_at_its_deadline(shipping):
    with pytest.raises(allback.JobFailed, match="deadline"):
        shipping.run(nap, deadline=timedelta(seconds=0.2))


def test_asyncio_takes_the_settings_too(shipping):
    job = asyncio.run(shipping.submit_async("async", weigh, 7, owner="acme"))
    assert job.wait().owner == "acme"


def test_a_keyword_that_the_task_takes_is_its_own(shipping, monkeypatch):
    monkeypatch.setenv("ALLBACK_OWNER", "acme")
    job = shipping.with_job_options(weight=2).submit("weigh", weigh, weight=7)
    assert list(job.results()) == [7]
    assert (job.status().weight, job.status().owner) == (2, "acme")
    assert shipping.submit("plain", weigh, weight=7).status().weight == 1


def test_a_task_by_name_never_swallows_a_setting(shipping):
    solve, goal = allback.json_task("solve"), allback.prover_task("goal")
    for task, argument in (solve, {"weight": 7}), (goal, "1 -4 0"):
        status = shipping.submit(task.name, task, argument, owner="acme").status()
        assert (status.owner, status.weight) == ("acme", 1)
    with pytest.raises(TypeError, match="give the fields as one dict"):
        shipping.submit("either", solve, cube=[1], weight=2)


@pytest.mark.parametrize(
    "setting",
    [{"weight": 0}, {"deadline": 2e9}, {"deadline": float("nan")}],
)
def test_a_bad_setting_is_refused_at_once(shipping, setting):
    with pytest.raises(ValueError, match=next(iter(setting))):
        shipping.submit("bad", nap, **setting)
