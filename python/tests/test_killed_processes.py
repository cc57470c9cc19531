"""When the process of an abandoned run is killed, and what goes with it."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from support import is_gone, pids, within
from test_right_code import client, put, task

import allback
from allback._local import COMMAND

# Between its steps, `steps` says in which process it runs, and when.
WORK = """
    import functools, os, pathlib, subprocess, tempfile, time, allback
    @functools.cache
    def solver():
        time.sleep(3)
        return b"x" * 100_000_000
    @allback.task
    def steps(cx, *todo):
        cx.emit((os.getpid(), time.time()))
        if todo:
            with cx.scope(steps, *todo[1:]): cx.spawn(step, *todo[0])
    @allback.task
    def step(cx, load, seconds, is_abandoned):
        if load == "kept" and not cx.kept: cx.kept["solver"] = time.sleep(3)
        if load == "halfway" and not cx.kept:
            cx.limit(3, nothing)
            cx.kept["solver"] = subprocess.run(["sleep", "4.5"])
        if load == "mark": cx.kept["mark"] = 1
        if load == "cached": solver()
        if is_abandoned: cx.limit(0.05, nothing)
        time.sleep(seconds)
    @allback.task
    def nothing(cx): pass
    @allback.task
    def litter(cx, end):
        file = pathlib.Path(tempfile.mkdtemp(), "litter")
        file.write_bytes(b"proof")
        assert bytes(cx.map(cx.put(file))) == b"proof"
        file.parent.chmod(0o500)
        if end == "limit": cx.limit(0.05, nothing)
        if end == "crash":
            cx.on_failure(nothing)
            os.abort()
        time.sleep(600)
    @allback.task
    def folder(cx): return tempfile.gettempdir(), os.environ["TMPDIR"]
"""
PROVER = """
    sleep $1
    echo allback 2 work nothing
    while read -r _ n type _ _ seconds; do
        echo $$ $TMPDIR >>seen
        if [ $type = work ]; then
            touch $TMPDIR/litter
            echo "$n limit 0.05 nothing : 0"
            sleep $seconds
        fi
        echo "$n done"
    done
