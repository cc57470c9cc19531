"""A job that is given mended code."""

import subprocess
import sys
from pathlib import Path

import pytest
from test_same_when_shipped import join_env

import allback

SCRIPT = """
import sys
import allback

@allback.task
def root(cx, count: int):
    assert {has_root}
    for n in range(count):
        cx.spawn(leaf, n, 2)

@allback.task
def leaf(cx, {parameters}):
    cx.add("sum", {sum})

if __name__ == "__main__":
    client = allback.Client()
    if sys.argv[1] == "submit":
        client.submit("job", root, 5, on_failure="park")
    else:
        client.job("job").retry(root)
"""


@pytest.mark.parametrize("by_command", [False, True], ids=["client", "command"])
def test_parked_tasks_run_in_mended_code_but_never_with_another_signature(by_command):
    def ship(verb, has_root=True, parameters="n: int, factor: int", sum="n * factor"):
        Path("job.py").write_text(SCRIPT.format(has_root=has_root, parameters=parameters, sum=sum))
        first = ["root", "5", "--on-failure=park"] if verb == "submit" else []
        command = ["-m", "allback", verb, "job", *first, "--program=job.py"]
        words = command if by_command else ["job.py", verb]
        subprocess.run([sys.executable, *words], env=join_env(cluster), check=True)
        return cluster.job("job")

    def parked(job):
        with pytest.raises(allback.JobStalled):
            job.wait()
        [reason] = job.status().parked
        return reason

    with allback.LocalCluster(3) as cluster:
        assert "AssertionError" in parked(ship("submit", has_root=False))
        assert "ZeroDivisionError" in parked(ship("retry", sum="n * n * factor // n"))
        assert "runs in its old program" in parked(ship("retry", parameters="factor: int, n: int"))
        status = ship("retry").wait()
    assert (status.counters, status.tasks) == ({"sum": 20}, 6)
