"""Whole programs, run as a user would run them."""

import os
import re
import signal
import subprocess
import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest
import tasks
from support import is_gone, pids, within

import allback

ROOT = Path(__file__).parents[2]

WAITER = """
import sys, time, allback

@allback.task
def forever(cx):
    print("running")
    time.sleep(600)

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(cluster.dir, flush=True)
        cluster.run(forever)
"""

PROVER = """
import dataclasses, allback

@dataclasses.dataclass
class Goal:
    depth: int

@allback.task
def prove(cx, goal):
    assert isinstance(goal, Goal)
    return Goal(goal.depth + 1)

if __name__ == "__main__":
    with allback.Client(ship=False) as client:
        assert client.run(prove, Goal(1)).results == [Goal(2)]
"""


@contextmanager
def started(*args, **options):
    command = [sys.executable, *map(str, args)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def write(folder, text, name="my-script.py"):
    (folder / name).write_text(text)
    return folder / name


def run(*args, **options):
    command = [sys.executable, *args]
    return subprocess.run(command, capture_output=True, text=True, check=False, **options)


def test_fourteen_queens():
    assert run(ROOT / "examples/queens.py").stdout == "365596\n"


def pytest_generate_tests(metafunc):
    """Not at the top, since jobs import this module, and the docs do not travel."""
    if "sample" in metafunc.fixturenames:
        samples = [
            pytest.param(sample, id=f"{page.name}-{number}")
            for page in sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
            for number, sample in enumerate(
                re.findall(r"(?s)```python\n(.*?)```", page.read_text())
            )
        ]
        metafunc.parametrize("sample", samples)


def test_a_sample_in_the_docs(sample, tmp_path):
    ran = run(write(tmp_path, sample), cwd=tmp_path)
    assert ran.returncode == 0, ran.stderr


@pytest.mark.parametrize("cluster_is_stuck", [False, True])
def test_ctrl_c_ends_everything(tmp_path, cluster_is_stuck):
    with started(write(tmp_path, WAITER), stderr=subprocess.PIPE, process_group=0) as script:
        dir = Path(script.stdout.readline().strip())
        assert script.stdout.readline() == "running\n"
        nodes = pids(dir)
        if cluster_is_stuck:
            for pid in nodes:
                os.kill(pid, signal.SIGSTOP)
        os.killpg(script.pid, signal.SIGINT)
        assert script.wait(10) == -signal.SIGINT
        assert "KeyboardInterrupt" in script.stderr.read()
    assert all(map(is_gone, nodes)) and not dir.exists()


def test_ctrl_c_cancels_a_run_and_the_client_carries_on(cluster, tmp_path):
    note = tmp_path / "note"
    interrupt = f"until [ -e {note} ]; do sleep 0.1; done; kill -INT {os.getpid()}"
    with subprocess.Popen(["sh", "-c", interrupt]), pytest.raises(KeyboardInterrupt):
        cluster.run(tasks.until_cancelled, note)
    within(5, lambda: note.read_text() == "noticed")
    within(5, lambda: cluster.jobs() == [])


class Meddler:
    """A client's native part, which calls `before` ahead of each submission."""

    def __init__(self, native, before):
        self.native, self.before, self.submitted = native, before, 0

    def __getattr__(self, name):
        return getattr(self.native, name)

    def submit(self, *args):
        self.before()
        job = self.native.submit(*args)
        self.submitted += 1
        return job


def test_ctrl_c_cancels_a_run_whose_submission_is_under_way(tmp_path):
    with allback.LocalCluster(1) as cluster:

        def interrupt():
            for pid in pids(cluster.dir, "bank"):
                os.kill(pid, signal.SIGSTOP)
            threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()

        cluster._native = Meddler(cluster._native, interrupt)
        with pytest.raises(KeyboardInterrupt):
            cluster.run(tasks.until_cancelled, tmp_path / "note")
        for pid in pids(cluster.dir, "bank"):
            os.kill(pid, signal.SIGCONT)
        within(30, lambda: cluster._native.submitted and cluster.jobs() == [])


def test_a_program_that_a_fence_has_voided_is_put_anew(cluster, monkeypatch):
    fences = [allback.Fenced("fenced")]

    def fence():
        if fences:
            raise fences.pop()

    monkeypatch.setattr(cluster, "_ship", True)
    monkeypatch.setattr(cluster, "_native", Meddler(cluster._native, fence))
    assert cluster.run(tasks.repeat, "a", 2).results == ["aa"]


def test_a_submit_that_lost_its_reply_does_not_start_a_deleted_job_anew(cluster, monkeypatch):
    native = cluster._native

    def lose_reply(*args):
        monkeypatch.setattr(cluster, "_native", native)
        native.submit(*args)
        job = cluster.job("once")
        job.wait()
        job.delete()
        raise allback.Fenced("fenced")

    monkeypatch.setattr(cluster, "_ship", True)
    monkeypatch.setattr(cluster, "_native", Meddler(native, None))
    cluster._native.submit = lose_reply
    cluster.submit("once", tasks.repeat, "a", 2)
    assert "once" not in [job.name for job in cluster.jobs()]


def test_the_tests_of_ctrl_c_pass_where_sigint_is_ignored():
    test = f"{__file__}::test_ctrl_c_ends_everything[False]"
    words = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", test]
    subprocess.run(["sh", "-c", 'trap "" INT; exec "$@"', "-", *words], check=True)


LINGERER = """
import os, signal, sys, threading, time, allback

client = allback.Client(sys.argv[1])
table = client.put(b"kept")
threading.Thread(target=lambda keep=client: time.sleep(600), daemon=True).start()
if sys.argv[2] == "interrupted":
    os.kill(os.getpid(), signal.SIGINT)
    time.sleep(600)
"""


@pytest.mark.parametrize("ending", ["finished", "interrupted"])
def test_a_client_that_is_never_closed_still_leaves(ending):
    with allback.LocalCluster(1, modules=["tasks"], ship=False) as cluster:
        run("-c", LINGERER, cluster.join, ending)
        events = run("-m", "allback", "events", "--join", cluster.join).stdout
        assert " left " in events and "fenced" not in events, events


def test_a_killed_script_leaves_no_process(tmp_path):
    with started(write(tmp_path, WAITER), env={**os.environ, "TMPDIR": str(tmp_path)}) as script:
        nodes = pids(script.stdout.readline().strip())
    within(10, lambda: all(map(is_gone, nodes)))


def test_a_temporary_cluster_leaves_no_keys_behind(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setenv("ALLBACK_TLS", "true")
    with allback.LocalCluster(1):
        assert list(tmp_path.rglob("ca.key"))
    assert not list(tmp_path.rglob("*.key"))


def test_a_script_without_a_main_guard_is_told_so(tmp_path):
    ran = run(write(tmp_path, WAITER.replace('__name__ == "__main__"', "True")))
    assert ran.returncode == 1
    assert "put the rest under `if __name__" in ran.stderr


def test_workers_and_client_as_on_separate_machines(tmp_path):
    """The local cluster's own worker is stopped, so that only those of the command can answer."""
    script = write(tmp_path, PROVER, "prover.py")
    with allback.LocalCluster(1, modules=["tasks"], ship=False) as cluster:

        def workers():
            return [worker["pid"] for worker in cluster.status()["banks"][0]["workers"]]

        os.kill(*workers(), signal.SIGSTOP)
        within(30, lambda: not workers())
        flags = ["--python", "prover", "--count=2", "--dir=data", "--join", cluster.join]
        with started("-m", "allback", "worker", *flags, cwd=tmp_path) as machine:
            within(30, lambda: len(workers()) == 2)
            ran = run(script, env={**os.environ, "ALLBACK_JOIN": cluster.join})
            assert ran.returncode == 0, ran.stderr
            assert (tmp_path / "data/worker-1/tables").is_dir()

            machine.terminate()
            assert machine.wait(30) == 0
        assert not workers()
        assert cluster.status()["banks"][0]["totals"]["fenced"] == 1


OWN_CLASS = """
import dataclasses, allback

@dataclasses.dataclass
class Goal:
    depth: int

@allback.task
def deepen(cx, goal):
    return Goal(goal.depth + 1)

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        assert cluster.run(deepen, Goal(1)).results == [Goal(2)]
"""


@pytest.mark.parametrize("name", ["prover.v2.py", "__main__.py"])
def test_a_script_whose_name_is_no_modules(tmp_path, name):
    script = write(tmp_path, OWN_CLASS, name)
    ran = run(tmp_path if name == "__main__.py" else script, timeout=120)
    assert ran.returncode == 0, ran.stderr


OWN_FUNCTION = """
import concurrent.futures, multiprocessing, allback

def word():
    return "child"

@allback.task
def ask(cx):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(word).result()

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        assert cluster.run(ask).results == ["child"]
"""


def test_a_tasks_child_imports_a_script_whose_name_is_no_modules(tmp_path):
    ran = run(write(tmp_path, OWN_FUNCTION, "prover.v2.py"), timeout=120)
    assert ran.returncode == 0, ran.stderr
