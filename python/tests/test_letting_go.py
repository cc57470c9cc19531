"""A task that goes through more tables than there is room for, with few of them at a time."""

import pytest
import tasks
from tasks import call

import allback


@pytest.fixture(scope="module")
def small():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ALLBACK_CACHE_DISK_BUDGET", "0")
        with allback.LocalCluster(
            2, memory_budget="8MiB", modules=["tasks"], ship=False
        ) as cluster:
            yield cluster


@pytest.fixture(params=[False, True], ids=["own", "shipped"])
def client(small, request):
    credentials = small.dir / "credentials"
    with allback.Client(small.join, credentials=credentials, ship=request.param) as client:
        yield client


def test_a_table_that_is_dropped_is_freed_while_its_task_runs(client, tmp_path):
    assert client.run(call, tasks.outlive_an_object, tmp_path / "object").results == [True]


def test_only_the_views_that_are_alive_count_toward_the_budget(client):
    assert client.run(call, tasks.scan, 6, 2 << 20).results == [[*range(6)] * 2]


@pytest.mark.parametrize("size", [10, 100_000])
def test_a_view_and_a_reference_outlive_each_other(client, size):
    assert sorted(client.run(call, tasks.use_what_is_left, size).results) == [1, 2, 3]


def test_a_finalizer_in_a_dead_cycle_can_use_its_table(client):
    assert client.run(call, tasks.use_a_table_in_a_dead_cycle).results == [b"abc"]
