import collections
import copy
import json
import pickle
import subprocess
import sys
from collections import OrderedDict

import numpy as np
import pytest
import tasks
from support import expect_no_tables, within
from tasks import Goal, call, echo, halve

import allback


def test_a_tree_is_counted_exactly(cluster):
    outcome = cluster.run(halve, 0, 2**16)
    assert outcome.counters == {"sum": sum(range(2**16)), "depth": 16}
    assert outcome.tasks == 2**17 - 1
    assert cluster.jobs() == []


def test_results_come_back_as_they_were(cluster):
    plain = [None, True, -(2**63), 2**64 - 1, 1.5, "é", [1, [2]], {"b": 1, "a": {}}]
    others = [2**64, (1, 2), b"x", {1: 2}, {3}, "\ud800", OrderedDict(a=1), np.int8(1)]
    lookalikes = [{"$pickle": "x", "tables": []}, {"value": 1, "tables": []}, ["x", []], [1, []]]
    values = [*plain, *others, *lookalikes]
    assert repr(cluster.run(echo, *values, named=1).results) == repr([*values, ("named", 1)])


def test_references_travel_inside_ordinary_arguments(cluster):
    goal = Goal("g", {"a": cluster.put(b"left"), "b": cluster.put(bytearray(b"right"))})
    [result] = cluster.run(call, tasks.read_goal, goal).results
    assert result.name == "g"
    assert cluster.map(result.lemmas["both"]) == b"left right"
    assert copy.deepcopy(goal) == goal
    del goal, result
    expect_no_tables(cluster)


def test_part_of_a_table_is_read(cluster):
    table = cluster.put(bytes(300_000) + b"a lemma" + bytes(300_000))
    assert cluster.read(table, 300_000, 300_007) == b"a lemma"
    assert cluster.run(call, tasks.read_part, table, 300_002, 300_007).results == [b"lemma"]
    with pytest.raises(ValueError, match="not within"):
        cluster.read(table, 0, 700_000)
    del table
    expect_no_tables(cluster)


def test_numpy_views_a_table_in_place(cluster):
    table = cluster.put(np.ones((1000, 2000), np.float32)[:, ::2])
    assert table.nbytes == 4_000_000
    assert cluster.run(call, tasks.look_at_array, table).results == [[1e6, True, False]]
    view = np.frombuffer(cluster.map(table), np.float32)
    assert cluster.map(cluster.put(b"")) == b""
    del table
    expect_no_tables(cluster)
    assert view.sum() == 1e6


def test_a_task_puts_tables_side_by_side(cluster):
    assert cluster.run(call, tasks.put_side_by_side).results == [[b"\0", b"\2"]]
    expect_no_tables(cluster)


def test_files_and_writers_become_tables(cluster, tmp_path):
    numbers = np.arange(1_500_000)
    (tmp_path / "numbers").write_bytes(numbers.tobytes())
    assert cluster.map(cluster.put(tmp_path / "numbers")) == numbers.tobytes()
    assert cluster.map(cluster.put(numbers)) == numbers.tobytes()
    writer = cluster.writer()
    pickle.dump(numbers, writer)
    assert (pickle.loads(cluster.map(cluster.put(writer))) == numbers).all()
    with pytest.raises(ValueError, match="has been put"):
        writer.write(b"more")
    with pytest.raises(FileNotFoundError):
        cluster.put(tmp_path / "missing")


def test_a_reference_cannot_be_pickled_elsewhere(cluster):
    with pytest.raises(allback.UncountedReference, match="pin it"):
        pickle.dumps([cluster.put(b"x")])
    with pytest.raises(allback.JobFailed, match="UncountedReference"):
        cluster.run(call, tasks.smuggle)


def test_a_reference_in_a_dead_cycle_is_freed_on_an_idle_worker(cluster):
    cluster.run(call, tasks.leave_a_cycle)
    expect_no_tables(cluster)


def test_a_pin_outlives_its_client(cluster):
    with allback.Client(cluster.join) as client:
        client.pin("axioms", client.put(b"a = a"))
    assert cluster.map(cluster.pinned("axioms")) == b"a = a"
    cluster.unpin("axioms")
    with pytest.raises(allback.NotFound):
        cluster.pinned("axioms")
    with pytest.raises(allback.AllbackError, match="closed"):
        client.jobs()
    expect_no_tables(cluster)


def test_a_failed_verdict_has_the_traceback(cluster):
    job = cluster.submit("divide", call, tasks.divide, 0)
    status = job.wait(check=False)
    assert (status.verdict, status.counters["lost"]) == ("failed", 0)
    for words in ["tasks.py", "in divide", "1 / by", "ZeroDivisionError"]:
        assert words in status.reason
    assert status.reason.startswith("task `call` at depth 0: Traceback")
    assert "_worker.py" not in status.reason
    with pytest.raises(allback.JobFailed):
        list(job.results())
    job.delete()