"""


@pytest.fixture
def temporary(tmp_path_factory, monkeypatch) -> Path:
    monkeypatch.setenv("TMPDIR", str(folder := tmp_path_factory.mktemp("t")))
    return folder


def litter(folder: Path) -> list[str]:
    return [at for at, _, files in os.walk(folder) if "litter" in files]


def run_steps(*todo: tuple[str, float, bool], ship: bool = True) -> tuple[int, float]:
    """How many processes they take on one slot, and how many seconds the last one takes."""
    put({"work.py": WORK})
    with allback.LocalCluster(1, ship=ship, modules=None if ship else ["work.py"]) as cluster:
        code = f"import work; print(client.run(work.steps, *{todo}).results)"
        seen = sorted(eval(client(cluster, code, ship=ship)), key=lambda it: it[1])
    return len({pid for pid, _ in seen}), seen[-1][1] - seen[-2][1]


@pytest.mark.parametrize("ship", [True, False])
def test_a_run_that_has_just_filled_kept_may_finish(ship):
    assert run_steps(("kept", 1.5, True), ship=ship)[0] == 1


def test_a_run_that_is_well_into_filling_kept_may_finish():
    assert run_steps(("halfway", 0, False))[0] == 1


def test_a_run_may_finish_if_an_earlier_one_has_loaded_something_anywhere():
    assert run_steps(("cached", 0, False), ("", 1.5, True))[0] == 1


def test_a_warm_process_is_not_waited_for_without_end():
    processes, seconds = run_steps(("cached", 0, False), ("", 600, True))
    assert processes == 2 and 3 < seconds < 15


def test_a_process_that_has_only_worked_for_long_is_killed_at_once():
    processes, seconds = run_steps(("mark", 6, False), ("", 600, True))
    assert processes == 2 and seconds < 4


def test_a_warm_process_of_a_cancelled_job_is_killed_at_once(tmp_path_factory):
    mark = tmp_path_factory.mktemp("outside") / "pid"
    work = f"""
        import os, pathlib, time, allback
        @allback.task
        def hang(cx):
            cx.kept["solver"] = time.sleep(6)
            pathlib.Path({str(mark)!r}).write_text(str(os.getpid()))
            time.sleep(600)
    """
    put({"work.py": work})
    with allback.LocalCluster(1) as cluster:
        client(cluster, "import work; client.submit('hang', work.hang)")
        pid = within(60, lambda: mark.exists() and mark.read_text())
        cluster.job("hang").cancel()
        within(3, lambda: is_gone(pid))


@contextmanager
def prover(cluster: allback.LocalCluster, start: float):
    """Gives a worker whose prover takes so long to start, and a way to submit a task of some seconds."""
    put({"prover.sh": PROVER})
    env = {**os.environ, "ALLBACK_JOIN": cluster.join}
    if (cluster.dir / "credentials").exists():
        env["ALLBACK_CREDENTIALS"] = str(cluster.dir / "credentials")

    def submit(seconds: float) -> None:
        words = [COMMAND, "submit", f"job-{time.time_ns()}", "work", str(seconds), "--wait"]
        subprocess.run(words, env=env, check=True, timeout=60)

    words = [COMMAND, "worker", "--slots=1", "--", "sh", "prover.sh", str(start)]
    with subprocess.Popen(words, env=env) as worker:
        try:
            yield worker, submit
        finally:
            worker.kill()


def test_a_prover_that_is_slow_to_start_may_finish_and_its_worker_stays(cluster):
    with prover(cluster, 5) as (_, submit):
        # That is longer than a worker puts up with a run that is stuck.
        submit(3.5)
    first, second = Path("seen").read_text().splitlines()
    assert first == second


def test_a_quick_prover_is_killed_and_its_files_go(cluster, temporary):
    with prover(cluster, 0) as (_, submit):
        submit(600)
        first, second = Path("seen").read_text().splitlines()
        assert first != second and Path(first.split()[1]).parent == temporary
        assert not litter(temporary)


def test_the_files_of_a_killed_workers_prover_go_but_not_those_of_a_live_one(cluster, temporary):
    with prover(cluster, 1) as (worker, submit):
        submit(0)
        with prover(cluster, 0):
            time.sleep(3)
            assert litter(temporary)
            worker.kill()
            within(20, lambda: not litter(temporary))


@pytest.mark.parametrize("ship", [True, False])
@pytest.mark.parametrize("end", ["limit", "crash", "cancel", "worker"])
def test_temporary_files_go_with_a_python_process(temporary, ship, end):
    put({"work.py": WORK})
    with allback.LocalCluster(1, ship=ship, modules=None if ship else ["work.py"]) as cluster:
        client(cluster, f"import work; client.submit('job', work.litter, {end!r})", ship=ship)
        if end in ("limit", "crash"):
            cluster.job("job").wait(60)
        else:
            within(60, lambda: litter(temporary))
            if end == "worker":
                os.kill(pids(cluster.dir, "worker")[0], signal.SIGKILL)
            cluster.job("job").cancel()
        within(30, lambda: not litter(temporary))


def test_a_forked_process_does_not_use_the_folder_that_its_parent_remembers(
    temporary, tmp_path, monkeypatch
):
    site = "import tempfile; tempfile.gettempdir()"
    put({"work.py": WORK, "site-packages/sitecustomize.py": site})
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    with allback.LocalCluster(1) as cluster:
        code = "import work; print([client.run(work.folder).results[0] for _ in range(2)])"
        first, second = eval(client(cluster, code))
    assert first[0] == first[1] != second[1] == second[0]
    assert len(first[0]) == len(str(temporary)) + 11


def test_a_client_may_set_the_folder_before_it_starts_a_cluster(temporary):
    put({"work.py": "import tempfile\n" + task("return tempfile.gettempdir()")})
    with allback.LocalCluster(1) as cluster:
        code = """
            import os, work
            os.environ["TMPDIR"] = os.environ["WANTED"]
            print(client.run(work.solve).results[0])
        """
        env = {"TMPDIR": "/tmp", "WANTED": str(temporary)}
        assert Path(client(cluster, code, env=env)).parent == temporary


@pytest.mark.parametrize("ship", [True, False])
def test_a_socket_fits_although_the_workers_folder_has_a_long_path(temporary, monkeypatch, ship):
    # The folder ends with its process, and that may end with its job.
    own = 'os.path.isdir(os.environ["TMPDIR"]) and os.environ["TMPDIR"]'
    listen = f"with Listener() as it: return {own}, os.path.realpath(it.address)"
    put({"work.py": "import os\nfrom multiprocessing.connection import Listener\n" + task(listen)})
    (long := temporary / ("x" * 100)).mkdir()
    monkeypatch.setenv("TMPDIR", str(long))
    with allback.LocalCluster(1, modules=["work.py"], ship=ship, dir=temporary / "c") as cluster:
        code = "import work; print(*client.run(work.solve).results[0])"
        folder, socket = client(cluster, code, ship).split()
        assert Path(socket).is_relative_to(long.resolve()) and os.path.isabs(folder)
    within(30, lambda: not os.path.lexists(Path(folder).parent) and not os.listdir(long))
