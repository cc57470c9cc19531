"""Calls that wait for the save of a large table."""

import os
import signal
import time

from support import pids, within
from tasks import count_workers_pid, hand_on_an_unsaved_table

import allback


def test_a_task_waits_for_a_save_inside_the_call_that_needs_it(tmp_path):
    ways = ["emit", "spawn_once"]
    with allback.LocalCluster(3, slots=2, modules=["tasks"], ship=False) as cluster:
        # No save can end while one of three disks is away.
        stopped = pids(cluster.dir, "worker")[0]
        os.kill(stopped, signal.SIGSTOP)
        try:
            within(60, lambda: sum(len(it["workers"]) for it in cluster.status()["banks"]) == 2)
            jobs = [cluster.submit(how, hand_on_an_unsaved_table, how, tmp_path) for how in ways]
            within(60, lambda: all((tmp_path / f"put-{how}").exists() for how in ways))
            time.sleep(1)
            assert not list(tmp_path.glob("returned-*"))
        finally:
            os.kill(stopped, signal.SIGCONT)
        assert [job.wait().counters for job in jobs] == [{}, {"bytes": 5_000_000}]


def test_so_does_one_that_passes_on_a_table_which_an_earlier_run_has_kept(tmp_path):
    with allback.LocalCluster(1, pools={"disks": 2}, modules=["tasks"], ship=False) as cluster:
        # Both runs must be in one process, so only one worker may take them.
        runner = cluster.submit("who", count_workers_pid).wait().counters["pid"]
        stopped = next(it for it in pids(cluster.dir, "worker") if it != runner)
        os.kill(stopped, signal.SIGSTOP)
        try:
            within(60, lambda: sum(len(it["workers"]) for it in cluster.status()["banks"]) == 2)
            job = cluster.submit("job", hand_on_an_unsaved_table, "kept", tmp_path)
            within(60, (tmp_path / "found-kept").exists)
            time.sleep(1)
            assert not (tmp_path / "returned-kept").exists()
        finally:
            os.kill(stopped, signal.SIGCONT)
        assert job.wait().counters == {"bytes": 5_000_000}
