"""How a job's processes are started: forked from a warm parent, and few at a time."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import is_gone, within
from test_right_code import client, put, task

import allback

# Each of a worker's slots waits for all others, and so has a process of its own.
MEET = """
import allback, os, pathlib, time
@allback.task
def meet(cx, folder, count):
    pathlib.Path(folder, str(os.getpid())).touch()
    while len(os.listdir(folder)) < count: time.sleep(0.01)
    return look()
@allback.task
def solve(cx, folder, count):
    os.makedirs(folder, exist_ok=True)
    for _ in range(count): cx.spawn(meet, folder, count)
"""
DRAWS = "import numpy.random, random\ndef look(): return random.random(), numpy.random.rand()"


def meeting(cluster, folder, count, **options):
    code = f"import work; print(client.run(work.solve, {str(folder)!r}, {count}).results)"
    return eval(client(cluster, code, **options))


def test_jobs_share_a_parent_and_nothing_that_they_change():
    look = "os.getppid(), os.getpid(), len(cx.kept), os.getenv('LEFT'), hasattr(os, 'left')"
    body = f"found = {look}; cx.kept[1] = os.environ['LEFT'] = os.left = 'x'; return found"
    put({"work.py": f"import os\n{task(body)}"})
    with allback.LocalCluster(1) as cluster:
        code = "import work; print([client.run(work.solve).results[0] for _ in range(3)])"
        parents, processes, *left = map(set, zip(*eval(client(cluster, code)), strict=True))
    assert (len(parents), len(processes), left) == (1, 3, [{0}, {None}, {False}])
    within(30, lambda: all(map(is_gone, parents | processes)))


@pytest.mark.parametrize("site", ["", "import numpy.random"])
def test_no_two_processes_draw_alike(tmp_path, monkeypatch, site):
    put({"work.py": MEET + DRAWS, "site-packages/sitecustomize.py": site})
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    with allback.LocalCluster(1, slots=3) as cluster:
        assert len({it for pair in meeting(cluster, tmp_path / ".met", 3) for it in pair}) == 6


def test_poison_fails_only_the_process_that_has_used_it(tmp_path):
    work = f"""
        import allback, os, time
        BEGAN = time.time()
        @allback.task
        def use(cx):
            try: BEGAN > 0
            except allback.AllbackError: open("{tmp_path}/.used", "w"), time.sleep(600)
        @allback.task
        def other(cx):
            while not os.path.exists("{tmp_path}/.used"): time.sleep(0.01)
    """
    put({"work.py": work})
    code = """
        import work
        client.submit("use", work.use)
        print(client.submit("other", work.other).wait().requeued)
    """
    with allback.LocalCluster(1, slots=2) as cluster:
        assert client(cluster, code) == "0"
        cluster.job("use").cancel()


def test_a_parent_that_is_killed_costs_no_task_a_try(tmp_path):
    work = f"""
        import allback, os, time
        @allback.task
        def solve(cx):
            open(f"{tmp_path}/.notes/{{os.getppid()}} {{os.getpid()}}", "w")
            if len(os.listdir("{tmp_path}/.notes")) <= 12: time.sleep(600)
    """
    put({"work.py": work})
    os.mkdir(".notes")
    with allback.LocalCluster(1) as cluster:
        client(cluster, "import work; client.submit('job', work.solve)")
        seen = set()
        for _ in range(12):
            [note] = within(60, lambda: set(os.listdir(".notes")) - seen)
            seen.add(note)
            parent, child = map(int, note.split())
            os.kill(parent, signal.SIGKILL)
            within(30, lambda child=child: is_gone(child))
        assert cluster.job("job").wait().tasks == 1


@pytest.fixture
def two_cores():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.parametrize("ship", [True, False])
def test_no_more_processes_import_at_once_than_the_worker_has_cores(tmp_path, two_cores, ship):
    note = f"os.write(os.open('{tmp_path}/.imports', os.O_WRONLY | os.O_APPEND), b'%s')"
    slow = f"if 'ALLBACK_CORES' in os.environ: {note % '('}, time.sleep(0.2), {note % ')'}"
    put({"work.py": f"{MEET}{slow}\ndef look(): return 1", ".imports": ""})
    with allback.LocalCluster(1, slots=8, modules=["./work.py"]) as cluster:
        assert meeting(cluster, tmp_path / ".met", 8, ship=ship) == [1] * 8
    marks = Path(".imports").read_text()
    assert max(2 * marks[:n].count("(") - n for n in range(len(marks))) in (1, 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_a_local_cluster_heeds_a_quota_of_cores():
    """The files of the control group are stand-ins, in a mount namespace."""
    count = "import allback\nwith allback.LocalCluster() as it: print(len(list(it.dir.glob('worker-*'))))"
    scene = """mount -t tmpfs groups /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir cpu &&
        echo cpu > cgroup.controllers && echo 100000 100000 > cpu.max &&
        echo 100000 > cpu/cpu.cfs_quota_us && echo 100000 > cpu/cpu.cfs_period_us && cd - >&2 && "$@"
    """
    command = ["unshare", "--mount", "sh", "-c", scene, "-", sys.executable, "-c", count]
    assert subprocess.check_output(command, text=True) == "1\n"
