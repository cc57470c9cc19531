"""Calls whose outcome must be exact, and the same whether or not their task is shipped."""

import math
import os
import pickle
import signal
import subprocess
import tracemalloc
import uuid
from base64 import b64encode

import pytest
import tasks
from support import is_gone, pids, within
from tasks import call
from test_scripts import started, write

import allback

KEYS = [1, b"\xff1", "1", "", "é :\n\x1b41", b"\xfe\x00", (1,), b"\xffallback.python:1", "x31"]


@pytest.fixture(scope="module")
def shipping(cluster):
    credentials = cluster.dir / "credentials"
    credentials = credentials if credentials.exists() else None
    with allback.Client(cluster.join, credentials=credentials, ship=True) as client:
        yield client


@pytest.fixture(params=["cluster", "shipping"])
def client(request):
    return request.getfixturevalue(request.param)


def test_each_write_to_a_table_stays_whole(client):
    assert client.run(call, tasks.write_from_threads).results == [8]


def test_a_descriptors_path_is_the_tasks_own(client):
    assert client.run(call, tasks.put_a_descriptor).results == [b"right"]


@pytest.mark.parametrize("how", ["threads of the block", "coroutines of the block"])
def test_what_a_block_starts_spawns_into_its_scope(client, how):
    assert sorted(client.run(call, tasks.spawn_from_threads, how).results) == [2, 10]


@pytest.mark.parametrize("how", ["overlapping blocks", "beside a block", "unfinished block"])
def test_a_spawn_whose_scope_is_unclear_fails_the_job(client, how):
    with pytest.raises(allback.JobFailed, match="with cx.scope"):
        client.run(call, tasks.spawn_from_threads, how)


@pytest.mark.parametrize("kind", ["futures", "multiprocessing"])
def test_a_pool_spawns_into_the_block_that_gave_it_the_work(client, kind):
    assert sorted(client.run(call, tasks.spawn_from_a_pool, kind).results) == [2, 4, 6, 10]


def test_a_new_thread_is_not_the_blocks_if_another_has_started_it(client):
    with pytest.raises(allback.JobFailed, match="with cx.scope"):
        client.run(call, tasks.spawn_from_an_outsiders_thread)


def test_a_caught_alarm_gives_no_call_the_answer_of_another(shipping):
    tables = shipping.put(b"first"), shipping.put(b"second")
    assert shipping.run(call, tasks.map_after_an_alarm, *tables).results == [b"second"]


def test_tags_that_differ_do_not_collide(client):
    outcome = client.run(call, tasks.spawn_each_once, KEYS * 2)
    assert sorted(outcome.results) == sorted(map(repr, KEYS))


def test_a_lemma_is_found_by_its_statement(client):
    job = client.submit_keeping_lemmas("lemmas", call, tasks.wait_for_all, KEYS)
    job.wait()
    found = [job.lemma(key) for key in KEYS]
    job.delete()
    assert found == [([repr(key)], False) for key in KEYS]


def test_results_pass_through_a_scope_as_they_are(client):
    values = [0.1, -0.0, 1e300, math.inf, 2**64, "é\n\x7f\u2028", b"\n\x1b0a", {"$pickle": "x"}]
    values += [{"value": 1, "tables": []}, {"b": 1, "a": [2.0]}, bytes(500_000)]
    outcome = client.run(call, tasks.echo_through_a_scope, values)
    assert sorted(map(repr, outcome.results)) == sorted(map(repr, [*values, values]))


def test_odd_calls_end_alike(cluster, shipping):
    here, there = (it.run(call, tasks.try_odd_calls) for it in (cluster, shipping))
    assert (there.results, there.counters) == (here.results, here.counters)


def test_a_full_disk_is_not_blamed_on_a_shipped_task(shipping, tmp_path):
    outcome = shipping.run(call, tasks.put_while_files_cannot_grow, tmp_path / "runs")
    assert outcome.results == [(1 << 20, 1 << 20)]


def test_a_forked_child_can_be_terminated_and_cannot_lose_a_count(client):
    assert client.run(call, tasks.terminate_a_child).results == [-signal.SIGTERM]
    assert client.run(call, tasks.count_in_a_child).results == [1]


def test_a_forked_child_that_leaves_the_task_does_not_speak_for_it(client):
    job = client.submit("fork", call, tasks.exit_in_a_child)
    status = job.wait(30)
    results = list(job.results())
    job.delete()
    assert (results, status.counters["runs"], status.requeued) == ([[0, 3, 1]], 1, 0)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_task_uses_a_pool_of_processes(client, method):
    assert client.run(call, tasks.use_a_pool, method).results == [[1, 4, 9]]


def test_a_forked_child_ends_with_its_worker(tmp_path):
    note = tmp_path / "note"
    with allback.LocalCluster(1, modules=["tasks"], ship=False) as cluster:
        job = cluster.submit("fork", call, tasks.fork_and_stay, note)
        worker, child = map(int, within(60, lambda: note.exists() and note.read_text()).split())
        os.kill(worker, signal.SIGKILL)
        within(20, lambda: is_gone(child))
        job.wait(60)


@pytest.mark.parametrize(
    ("item", "times"),
    [([False], 1_040_000), ([-6.097555160522461e-05], 340_000), (b"\n", 1_040_000)],
)
def test_a_result_may_be_as_large_as_its_limit(client, item, times):
    assert client.run(tasks.repeat, item, times).results == [item * times]