@pytest.mark.parametrize(
    ("args", "words"),
    [
        ((tasks.recurse, ""), "(?s)Traceback.*the very end"),
        ((tasks.leave,), "SystemExit: 3"),
        ((allback.Context.add, "x", -1), "OverflowError"),
        ((allback.Context.add, ""), "ValueError: a name must have"),
    ],
)
def test_no_exception_harms_the_worker(cluster, args, words):
    with pytest.raises(allback.JobFailed, match=words):
        cluster.run(call, *args)
    assert all(bank["totals"]["fenced"] == 0 for bank in cluster.status()["banks"])


def test_a_rerun_does_not_double_what_was_flushed(cluster, tmp_path):
    outcome = cluster.run(call, tasks.flush_then_fail_once, tmp_path / "failed")
    assert (outcome.results, outcome.counters) == (["child"], {"runs": 1})


def test_equal_keys_meet(cluster):
    keys = [*range(-5, 5), *"abcdefghij"]
    met = set(cluster.run(call, tasks.visit, None, keys * 2).results)
    assert len(met) == len(keys)
    assert len({worker for _, worker in met}) > 1


def test_a_job_is_known_by_name_and_can_be_cancelled(cluster, tmp_path):
    note = tmp_path / "note"
    job = cluster.submit("long", tasks.until_cancelled, str(note))
    cluster.submit("long", tasks.until_cancelled, str(note))
    with pytest.raises(allback.Refused):
        cluster.submit("long", echo)
    with pytest.raises(TimeoutError):
        job.wait(0.2)
    within(30, note.exists)
    assert job.status().verdict is None
    assert "1 share in tasks" in job.explain()
    cluster.job("long").cancel()
    with pytest.raises(allback.JobCancelled):
        job.wait()
    within(5, lambda: note.read_text() == "noticed")
    job.delete()
    with pytest.raises(allback.NotFound):
        job.status()


def test_the_command_line_submits_and_reads_json(cluster):
    submit = ["submit", "cli", "echo", '[{"a": [1]}]', "--wait", "--json", "--join", cluster.join]
    output = subprocess.check_output([sys.executable, "-m", "allback", *submit])
    assert json.loads(output.splitlines()[0])["result"] == {"a": [1]}
    cluster.job("cli").delete()
    job = cluster.submit_json("json", "halve", {"low": 0, "high": 4})
    assert job.wait().counters["sum"] == 6
    job.delete()


def test_bad_input_is_refused(cluster):
    with pytest.raises(ValueError, match="put it in a table"):
        cluster.run(echo, bytes(2 << 20))
    with pytest.raises(allback.Unreachable):
        allback.Client("127.0.0.1:1", timeout=0.2)
    with pytest.raises(TypeError, match="move it to the top"):
        allback.task(lambda cx: None)
    with pytest.raises(ValueError, match="tasks has a task called echo"):
        allback.task(name="echo")(test_bad_input_is_refused)


def test_a_task_of_another_signature_or_version_waits_and_the_status_says_why(cluster):
    def renamed(cx, other):
        pass

    def waiting():
        return [wait["need"]["Worker"] for wait in cluster.status()["waits"]]

    for name, task in [
        ("echo", allback.Task(renamed, "echo")),
        ("echo", allback.Task(echo.function, "echo", version=2)),
        ("stranger", allback.Task(echo.function, "stranger")),
    ]:
        job = cluster.submit("unmatched", task, 1)
        [tasks] = within(30, waiting)
        assert (tasks["name"], len(tasks["others"])) == (name, name == "echo")
        job.cancel()
        within(30, lambda job=job: job.status().verdict)
        job.delete()


def test_the_fields_of_an_annotated_class_are_part_of_the_shape():
    def shape(*fields):
        def function(cx, goals):
            pass

        function.__annotations__["goals"] = list[collections.namedtuple("Goal", fields)]
        return allback.Task(function, "goals")._type

    assert shape("low", "high") == shape("low", "high") != shape("high", "low")


def test_what_one_worker_does_between_tasks():
    with allback.LocalCluster(1, modules=["tasks"], ship=False) as cluster:
        priorities = [3, -1, 7, 0, 5]
        results = cluster.run(call, tasks.spawn_by_priority, priorities).results
        assert [label for _, label in sorted(results)] == sorted(priorities, reverse=True)

        cluster.run(call, tasks.keep, cluster.put(b"kept"))
        assert cluster.run(call, tasks.take_kept).results == [b"kept"]
        expect_no_tables(cluster)

        job = cluster.submit("stale", call, tasks.use_an_old_context)
        status = job.wait()
        assert (status.requeued, status.counters["stale"]) == (1, 0)
