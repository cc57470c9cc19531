"""Code that travels with its job, and what its tasks print."""

import json
import os
import signal
import sys
from pathlib import Path

import numpy as np
import pytest
import tasks
from support import expect_no_tables, pids, within
from test_faults import expect_exact
from test_scripts import run, started, write

import allback

RELOADER = """
import importlib, pathlib, sys, allback

sys.dont_write_bytecode = True
import helper, work
from work import answer

def edit(module, old, new):
    path = pathlib.Path(module.__file__)
    path.write_text(path.read_text().replace(old, new))
    importlib.reload(module)

with allback.LocalCluster(1) as cluster:
    assert cluster.run(answer).results == ["first of one"]
    edit(work, "first", "second")
    assert cluster.run(answer).results == ["second of one"]
    edit(helper, "one", "two")
    assert cluster.run(answer).results == ["second of two"]
"""

WORK = """
import allback, helper

@allback.task%s
def answer(cx):
    cx.spawn(child)

@allback.task%s
def child(cx):
    return "first of " + helper.word()
"""

NOTEBOOK = """
import dataclasses, linecache, allback, helper

cluster = allback.LocalCluster(2)
LIMIT = 3

@dataclasses.dataclass
class Goal:
    depth: int
    table: allback.TableRef

def deeper(goal):
    return Goal(goal.depth + 1, goal.table)

@allback.task
def prove(cx, goal, then):
    if goal.depth < LIMIT:
        return cx.spawn(prove.options(priority=1), deeper(goal), then)
    cx.spawn(then, goal)

@allback.task
def conclude(cx, goal):
    assert isinstance(goal.table, allback.TableRef)
    return goal, bytes(cx.map(goal.table)), helper.word()

axioms = cluster.put(b"a = a")
assert cluster.run(prove, Goal(0, axioms), conclude).results == [(Goal(3, axioms), b"a = a", "one")]
LIMIT = 5

@allback.task
def conclude(cx, goal):
    return goal.depth

assert cluster.run(prove, Goal(0, axioms), conclude).results == [5]

# As a notebook defines a cell.
CELL = "@allback.task\\ndef wrong(cx):\\n    return 1 / 0  # Shown.\\n"
linecache.cache["cell-7"] = 0, None, CELL.splitlines(True), "cell-7"
exec(compile(CELL, "cell-7", "exec"))
assert "1 / 0  # Shown." in cluster.submit("wrong", wrong).wait(check=False).reason
cluster.close()
"""

TALKER = """
import sys, allback

@allback.task
def talk(cx, n):
    print("to stdout", n)
    print("to stderr", n, end="", file=sys.stderr)
    return 1 / n

if __name__ == "__main__":
    with allback.LocalCluster(1, modules=[__file__], ship=%s) as cluster:
        job = cluster.submit("talk", talk, 0)
        status = job.wait(check=False)
        print(status.reason)
        while sum("error: task" in line for line in job.logs()) <= status.requeued:
            pass
        print(*job.logs(), sep="\\n")
    print(cluster.logs)
"""


@pytest.fixture
def bare():
    with allback.LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def helper(tmp_path):
    return write(tmp_path, "def word():\n    return 'one'\n", "helper.py")


def command(cluster, *words):
    return run("-m", "allback", *words, "--join", cluster.join)


@pytest.mark.parametrize("version", ["", "(version=7)"])
def test_an_edited_task_never_runs_its_old_code(tmp_path, helper, version):
    write(tmp_path, WORK % (version, version), "work.py")
    ran = run(write(tmp_path, RELOADER))
    assert ran.returncode == 0, ran.stderr


def test_an_edited_task_is_refused_where_programs_are_not_allowed(tmp_path, helper):
    write(tmp_path, WORK % ("", ""), "work.py")
    submit = "import allback, work; print(allback.Client(ship=False).submit(%r, work.answer).wait(%d).tasks)"
    up = ["-m", "allback", "up", "--dir=cluster", "--workers=1", "--banks=1", "--"]
    with started(*up, sys.executable, "-m", "allback", "worker", "--python=work.py") as cluster:
        export = next(line for line in cluster.stdout if "ALLBACK_JOIN=" in line)
        env = {**os.environ, "ALLBACK_JOIN": export.split("=")[1].split()[0]}
        assert run("-c", submit % ("before", 60), env=env).stdout == "2\n"
        helper.write_text("def word():\n    return 'another'\n")
        errors = run("-c", submit % ("after", 2), env=env).stderr
        assert "each worker has other code for answer" in errors


