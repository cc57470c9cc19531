"""Tasks that share a batch."""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import batched
import pytest
from batched import fan, flood, guarded, score, score_here, wrong
from support import within

import allback

FINE = ["fine"] * 7


@pytest.fixture(scope="module", params=[True, False], ids=["shipped", "installed"])
def cluster(request):
    options = {"pools": {"model": 1}, "modules": ["batched"], "ship": request.param}
    with allback.LocalCluster(1, **options) as cluster:
        yield cluster


@pytest.fixture
def program(cluster, tmp_path):
    """The same tasks, in processes that jobs share. In a folder of its own, no other test changes the program."""
    (tmp_path / "src").mkdir()
    return allback.Program(shutil.copy(batched.__file__, "src")) if cluster._ship else batched


def sizes(outcome, tasks):
    """The size of each task's batch, after a look that exactly these have counted."""
    counted = sorted(n for n, size, _ in outcome.results if size != "gave up")
    assert counted == [*tasks]
    assert (outcome.counters["runs"], outcome.counters["sum"]) == (len(counted), sum(counted))
    return {n: size for n, size, _ in outcome.results}


def test_one_slot_runs_full_batches_in_one_process_and_then_the_rest(cluster):
    outcome = cluster.run(fan, ["fine"] * 19)
    assert sorted(sizes(outcome, range(19)).values()) == [3] * 3 + [8] * 16
    assert len({pid for *_, pid in outcome.results}) == 1


def test_each_task_has_its_own_tables(cluster):
    outcome = cluster.run(fan, ["puts"] * 8)
    assert set(sizes(outcome, range(8)).values()) == {8}
    assert all(bytes(cluster.map(it)) == f"table {n}".encode() for n, _, it in outcome.results)


def test_an_exception_among_the_results_fails_only_its_task_and_spares_the_process(cluster):
    outcome = cluster.run(fan, [*FINE, "stumbles"])
    assert sizes(outcome, range(8)) == dict.fromkeys(range(7), 8) | {7: 1}
    assert len({pid for *_, pid in outcome.results}) == 1
    outcome = cluster.run(guarded, [*FINE, "errs"])
    assert sizes(outcome, range(7)) == dict.fromkeys(range(7), 8) | {7: "gave up"}
    with pytest.raises(allback.JobFailed, match="ValueError: 7 is no good"):
        cluster.run(fan, [*FINE, "errs"])


@pytest.mark.parametrize("order", ["raises", "crashes"])
def test_a_task_that_ends_its_whole_batch_is_found_out_alone(cluster, order):
    outcome = cluster.run(guarded, [*FINE, order])
    assert sizes(outcome, range(7)) == dict.fromkeys(range(7), 1) | {7: "gave up"}


@pytest.mark.parametrize("others", ["fine", "limited"])
def test_only_the_task_that_hangs_is_over_its_limit(cluster, others):
    outcome = cluster.run(fan, [others] * 7 + ["hangs limited"])
    assert sizes(outcome, range(7)) == dict.fromkeys(range(7), 1) | {7: "gave up"}


def test_a_task_that_is_cancelled_leaves_the_others_their_batch(cluster, tmp_path):
    outcome = cluster.run(fan, [*FINE, f"doomed {tmp_path / 'begun'}"])
    assert sizes(outcome, range(7)) == dict.fromkeys(range(7), 8)


def test_a_function_that_returns_for_one_cancelled_task_has_not_finished_the_others(
    cluster, tmp_path
):
    assert cluster.run(batched.fan_quitters, str(tmp_path / "begun")).counters == {"rows": 3}


@pytest.mark.parametrize("how", ["returns", "saves"])
def test_a_job_that_is_suspended_leaves_no_work_undone_in_a_batch_that_it_shares(
    cluster, program, tmp_path, how
):
    arguments = program.leaver.options(pool="model"), how, str(tmp_path / "begun")
    other, _ = (cluster.submit(f"{name} {how}", *arguments) for name in ("other", "suspended"))
    within(60, (tmp_path / "begun").exists)
    cluster.suspend(f"suspended {how}", tmp_path / "copy", grace=60)
    assert other.wait().counters == {"rows": 1}


def test_a_batch_costs_one_slot(cluster, program):
    cluster.run(program.fan, ["fine"] * 8)
    began = time.monotonic()
    outcome = cluster.run(program.fan, ["slow"] * 8)
    elapsed = time.monotonic() - began
    assert set(sizes(outcome, range(8)).values()) == {8}
    # The job does one thing at a time, and a second slot for its batch would cost 0.8 s more.
    assert 0.8 <= outcome.slot_seconds < elapsed + 0.4


def test_a_worker_asks_for_enough_tasks_to_fill_its_batches(cluster):
    runs = [cluster.run(flood, 256).counters for _ in range(3)]
    assert [it["rows"] for it in runs] == [256] * 3
    assert sum(it["passes"] for it in runs) <= 28


def test_a_model_that_is_killed_is_started_again(cluster, tmp_path):
    outcome = cluster.run(fan, ["fine"] * 31 + [f"dies {tmp_path / 'marker'}"])
    assert sorted(sizes(outcome, range(32)).values()) == [1] * 8 + [8] * 24


def test_jobs_of_one_program_share_a_batch_unless_their_owners_differ(cluster, program):
    if not cluster._ship:
        pytest.skip("it ships a program")
    first = program.score.options(pool="model")
    clients = [cluster.with_job_options(owner=it) for it in ["a"] * 3 + ["b"]]
    [it.run(first, 0, "fine") for it in clients[2:]]
    with ThreadPoolExecutor() as jobs:
        outcomes = jobs.map(lambda n: clients[n].run(first, n, "fine"), range(4))
        assert [sizes(it, [n])[n] for n, it in enumerate(outcomes)] == [3, 3, 3, 1]


def test_a_call_is_a_batch_of_one(cluster):
    assert sizes(cluster.run(score_here), [5]) == {5: 1}


@pytest.mark.parametrize(
    ("how", "error"),
    [
        ([], "gave 0 results for 1"),
        ("x", "must return a list"),
        (None, "must return a list"),
        ("changed", "has changed"),
    ],
)
def test_results_that_cannot_be_matched_with_the_tasks_are_an_error(cluster, how, error):
    with pytest.raises(allback.JobFailed, match=error):
        cluster.run(wrong, how)


def test_keywords_are_an_error(cluster):
    with pytest.raises(allback.JobFailed, match="takes no keyword arguments"):
        cluster.run(score, n=1)


def test_bad_settings_are_refused_at_once():
    for settings in {"batch": 0}, {"batch": 2.0}, {"batch": 1025}, {"batch": 2, "wait": -1}:
        with pytest.raises(ValueError, match="must be"):
            allback.task(**settings)
    with pytest.raises(TypeError, match="only a task with a `batch`"):
        allback.task(wait=1)
    with pytest.raises(TypeError, match="must have one parameter"):
        allback.task(batch=2)(sizes)


def test_the_guided_search_proves_the_odd_sizes():
    example = Path(__file__).parents[2] / "examples/guided.py"
    lines = subprocess.check_output([sys.executable, example, "3", "4", "5"], text=True)
    *answers, figures = lines.splitlines()
    assert answers == ["size 3: a theorem", "size 4: no theorem", "size 5: a theorem"]
    goals, _, _, passes, *_ = figures.split()
    assert int(goals) > 4 * int(passes)