def test_arguments_may_be_as_large_as_their_limit(client):
    data = b"\n\x1b0a\x1b" * 208_000
    assert client.run(tasks.repeat, None, None, data).results == [data]


def test_a_result_may_have_the_keys_of_a_reference(client):
    result = [{"table_index": 0, "len": 1, "nesting": 2}]
    assert client.run(tasks.repeat, result, 1).results == [result]


def test_results_go_on_after_ctrl_c(cluster):
    job = cluster.submit("fragile", call, tasks.emit_fragile)
    results = job.results()
    assert next(results) == "first"
    with pytest.raises(KeyboardInterrupt):
        next(results)
    assert list(results) == ["fragile", "last"]
    job.delete()


def test_a_wait_ends_in_time_while_the_bank_is_away():
    with allback.LocalCluster(1) as cluster:
        job = cluster.submit_json("job", "stranger", None)
        replicas = pids(cluster.dir, "bank")
        for pid in replicas:
            os.kill(pid, signal.SIGSTOP)
        wake = f"read -r _; kill -CONT {' '.join(map(str, replicas))}"
        with (
            subprocess.Popen(["sh", "-c", wake], stdin=subprocess.PIPE),
            pytest.raises(TimeoutError),
        ):
            job.wait(0.1)


def join_env(cluster):
    credentials = cluster.dir / "credentials"
    env = {"ALLBACK_CREDENTIALS": str(credentials)} if credentials.exists() else {}
    return {**os.environ, **env, "ALLBACK_JOIN": cluster.join}


def test_no_json_is_taken_for_a_pickle(cluster, tmp_path):
    pickle = f"cos\nmkdir\n(V{tmp_path}/marker\ntR."
    echo = 'echo allback 2 parrot; while read -r _ n _ _ _ it; do printf "$n emit : %s\\n$n done\\n" "$it"; done'
    worker = ["-m", "allback", "worker", "--slots=1", "--", "sh", "-c", echo]
    with started(*worker, env=join_env(cluster)) as prover:
        for data in [
            {"$pickle": b64encode(pickle.encode()).decode()},
            {"$pickle": pickle, "tables": []},
            {"$pickle": list(pickle.encode()), "tables": []},
        ]:
            job = cluster.submit_json("parrot", "parrot", data)
            results = list(job.results())
            job.delete()
            assert results == [data] and not (tmp_path / "marker").exists()
        prover.terminate()
        prover.wait()


LATE = """
import allback

@allback.task
def answer(cx):
    return 42

if __name__ == "__main__":
    client = allback.Client(ship=%s)
    client.submit("job", answer)
    print(*client.job("job").results())
"""


@pytest.mark.parametrize("ship", [True, False])
def test_a_job_is_accepted_for_workers_that_come_only_once_a_task_waits(tmp_path, ship):
    """As under Slurm: only workers that keep tables are there at first."""
    script = write(tmp_path, LATE % ship, "late.py")
    with allback.LocalCluster(1, modules=[str(script)]) as cluster:
        [worker] = pids(cluster.dir, "worker")
        os.kill(worker, signal.SIGSTOP)
        within(30, lambda: not cluster.status()["banks"][0]["workers"])
        env = join_env(cluster)
        with (
            started("-m", "allback", "worker", "--dir=tables", "--tables-only", env=env),
            started(script, env=env) as client,
        ):
            within(60, lambda: cluster.jobs() or client.poll())
            os.kill(worker, signal.SIGCONT)
            assert client.stdout.read() == "42\n"


@pytest.mark.parametrize("other", [b"", pickle.PickleBuffer(bytearray())])
def test_an_empty_buffer_beside_a_set_changes_no_argument(client, other):
    given = [pickle.PickleBuffer(bytearray()), other, {1}]
    job = client.submit(f"empty-{uuid.uuid4()}", tasks.repeat, given, 1)
    [got] = job.results()
    job.delete()
    assert repr(got) == repr(pickle.loads(pickle.dumps(given, 5)))


def test_members_of_a_set_that_share_much_take_little_memory(client):
    text = "axiom " * 50_000
    given = [{(text, number) for number in range(2000)}]
    tracemalloc.start()
    try:
        job = client.submit(f"lemmas-{uuid.uuid4()}", tasks.repeat, given, 0)
        assert tracemalloc.get_traced_memory()[1] < 2000 * len(text) / 10
    finally:
        tracemalloc.stop()
    assert list(job.results()) == [[]]
    job.delete()


def test_a_submit_can_be_repeated_with_a_set_whose_members_share_their_axioms(client):
    axioms, name = tuple(range(1000)), f"goals-{uuid.uuid4()}"
    goals = {(axioms, number) for number in range(300)}
    # A set that was once larger has its members in another order.
    same = {*goals, *range(10_000)}
    for number in range(10_000):
        same.remove(number)
    assert [*same] != [*goals]
    client.submit(name, tasks.repeat, [goals], 0)
    job = client.submit(name, tasks.repeat, [same], 0)
    assert list(job.results()) == [[]]
    job.delete()


def test_a_forked_child_is_refused_its_parents_writer(client):
    assert client.run(call, tasks.write_in_a_child).results == [0]


def test_a_writer_that_a_forked_child_has_dropped_can_be_put(client):
    assert client.run(call, tasks.drop_a_writer_in_a_child).results == [b"once"]


def test_a_put_with_too_many_references_leaves_its_writer(client):
    assert client.run(call, tasks.put_after_a_refusal).results == [b"kept"]
    assert tasks.put_after_a_refusal(client) == b"kept"
