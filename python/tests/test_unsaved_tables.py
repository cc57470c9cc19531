"""Calls that wait for the save of a large table."""

import os
import signal
import time

from support import pids, within
from tasks import hand_on_an_unsaved_table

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
