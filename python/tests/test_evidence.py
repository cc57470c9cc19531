import hashlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from socket import gethostname

import pytest
from audited import check, continue_elsewhere, propose
from support import within

import allback
from allback._local import COMMAND


@pytest.fixture(params=[True, False], ids=["shipped", "installed"])
def is_shipped(request: pytest.FixtureRequest) -> bool:
    return bool(request.param)


@pytest.fixture
def cluster(is_shipped: bool) -> Iterator[allback.LocalCluster]:
    with allback.LocalCluster(2, modules=["audited"], ship=is_shipped) as cluster:
        yield cluster


def test_a_child_waits_for_another_host_and_the_report_says_where_it_ran(
    cluster: allback.LocalCluster, is_shipped: bool
) -> None:
    job = cluster.submit("it", propose, 20)
    within(60, lambda: job.status().verdict or "must run on another host" in job.explain())
    assert job.report()["verdict"] is None, job.status().reason
    env = {"ALLBACK_JOIN": cluster.join, "ALLBACK_CREDENTIALS": str(cluster.dir / "credentials")}
    env |= {"ALLBACK_HOST_LABEL": "two", "PYTHONPATH": os.path.dirname(__file__)}
    env |= {"ALLBACK_PYTHON": sys.executable}
    code = ["--allow-programs"] if is_shipped else ["--python", "audited"]
    with subprocess.Popen([COMMAND, "worker", "--slots=1", *code], env=os.environ | env) as other:
        try:
            results = list(job.results())
        finally:
            other.terminate()
    assert sorted(it[0] for it in results if it[1] != it[2]) == list(range(20))
    report = job.report()
    assert {it["host"]: it["runs"] for it in report["hosts"]} == {gethostname(): 1, "two": 20}
    assert report["first_task"] == propose.name
    assert len(report["program"] or "") == (64 if is_shipped else 0)
    lines = sorted(json.dumps({"result": it}, separators=(",", ":")) + "\n" for it in results)
    assert report["results_sha256"] == hashlib.sha256("".join(lines).encode()).hexdigest()

    def digests(name: str, count: int) -> list[str]:
        report = cluster.submit(name, propose, count).report()
        return [report["program"], report["arguments_sha256"]]

    assert digests("again", 20) == digests("it", 20) != digests("more", 21)


def test_what_cannot_be_sent_away_is_refused(cluster: allback.LocalCluster) -> None:
    with pytest.raises(ValueError, match="cannot be sent to another host"):
        cluster.run(propose.options(away="host"), 0)
    with pytest.raises(allback.JobFailed, match="cannot be sent to another host"):
        cluster.run(continue_elsewhere)
    with pytest.raises(ValueError, match="no key"):
        check.options(away="host").options(key=1)
    with pytest.raises(ValueError, match='must be "host"'):
        check.options(away="rack")  # type: ignore[arg-type]
