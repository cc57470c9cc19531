import asyncio
import gc
import os
import signal
import threading
import time
from contextlib import contextmanager, suppress

import pytest
from serving import double, held, many, partly_wrong
from support import pids, within

import allback
from allback import _shipping


@pytest.fixture(scope="module")
def cluster():
    with allback.LocalCluster(3, modules=["serving"], ship=False) as cluster:
        yield cluster


def threads():
    return len(os.listdir("/proc/self/task"))


def another_client(cluster, **options):
    return allback.Client(cluster.join, credentials=cluster.dir / "credentials", **options)


@contextmanager
def banks_stopped(cluster):
    banks = pids(cluster.dir, "bank")
    try:
        for pid in banks:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in banks:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("ship", [False, True])
def test_each_of_many_requests_gets_its_own_answer(cluster, ship):
    async def request(client, n):
        job = await client.submit_async(f"request-{ship}-{n}", double, n)
        status = await job.wait_async()
        assert status.slot_seconds > 0 and status.unfinished == 0
        assert (await job.wait_async(0)).verdict == "done"
        return [result async for result in job.results_async()]

    async def serve(client):
        answers = await asyncio.gather(*(request(client, n) for n in range(12)))
        assert answers == [[2 * n] for n in range(12)]
        assert await request(client, 3) == [6]
        with pytest.raises(allback.Refused, match="different job"):
            await client.submit_async(f"request-{ship}-3", double, 4)

    with another_client(cluster, ship=ship) as client:
        asyncio.run(serve(client))


def test_waits_take_no_threads_and_those_that_are_cancelled_leave_the_rest(cluster, tmp_path):
    async def serve():
        job, before = await cluster.submit_async("held", held, str(tmp_path / "gate")), threads()
        waits = [asyncio.create_task(job.wait_async()) for _ in range(500)]
        firsts = [asyncio.ensure_future(anext(job.results_async())) for _ in range(500)]
        with pytest.raises(TimeoutError, match="still running"):
            await job.wait_async(0.2)
        assert threads() <= before + 2
        for wait in waits[1:] + firsts[1:]:
            wait.cancel()
        (tmp_path / "gate").touch()
        assert ((await waits[0]).verdict, await firsts[0]) == ("done", "late")
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(serve())


def test_results_go_on_after_a_wait_that_was_cancelled(cluster, tmp_path):
    async def serve():
        job = await cluster.submit_async("many", many, 3000, str(tmp_path / "gate"))
        results = job.results_async()
        assert [await anext(results) for _ in range(3000)] == [*range(3000)]
        assert bytes(cluster.map(await anext(results))) == b"proof"
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(results), 0.1)
        (tmp_path / "gate").touch()
        assert [result async for result in results] == ["late"]

    asyncio.run(serve())


@pytest.mark.parametrize(
    "on_failure, error", [("fail", allback.JobFailed), ("park", allback.JobStalled)]
)
def test_half_an_answer_raises(cluster, on_failure, error):
    async def serve():
        job, found = await cluster.submit_async(on_failure, partly_wrong, on_failure=on_failure), []
        with pytest.raises(error, match="TypeError"):
            async for result in job.results_async():
                found += [result]
        assert found == [result async for result in job.results_async(check=False)] == ["right"]
        with pytest.raises(error):
            await job.wait_async()

    asyncio.run(serve())


def test_closing_a_client_ends_its_waits(cluster, tmp_path):
    async def serve():
        with another_client(cluster, ship=False) as client:
            job = await client.submit_async("closed", held, str(tmp_path / "gate"))
            wait = asyncio.create_task(job.wait_async())
            await asyncio.sleep(0.05)
        with pytest.raises(allback.AllbackError, match="closed"):
            await wait

    asyncio.run(serve())
    cluster.job("closed").cancel()


def test_the_loop_goes_on_while_the_cluster_is_away(cluster):
    async def serve():
        before = threads()
        with banks_stopped(cluster):
            calls = [cluster.submit_async(f"away-{n}", double, n) for n in range(100)]
            calls = [asyncio.create_task(call) for call in calls]
            assert not (await asyncio.wait(calls, timeout=0.5))[0]
            assert threads() <= before + 10
            for call in calls[:-1]:
                call.cancel()
        assert await anext((await calls[-1]).results_async()) == 198

    asyncio.run(serve())


def test_a_loop_that_has_ended_leaves_no_file_open(cluster):
    job = cluster.submit("loops", double, 1)

    def files_after(loops):
        for _ in range(loops):
            asyncio.run(job.wait_async())
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    assert files_after(1) + 20 > files_after(100)


def test_threads_that_wait_through_an_outage_do_not_spin(tmp_path, monkeypatch):
    monkeypatch.setenv("ALLBACK_BANKS", "3")
    gate, verdicts = tmp_path / "gate", []

    async def wait_impatiently(job):
        for _ in range(40):
            with suppress(TimeoutError):
                await asyncio.wait_for(job.wait_async(), 0.2)

    async def all_wait_impatiently(jobs):
        await asyncio.gather(*map(wait_impatiently, jobs))

    with allback.LocalCluster(3, modules=["serving"], ship=False) as cluster:
        jobs = [cluster.submit(f"job-{n}", held, str(gate)) for n in range(32)]
        for job in jobs:
            wait = threading.Thread(target=lambda job=job: verdicts.append(job.wait().verdict))
            wait.daemon = True
            wait.start()
        # Each call that asks for the list of banks gives up meanwhile, and leaves that to the others.
        with banks_stopped(cluster):
            began = time.process_time()
            asyncio.run(all_wait_impatiently(jobs[:6]))
            spent = time.process_time() - began
        gate.touch()
        assert spent < 2
        within(60, lambda: verdicts == ["done"] * len(jobs))


def test_jobs_are_gathered_one_at_a_time_and_on_their_callers_threads(cluster, monkeypatch):
    usual, inside, seen = _shipping.gather, [], []
    # Each thread's gathering waits a while for the other's, which must never come.
    meeting = threading.Barrier(2, timeout=1)

    def gather(*args):
        inside.append(threading.get_ident())
        with suppress(threading.BrokenBarrierError):
            meeting.wait()
        seen.append([*inside])
        inside.pop()
        return usual(*args)

    monkeypatch.setattr(_shipping, "gather", gather)
    with another_client(cluster, ship=True) as client:
        other = threading.Thread(target=client.submit, args=["by a thread", double, 1])
        other.start()
        asyncio.run(client.submit_async("by a loop", double, 2))
        other.join()
    assert sorted(seen) == sorted([[other.ident], [threading.get_ident()]])


def test_the_loop_goes_on_while_a_set_of_tables_waits_for_the_cluster(cluster):
    async def serve(tables):
        with banks_stopped(cluster):
            call = asyncio.create_task(cluster.submit_async("set", double, tables))
            assert not (await asyncio.wait([call], timeout=0.5))[0]
        (await call).cancel()

    asyncio.run(serve({cluster.put(b"p"), cluster.put(b"q")}))
