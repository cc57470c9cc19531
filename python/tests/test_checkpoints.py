import os
import signal

import pytest
from saving import long
from support import is_gone, within

import allback


@pytest.mark.parametrize("ship", [True, False], ids=["shipped", "installed"])
def test_a_task_outlives_a_stop_and_a_kill_without_starting_over(ship, tmp_path_factory):
    folder = tmp_path_factory.mktemp("steps")
    (folder / "log").touch()

    def log():
        return [line.split() for line in (folder / "log").read_text().splitlines()]

    def end_worker_at(step, how):
        [id] = within(60, lambda: [worker for at, worker in log() if int(at) == step])
        workers = [it for bank in cluster.status()["banks"] for it in bank["workers"]]
        [pid] = [it["pid"] for it in workers if "w{bank}.{serial}".format(**it["id"]) == id]
        os.kill(pid, how)
        within(60, lambda: is_gone(pid))

    with allback.LocalCluster(4, modules=["saving"], ship=ship) as cluster:
        job = cluster.submit("long", long, str(folder))
        end_worker_at(10, signal.SIGTERM)
        end_worker_at(20, signal.SIGKILL)
        (folder / "20").touch()
        assert sorted(job.results()) == [*range(30)]
        status = job.wait()
    assert (status.counters, status.tasks) == ({"steps": 30}, 1)
    assert [int(step) for step, _ in log()] == [*range(21), *range(20, 30)]
