"""Goals that run once."""

import os
import signal
from itertools import product

from support import pids, within
from tasks import walk

import allback

SIDE = 150


def test_each_cell_of_a_torus_counts_once_though_a_worker_is_killed():
    with allback.LocalCluster(3, modules=["tasks"], ship=False) as cluster:
        job = cluster.submit("walk", walk, SIDE)
        within(60, lambda: job.status().tasks > 100)
        os.kill(pids(cluster.dir, "worker")[0], signal.SIGKILL)
        assert sorted(job.results()) == list(product(range(SIDE), repeat=2))