def test_tasks_of_a_notebook_run_and_can_be_defined_anew(helper):
    ran = run("-c", NOTEBOOK)
    assert ran.returncode == 0, ran.stderr


@pytest.fixture
def apart(monkeypatch, tmp_path_factory):
    """A cluster, and the folder in which it alone unpacks programs."""
    monkeypatch.setenv("ALLBACK_PROGRAM_DIR", str(programs := tmp_path_factory.mktemp("programs")))
    with allback.LocalCluster(3) as cluster:
        yield cluster, programs


def test_a_shipped_job_is_exact_while_its_provers_and_workers_are_killed(apart):
    bare, programs = apart
    squares = bare.put(np.arange(4096, dtype=np.int64) ** 2)
    job = bare.submit("squares", tasks.halve, 0, 4096, pause=0.004, table=squares)
    within(60, lambda: job.status().tasks > 500)
    first, *others = pids(bare.dir, "worker")
    assert [*programs.iterdir()]
    for children in Path(f"/proc/{first}/task").glob("*/children"):
        for prover in children.read_text().split():
            os.kill(int(prover), signal.SIGKILL)
    for pid in others:
        os.kill(pid, signal.SIGKILL)
    expect_exact(job)
    del squares
    expect_no_tables(bare)
    within(30, lambda: not [*programs.iterdir(), *bare.dir.glob("*/allback-program-*")])


def test_a_shipped_task_keeps_a_table_and_crashes_or_spins_only_its_own_process():
    with allback.LocalCluster(1) as cluster:
        assert cluster.run(tasks.keep_for_a_child, 3).results == [[b"3", b"2", b"1"]]
        with pytest.raises(allback.JobFailed, match=r"(?s)task `crash`.*SIGSEGV.*tasks.py"):
            cluster.run(tasks.crash, "segfault")
        assert cluster.run(tasks.spin, None, 0.2).counters["sum"] == 45
        assert cluster.status()["banks"][0]["totals"]["fenced"] == 0


def test_the_command_ships_a_file_or_a_folder_and_names_a_failure(bare, tmp_path, helper):
    write(tmp_path, WORK % ("", ""), "work.py")
    for name, path in [("file", "work.py"), ("folder", ".")]:
        ran = command(bare, "submit", name, "answer", "--program", path, "--wait")
        assert ran.stdout.startswith('"first of one"'), ran.stderr
    helper.write_text("def word():\n    print('about to fail')\n    return 1 / 0\n")
    assert "name" in command(bare, "submit", "file", "answer", "--program", "work.py").stderr
    assert command(bare, "submit", "bad", "answer", "--program=work.py", "--wait").returncode == 3
    logs = command(bare, "logs", "bad", "--follow").stdout
    for words in ["] about to fail", "task `child` at depth 1", "helper.py", "ZeroDivisionError"]:
        assert words in logs
    helper.write_text("import no_such_module\n")
    ran = command(bare, "submit", "worse", "answer", "--program=work.py", "--wait")
    assert "No module named 'no_such_module'" in ran.stdout


ON_THE_PATH = """
import sys, allback
sys.path[:0] = %r

@allback.task
def late(cx, edited):
    for path in edited:
        open(path, "w").write("WORD = 'edited'")
    import beside, inner, library
    return " ".join([beside.WORD, inner.WORD, library.WORD])
"""


