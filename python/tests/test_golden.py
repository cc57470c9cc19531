"""Clusters with Python jobs that earlier releases have stopped. `stopped_cluster.py` makes them."""

import fcntl
import subprocess
from pathlib import Path

import pytest
from stopped_cluster import client, cluster

CHECK = """\
import time
import allback, tasks

proofs = [tasks.Proof(f"goal {n}", (1, 2, 3)) for n in range(6)]
for ship, prefix in (True, "shipped"), (False, "installed"):
    with allback.Client(ship=ship, timeout=120) as client:
        client.resume(f"../{prefix}-copy")
        for state in "done", "suspended", "running":
            job = client.job(f"{prefix} {state}")
            assert job.wait(120).counters == {"proved": 6}, job.name
            assert sorted(job.results(), key=lambda it: it.goal) == proofs, job.name

with allback.Client() as client:
    deadline = time.monotonic() + 60
    while "127.65.14.1:7401" not in str(client.status()["banks"][0]):
        assert time.monotonic() < deadline, "the spare has not come back"
        time.sleep(0.1)
    assert [bank["id"] for bank in client.status()["banks"]] == [0, 1]
"""


HASHES = """\
import allback, tasks

wrong = []
with allback.Client(timeout=120) as client:
    assert len(jobs := client.jobs()) == 36
    for name in (it.name for it in jobs):
        try:
            assert client.job(name).wait(120).counters == {"found": 3}
            assert [*client.job(name).results()] == [tasks.made(name.split()[1])]
        except Exception as error:
            wrong.append(f"{name}: {error!r:.200}")
assert not wrong, "\\n".join(wrong)
"""


PROGRAMS = """\
import allback, tasks

with allback.Client(timeout=120) as client:
    for way, depth in {"shipped": 5, "Program": 9, "file": 1, "folder": 1, "prover": None}.items():
        client.resume(f"../{way}-copy")
        jobs = {f"{way} {state}": [depth] * 3 for state in ("suspended", "running")}
        if way in ("Program", "file"):
            # The paths and tags of its tasks are from a copy that has its folder at the top.
            program = allback.Program("set_up.py", 7) if depth == 9 else allback.Program("tasks.py")
            client.resume(f"../{way}-copy", name=f"{way} mended", program=program.search)
            jobs[f"{way} mended"] = [depth, depth, 7 if depth == 9 else 1]
        for name, depths in jobs.items():
            counters = client.job(name).wait(120).counters
            assert counters == ({"proved": 3, "once": 1} if depth else {"proved": 3}), name
            proofs = [tasks.Proof(f"goal {n}", it) for n, it in enumerate(depths) if depth]
            assert sorted(client.job(name).results(), key=lambda it: it.goal) == proofs, name
"""


@pytest.mark.parametrize("release", ["6b514bc1", "d30d071b"])
def test_python_jobs_results_and_copies_outlast_an_upgrade(release: str, tmp_path: Path) -> None:
    check(release, tmp_path, ["first", "spare", "second"], CHECK)


def test_stored_hashes_outlast_an_upgrade(tmp_path: Path) -> None:
    check("d30d071b-hashes", tmp_path, ["first"], HASHES)


def test_each_way_to_ship_outlasts_an_upgrade(tmp_path: Path) -> None:
    check("bb87b84a-programs", tmp_path, ["first"], PROGRAMS)


def check(name: str, top: Path, replicas: list[str], script: str) -> None:
    archive = Path(__file__).with_name("stopped") / f"{name}.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", top], check=True)
    with open(__file__) as turn:
        # The archives all have the same addresses.
        fcntl.flock(turn, fcntl.LOCK_EX)
        with cluster(top, replicas):
            client(top, script)
