import json
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest
from pooled import FANOUT, ask, hop
from support import within

import allback
from allback._local import COMMAND

PROVER = """
    echo allback 2 size@2
    while read -r _ id _ _ _ words; do
        echo "$id about 0" && read -r _ _ size
        echo "$id emit : [\\"$words\\", $size]" && echo "$id done"
    done
"""


@pytest.fixture(scope="module", params=[True, False], ids=["shipped", "installed"])
def cluster(request):
    options = {"pools": {"gpu": 1}, "modules": ["pooled"], "ship": request.param}
    with allback.LocalCluster(1, **options) as cluster:
        yield cluster


@contextmanager
def worker(cluster, *words):
    env = {"ALLBACK_JOIN": cluster.join, "ALLBACK_CREDENTIALS": str(cluster.dir / "credentials")}
    with subprocess.Popen([COMMAND, "worker", "--slots=1", *words], env=os.environ | env) as it:
        try:
            yield
        finally:
            it.terminate()


def test_each_task_runs_in_the_pool_that_it_asks_for(cluster):
    outcome = cluster.run(hop.options(pool="gpu"), [None, "gpu", "gpu", "default"])
    assert [*outcome.counters] == ["0 in None", "1 in gpu", "2 in gpu", "3 in None", "4 in gpu"]
    with pytest.raises(ValueError, match="a pool's name"):
        cluster.run(hop.options(pool="two words"), [])


def test_a_task_whose_pool_has_no_worker_waits_and_says_so(cluster):
    job = cluster.submit("lonely", hop, ["tpu"])
    within(60, lambda: "no worker in the pool `tpu`" in job.explain())
    job.cancel()


def test_a_rust_task_is_spawned_by_name_and_reads_only_what_fits_it(cluster):
    # Its children ask for no pool.
    with worker(cluster, "--pool=rust,default"):
        assert cluster.run(ask, None, seed=1, tasks=5, keyed=False).tasks == 2 + 6
        assert cluster.run(FANOUT, {"seed": 1, "tasks": 5, "keyed": False}).tasks == 6
        with pytest.raises(allback.JobFailed, match="no field `depth`"):
            cluster.run(ask, FANOUT, seed=1, tasks=5, keyed=False, depth=3)


def test_a_rust_results_table_is_a_reference(cluster) -> None:
    """Only a job that Rust has suspended brings such a result here."""
    job = cluster.resume(Path(__file__).parents[2] / "crates/cli/tests/golden/suspended/format-2")
    job.cancel()
    job.wait(check=False)
    tables = [it for it in job.results(check=False) if isinstance(it, allback.TableRef)]
    assert [bytes(cluster.map(it)) for it in tables] == [b"outer"]


def test_a_provers_task_is_spawned_by_name_and_only_in_its_version(cluster):
    table = cluster.put(b"12345")
    with worker(cluster, "--", "sh", "-c", PROVER):
        outcome = cluster.run(ask, allback.prover_task("size", 2), "a b", table)
        assert outcome.results == [[["a b", 5]]]
        job = cluster.submit("older", ask, allback.prover_task("size", 1), "a b", table)
        within(60, lambda: "another shape or version" in job.explain())
        job.cancel()


def test_a_python_task_is_spawned_by_name_but_takes_no_tables(cluster):
    named = allback.json_task("hop").options(pool="gpu")
    assert cluster.run(ask, named, pools=[]).counters == {"0 in gpu": 1}
    with pytest.raises(allback.JobFailed, match="can be given tables"):
        cluster.run(ask, named, pools=[cluster.put(b"")])
    with pytest.raises(TypeError, match="keywords or one value"):
        cluster.run(named, 1, 2)


def test_the_guided_search_sorts_its_stack():
    example = Path(__file__).parents[2] / "examples/guided.py"
    answer, figures = subprocess.check_output([sys.executable, example], text=True).splitlines()
    stack, flips = map(json.loads, answer.split(" is sorted by "))
    for n in flips:
        stack[:n] = reversed(stack[:n])
    stacks, _, _, passes, *_ = figures.split()
    assert stack == [*range(16)] and int(stacks) > 50 * int(passes)
