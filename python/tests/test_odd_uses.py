"""Uses that are rare, and must still end with the right answer or a clear error."""

import json
import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest
import tasks
from support import is_gone, within
from test_right_code import bare, client, output, put, task  # noqa: F401
from test_same_when_shipped import join_env

import allback


def test_a_file_that_hides_its_length_makes_no_empty_table(cluster):
    with pytest.raises(OSError, match="more than its size"):
        cluster.put(Path("/proc/cpuinfo"))


@pytest.mark.parametrize("ship", [False, True])
def test_a_result_whose_parts_are_shared_is_not_written_out(ship):
    put({"work.py": task("it = []\n    for _ in range(21): it = [it, it]\n    return it")})
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import work; [it] = client.run(work.solve).results; print(it[0] is it[1])"
        assert client(cluster, code, ship) == "True"


def test_a_forked_child_is_told_that_the_client_is_its_parents(bare):  # noqa: F811
    code = """
        import os, signal
        if not os.fork():
            signal.alarm(20)
            try: client.jobs()
            except allback.AllbackError as error: print(error, flush=True)
            os._exit(0)
        os.wait()
    """
    assert "forked" in client(bare, code)


def test_a_forked_child_can_read_only_what_is_cached(bare):  # noqa: F811
    code = """
        import os, signal
        @allback.task
        def make(cx): return cx.put(b"abc" * 100_000)
        cached, other = (client.run(make).results[0] for _ in range(2))
        client.map(cached)
        if not os.fork():
            signal.alarm(20)
            print(bytes(client.map(cached)[:3]), client.read(cached, 1, 3), flush=True)
            try: client.map(other)
            except allback.AllbackError as error: print(error, flush=True)
            os._exit(0)
        os.wait()
    """
    assert client(bare, code) == "b'abc' b'bc'\na forked child needs a client of its own"


def test_a_shipped_tasks_child_does_not_wait_for_its_worker(bare):  # noqa: F811
    work = """
        import allback, os, signal
        @allback.task
        def solve(cx):
            table = cx.put(b"abc")
            if not os.fork():
                signal.alarm(20)
                os._exit(table.nbytes)
            return os.waitstatus_to_exitcode(os.wait()[1])
    """
    put({"work.py": work})
    assert client(bare, "import work; print(*client.run(work.solve).results)") in ("1", "3")


def test_closing_a_client_cancels_a_run_on_another_thread(cluster, tmp_path):
    def run():
        with pytest.raises(allback.AllbackError):
            other.run(tasks.until_cancelled, tmp_path / "note")

    with allback.Client(cluster.join, credentials=cluster.dir / "credentials", ship=False) as other:
        thread = threading.Thread(target=run)
        thread.start()
        within(30, (tmp_path / "note").exists)
    thread.join()
    within(30, lambda: all(job.verdict for job in cluster.jobs()))


def test_a_program_exits_well_while_a_thread_is_in_a_call(bare):  # noqa: F811
    code = f"""
        import threading, time
        job = client.submit_json("nobody's {os.getpid()}", "stranger", None)
        threading.Thread(target=job.wait, daemon=True).start()
        class Slow:
            def __del__(self, sleep=time.sleep): sleep(0.2)
        time.slow = Slow()
        time.sleep(0.1)
    """
    client(bare, code)


def test_a_program_exits_well_while_a_thread_connects():
    code = """if True:
        import allback, threading, time
        def connect():
            try: allback.Client("127.0.0.1:9", timeout=100)
            except allback.AllbackError as error: print(error)
        thread = threading.Thread(target=connect, daemon=True)
        thread.start()
        time.sleep(1)
    """
    # This handler runs after the package's.
    first = "import atexit; atexit.register(lambda: thread.join(20))\n"
    assert output("-c", first + code) == "the program is ending"


def test_only_the_thread_that_ends_a_program_may_still_connect(bare):  # noqa: F811
    """Python would end any other in the middle of a call, which can crash."""
    code = """if True:
        import atexit, threading
        atexit.register(lambda: (ending.set(), thread.join(20), connect()))
        import allback
        def connect():
            ending.wait()
            try: print(allback.Client() and "connected")
            except allback.AllbackError as error: print(error)
        ending, thread = threading.Event(), threading.Thread(target=connect, daemon=True)
        thread.start()
    """
    said = output("-c", code, env=join_env(bare))
    assert said.splitlines() == ["the program is ending", "connected"]


def test_a_notebook_that_runs_again_gets_its_job(bare):  # noqa: F811
    code = "class Goal: pass\n" + task("return Goal.__name__")
    code += "print(*client.submit('again', solve).results())"
    assert [client(bare, code) for _ in range(2)] == ["Goal"] * 2


def test_an_oversized_spawn_in_a_scope_raises_at_the_call(bare):  # noqa: F811
    work = """
        import allback
        @allback.task
        def leaf(cx, data=None): pass
        @allback.task
        def solve(cx):
            with cx.scope(leaf):
                try: cx.spawn(leaf, bytes(2 << 20))
                except ValueError: return "caught"
    """
    put({"work.py": work})
    assert client(bare, "import work; print(*client.run(work.solve).results)") == "caught"


def test_a_run_that_any_exception_ends_leaves_no_job(bare):  # noqa: F811
    code = f"""import signal, threading, time\n{task("time.sleep(100)", "endless")}
def running(): return [it for it in client.jobs() if "endless" in it.name and not it.verdict]
def interrupt():
    while not running(): time.sleep(0.05)
    signal.raise_signal(signal.SIGALRM)
signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
threading.Thread(target=interrupt).start()
try: client.run(endless)
except ZeroDivisionError:
    for _ in range(200): time.sleep(0.1 * len(running()))
    print(running())
"""
    assert client(bare, code) == "[]"


def test_a_job_keeps_its_local_cluster():
    code = f"import gc, time\n{task('time.sleep(1)')}"
    code += "job = allback.LocalCluster(1).submit('job', solve)\n"
    assert output("-c", code + "gc.collect(); print(job.wait(20).verdict)") == "done"


def test_a_cluster_that_is_left_open_has_ended_when_its_script_has():
    code = """
import allback, json
cluster = allback.LocalCluster(1, dir="cluster")
print(*(it["pid"] for it in json.load(open("cluster/cluster.json"))["processes"]), file=open("pids", "w"))
"""
    for _ in range(3):
        subprocess.run([sys.executable, "-c", code], check=True)
        assert all(map(is_gone, Path("pids").read_text().split()))


def test_a_result_with_the_key_tables_is_plain(bare):  # noqa: F811
    value = {"tables": [{"tables": 3, "rows": 4}], "$pickle": 1, "value": 2}
    put({"plain.py": task(f"return {value}")})
    words = ["submit", "plain", "solve", "--program=plain.py", "--wait", "--json"]
    lines = output("-m", "allback", *words, env=join_env(bare)).splitlines()
    assert value in [json.loads(it).get("result") for it in lines]
    assert [*bare.job("plain").results()] == [value]


def test_a_cluster_leaves_no_read_only_folder_behind():
    code = """
import allback, os
os.mkdir("own", 0o500)
with allback.LocalCluster(1) as cluster:
    (folder := cluster.dir / "worker-0/made").mkdir()
    (folder / "link").symlink_to(os.path.abspath("own"))
    folder.chmod(0o500)
print(cluster.dir.exists(), oct(os.stat("own").st_mode))
"""
    # Root ignores modes.
    held = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"] * (os.getuid() == 0)
    said = subprocess.check_output([*held, sys.executable, "-c", code], text=True)
    assert said == "False 0o40500\n"
