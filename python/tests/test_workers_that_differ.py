"""A job's answer does not depend on which workers are there as it is submitted."""

import os
import signal

import pytest
from support import pids, within
from test_right_code import client, put, task

import allback

WORK = "RULES = []\ndef rule(it): RULES.append(it)\n" + task("return RULES[0](), __file__")
RULES = "import work\n@work.rule\ndef rule(): return 'old'\n" + task("pass", "other")
SOLVE = """
    ((answer, file),) = client.run(work.solve).results
    print(answer, "allback-program-" in file)
"""


def workers(cluster):
    return {worker["pid"] for bank in cluster.status()["banks"] for worker in bank["workers"]}


def test_a_job_is_shipped_while_any_of_its_workers_has_another_tasks_old_module():
    put({"work.py": WORK, "rules.py": RULES})
    code = "\n    import rules, work" + SOLVE
    with allback.LocalCluster(2, modules=["./work.py", "./rules.py"]) as cluster:
        put({"rules.py": RULES.replace("old", "edited")})
        for old, is_shipped in zip(pids(cluster.dir, "worker"), [True, False], strict=True):
            os.kill(old, signal.SIGKILL)
            within(60, lambda old=old: len(now := workers(cluster)) == 2 and old not in now)
            assert client(cluster, code) == f"edited {is_shipped}"


@pytest.mark.parametrize("change", ["import rules", "work.RULES.insert(0, lambda: 'edited')"])
def test_a_client_waits_for_workers_before_it_decides_whether_to_ship(change):
    put({"work.py": WORK, "rules.py": RULES})
    with allback.LocalCluster(1, modules=["./work.py", "./rules.py"]) as cluster:
        put({"rules.py": RULES.replace("old", "edited")})
        (worker,) = pids(cluster.dir, "worker")
        # The worker comes back only once the client has begun to wait.
        code = f"""
    import os, work
    {change}
    waits, client._timeout = client._has_workers, 60
    client._has_workers = lambda: os.kill({worker}, {signal.SIGCONT:d}) or waits()"""
        os.kill(worker, signal.SIGSTOP)
        try:
            within(60, lambda: not workers(cluster))
            assert client(cluster, code + SOLVE) == "edited True"
        finally:
            os.kill(worker, signal.SIGCONT)
