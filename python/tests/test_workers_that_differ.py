"""A job's answer does not depend on which workers are there as it is submitted."""

import os
import signal

import pytest
from support import pids, within
from test_right_code import client, put, task

import allback

WORK = """
    import allback
    RULES = []
    @allback.task
    def solve(cx, n=32):
        cx.add(RULES[0]())
        for key in range(n):
            cx.spawn(solve.options(key=key), 0)
"""
RULES = "import work\n@work.RULES.append\ndef rule(): return 'old'\n" + task("pass", "other")


def workers(cluster):
    return {worker["pid"] for bank in cluster.status()["banks"] for worker in bank["workers"]}


@pytest.mark.parametrize("ship", [True, False])
def test_no_task_counts_on_a_worker_that_has_another_tasks_old_module(ship):
    put({"work.py": WORK, "rules.py": RULES})
    code = """
        import rules, work
        try: print(dict(client.run(work.solve).counters))
        except allback.JobFailed as failure: print("other code for the module rules" in str(failure))
    """
    with allback.LocalCluster(2, modules=["./work.py", "./rules.py"]) as cluster:
        put({"rules.py": RULES.replace("old", "edited")})
        os.kill(old := pids(cluster.dir, "worker")[0], signal.SIGKILL)
        within(60, lambda: len(now := workers(cluster)) == 2 and old not in now)
        assert client(cluster, code, ship) in ["{'edited': 33}", *["True"] * (not ship)]