def test_the_commands_files_stand_in_for_their_folder_on_the_path(bare, tmp_path):
    project, other = tmp_path / "project", tmp_path / "other"
    (project / "lib").mkdir(parents=True)
    other.mkdir()
    (tmp_path / "link").symlink_to(project)
    own = [
        write(project, "WORD = 'sent'", it) for it in ("beside.py", "lib/inner.py", "library.py")
    ]
    write(other, "WORD = 'other'", "library.py")
    write(project, ON_THE_PATH % [str(other), str(project), f"{tmp_path}/link/lib"], "work.py")
    edited = json.dumps([[*map(str, own)]])
    ran = command(bare, "submit", "path", "late", edited, "--program=project", "--wait")
    assert ran.stdout.startswith('"sent sent other"'), ran.stdout + ran.stderr


RUNS_A_FILE = """
import subprocess, sys, allback
sys.path.insert(0, %r)
import beside

@allback.task
def read(cx, edited):
    open(edited, "w").write("print('edited')")
    return subprocess.check_output([sys.executable, beside.__file__], text=True).strip()
"""


def test_the_file_of_a_module_on_the_path_is_the_one_that_has_travelled(bare, tmp_path):
    write(tmp_path, RUNS_A_FILE % str(tmp_path), "work.py")
    edited = json.dumps([str(write(tmp_path, "print('sent')", "beside.py"))])
    ran = command(bare, "submit", "its-file", "read", edited, "--program=work.py", "--wait")
    assert ran.stdout.startswith('"sent"'), ran.stdout + ran.stderr


WITH_A_CHILD = """
import multiprocessing, os, pathlib, sys, allback
sys.path.insert(0, %r)
import beside

@allback.task
def ask(cx, how, edited):
    open(edited, "w").write("def word(): return 'edited'")
    with multiprocessing.get_context(how).Pool(1) as pool:
        return pool.apply(beside.word)

if __name__ == "__main__":
    with allback.Client(sys.argv[1], credentials=sys.argv[2], ship=True) as client:
        print(*client.run(ask, "forkserver", pathlib.Path(beside.__file__)).results)
"""


def test_a_shipped_tasks_child_imports_the_jobs_files(bare, tmp_path):
    script = write(tmp_path, WITH_A_CHILD % str(tmp_path), "work.py")
    beside = write(tmp_path, "def word(): return 'sent'", "beside.py")
    ran = run(script, bare.join, bare.dir / "credentials", timeout=60)
    assert ran.stdout == "sent\n", ran.stdout + ran.stderr
    write(tmp_path, "def word(): return 'sent'", "beside.py")
    arguments = json.dumps(["spawn", str(beside)])
    ran = command(bare, "submit", "child", "ask", arguments, "--program=work.py", "--wait")
    assert ran.stdout.startswith('"sent"'), ran.stdout + ran.stderr


def test_a_folder_of_data_travels_with_the_code(bare, tmp_path):
    (tmp_path / "data").mkdir()
    write(tmp_path / "data", "a = a", "axioms")
    with allback.Client(bare.join, ship=tmp_path) as client:
        assert client.run(tasks.call, tasks.read_file, "data/axioms").results == ["a = a"]


@pytest.mark.parametrize("ship", [False, True])
def test_a_local_cluster_shows_output_and_keeps_it(tmp_path, ship):
    ran = run(write(tmp_path, TALKER % ship), timeout=120)
    *shown, logs = ran.stdout.splitlines()
    tries = int(ran.stdout.split(" attempts)")[0].rsplit("(", 1)[1])
    assert tries > 3
    assert shown.count("to stdout 0") == ran.stderr.count("to stderr 0\n") == tries, ran.stderr
    assert "  with the arguments (0)" in shown
    assert any(line.startswith("  on worker w0.") for line in shown)
    for stream in ["stdout", "stderr"]:
        assert sum(line.startswith("[talk w0.") and stream in line for line in shown) == tries
        assert f"to {stream} 0" in Path(logs, "worker-0.log").read_text()


def test_a_function_that_is_no_task_is_told_so(bare):
    with pytest.raises(TypeError, match=r"divide is not a task: put @allback\.task above"):
        bare.run(tasks.divide, 1)
    with pytest.raises(allback.JobFailed, match="divide is not a task"):
        bare.run(tasks.call, allback.Context.spawn, tasks.divide, 1)
