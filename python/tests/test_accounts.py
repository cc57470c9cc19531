"""Scopes, tables that contain references, and objects that are stored elsewhere."""

import time
from pathlib import Path

import pytest
import tasks
from support import expect_no_tables, within
from tasks import call

import allback


def test_continuations_add_up_a_recursion(cluster):
    assert cluster.run(tasks.fibonacci, 20).results == [6765]


def test_scopes_nest_in_one_task(cluster):
    inside = [("empty", False, []), ("inner", False, [2, 3]), 1]
    assert cluster.run(call, tasks.nest).results == [5, ("outer", False, inside)]


def test_scopes_that_go_to_the_bank_in_parts_are_exact(cluster):
    jobs = [cluster.submit(f"large-scope-{n}", call, tasks.large_scope) for n in range(4)]
    assert [list(job.results()) for job in jobs] == [[20_000_000]] * 4


def test_a_scope_is_cancelled_alone(cluster):
    [(_, was_cancelled, [proof])] = cluster.run(call, tasks.either).results
    assert was_cancelled and cluster.map(proof) == b"qed"


@pytest.mark.parametrize(
    ("misuse", "words"),
    [
        (tasks.flush_in_scope, "flush after it"),
        (allback.Context.cancel_scope, "in no scope"),
        (allback.Context.results, "not the continuation"),
    ],
)
def test_misuse_is_named(cluster, misuse, words):
    with pytest.raises(allback.JobFailed, match=words):
        cluster.run(call, misuse)


def test_a_table_keeps_those_inside_it(cluster):
    rest = [cluster.put(b"head", cluster.run(call, tasks.build_list, 3).results)]
    items = []
    while rest:
        items.append(bytes(cluster.map(rest[0])))
        rest = cluster.references(rest[0])
    assert items == [b"head", b"\2", b"\1", b"\0"]
    expect_no_tables(cluster)


def test_a_file_is_removed_after_its_last_reference(cluster, tmp_path):
    theirs, ours = str(tmp_path / "theirs"), str(tmp_path / "ours")
    files = cluster.run(call, tasks.make_file, theirs).results
    files.append(cluster.put_object(ours, tasks.remove, path=ours))
    Path(ours).touch()
    assert [bytes(cluster.map(file)).decode() for file in files] == [theirs, ours]
    time.sleep(1)
    assert len(list(tmp_path.iterdir())) == 2
    del files
    within(30, lambda: not list(tmp_path.iterdir()))
