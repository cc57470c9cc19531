"""One owner's jobs of a `Program`, or of a shipped prover, share their processes."""

# ruff: noqa: F811

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import expect_no_tables, is_gone, pids, processes, tables_live, within
from test_right_code import bare, client, put  # noqa: F401
from test_same_when_shipped import join_env

import allback

PROGRAM = """
    import os, subprocess, time, allback

    @allback.setup
    def configure(delay=0):
        time.sleep(delay)

    @allback.task
    def count(cx, word=None):
        if word:
            print(word, end="")
        cx.kept["runs"] = cx.kept.get("runs", 0) + 1
        return cx.kept["runs"]

    @allback.task
    def pid(cx):
        return os.getpid()

    @allback.task
    def keep(cx, table=None, as_view=False):
        if table and "table" not in cx.kept:
            cx.kept["table"] = cx.map(table) if as_view else table
        kept = cx.kept.get("table")
        return os.getpid(), kept and bytes(kept if as_view else cx.map(kept))

    @allback.task
    def wait(cx, gate):
        open(gate + " reached", "w").close()
        while not os.path.exists(gate):
            time.sleep(0.01)
        cx.add("waits")
        cx.spawn(count)
        return "late"

    @allback.task
    def pid_after(cx, gate):
        open(gate + " reached", "w").close()
        while not os.path.exists(gate):
            time.sleep(0.01)
        return os.getpid()

    @allback.task
    def wait_in_a_child(cx, gate):
        cx.spawn(wait, gate)

    @allback.task
    def spread(cx, tasks):
        time.sleep(0.001)
        cx.emit(os.getpid())
        for _ in range(tasks):
            cx.spawn(spread, 0)

    @allback.task
    def tree(cx, owner, weight, depth):
        cx.add("strangers", cx.kept.setdefault("owner", owner) != owner)
        time.sleep(0.002)
        if depth == 0:
            cx.add("sum", weight)
        for _ in range(2 * (depth > 0)):
            cx.spawn(tree, owner, weight, depth - 1)

    @allback.task
    def scribble(cx):
        subprocess.run(["sh", "-c", "echo forged >axioms"])

    @allback.task
    def slow(cx):
        time.sleep(8)

    @allback.task
    def paths(cx, tasks):
        time.sleep(0.01)
        cx.emit(os.path.abspath("axioms"))
        for _ in range(tasks):
            cx.spawn(paths, 0)

    @allback.task
    def paths_around_a_flush(cx, gate):
        cx.spawn(paths, 0)
        cx.flush(0)
        open(gate + " reached", "w").close()
        while not os.path.exists(gate):
            time.sleep(0.01)
        cx.emit(os.path.abspath("axioms"))

    @allback.task
    def fail(cx):
        cx.kept["runs"] = 100
        raise ValueError

    @allback.task
    def read(cx):
        return open("axioms").read(), os.path.abspath("axioms")
"""

PROVER = """
    echo allback 2 count keep crash
    runs=0
    while read -r _ id type tables _; do
        runs=$((runs + 1))
        case $type in
            crash) echo "$id add tries 1"; exit 9 ;;
            keep) echo "$id put 1"; printf x; read -r _; kept=1 ;;
        esac
        echo "run $runs" >&2
        [ -n "$kept" ] && echo "$id keep 0"
        echo "$id emit : $runs"
        echo "$id done"
    done
"""


@pytest.fixture
def program():
    put({"src/prover.py": PROGRAM, "src/axioms": "p"})
    return allback.Program("src/prover.py")


def only(outcome):
    [result] = outcome.results
    return result


def of(cluster, owner):
    return cluster.with_job_options(owner=owner)


def by_command(cluster, name, task, *program):
    words = [sys.executable, "-m", "allback", "submit", name, task, "--program", *program]
    subprocess.run(words, env=join_env(cluster), check=True, capture_output=True)
    return cluster.job(name)


def by_prover(cluster, name, task):
    if not Path("shell").exists():
        put({"shell/prover.sh": PROVER})
    return by_command(cluster, name, task, "shell", "--", "sh", "prover.sh")


def test_jobs_share_what_is_kept_whichever_client_submits_them(bare, program):
    assert [only(bare.run(program.count)) for _ in range(3)] == [1, 2, 3]
    assert (
        client(bare, "print(client.run(allback.Program('src/prover.py').count).results)") == "[4]"
    )


def test_an_edit_or_another_argument_makes_a_new_program_and_restarts_no_other(bare, program):
    other = allback.Program("src/prover.py", delay=0.001)
    assert [only(bare.run(it.count)) for it in (program, other, program, other)] == [1, 1, 2, 2]
    put({"third/prover.py": PROGRAM})
    third = allback.Program("third/prover.py")
    assert only(bare.run(third.count)) == 1
    # Even a file that is no code.
    put({"src/axioms": "q"})
    assert only(bare.run(program.read))[0] == "q"
    assert [only(bare.run(it.count)) for it in (program, third)] == [1, 2]


def test_owners_share_neither_processes_nor_files(bare, program):
    owners = ["acme", "zenith", None] * 2
    assert [only(of(bare, it).run(program.count)) for it in owners] == [1, 1, 1, 2, 2, 2]
    jobs = [of(bare, it).submit(f"of {it}", program.read) for it in owners[:3]]
    assert len({next(it.results())[1] for it in jobs}) == 3


def test_a_job_that_is_resumed_for_another_owner_gets_no_process_of_the_first(bare, program):
    gate = str(Path("gate").absolute())
    of(bare, "seller").submit("moving", program.wait_in_a_child, gate)
    within(30, Path(f"{gate} reached").exists)
    bare.suspend("moving", "copy", grace=0)
    Path(gate).touch()
    assert [only(of(bare, "seller").run(program.count)) for _ in range(2)] == [1, 2]
    job = bare.resume("copy", name="moved", owner="buyer")
    assert [*job.results()] == ["late", 1]


def test_the_process_of_a_resumed_job_ends_although_other_jobs_use_its_program(bare, program):
    gate = str(Path("gate").absolute())
    bare.submit("paused", program.pid_after, gate)
    within(30, Path(f"{gate} reached").exists)
    bare.suspend("paused", "copy", grace=0)
    Path(gate).touch()
    [own] = bare.resume("copy").results()
    warm = only(bare.run(program.pid))
    within(25, lambda: only(bare.run(program.pid)) == warm and is_gone(own))


def test_a_fence_leaves_no_process_beside_the_one_that_replaces_it(program):
    slow = allback.Program("src/prover.py", delay=1)
    with allback.LocalCluster(1) as cluster:
        [old] = {only(cluster.run(slow.pid)) for _ in range(2)}
        [worker] = pids(cluster.dir, "worker")
        os.kill(worker, signal.SIGSTOP)
        within(30, lambda: not cluster.status()["banks"][0]["workers"])
        os.kill(worker, signal.SIGCONT)
        assert only(cluster.run(slow.pid)) != old
        within(25, lambda: is_gone(old))


def test_a_job_does_not_get_the_last_ones_program_once_that_has_lost_its_copies(program):
    with allback.LocalCluster(1) as cluster:
        [worker] = processes(cluster.dir, "worker")
        cluster.run(program.pid)
        # It is started again, on an empty disk.
        os.kill(worker["pid"], signal.SIGSTOP)
        shutil.rmtree(worker["dir"])
        os.kill(worker["pid"], signal.SIGKILL)
        assert cluster.submit("after", program.pid).wait(timeout=30).verdict == "done"


def test_a_worker_that_borrows_a_task_gives_it_the_same_process(program):
    with allback.LocalCluster(3) as cluster:
        runs = (of(cluster, "acme").run(program.spread, 100) for _ in range(30))
        assert len({pid for it in runs for pid in it.results}) == 3


def test_tasks_that_have_waited_for_their_program_start_no_more_processes_than_slots(program):
    # It takes so long to fetch that they leave their slots.
    Path("src/ballast").write_bytes(os.urandom(30 << 20))
    slow = allback.Program("src/prover.py", delay=3)
    gate = str(Path("gate").absolute())
    with allback.LocalCluster(3) as cluster:
        for number in range(3):
            of(cluster, "other").submit(f"busy {number}", program.pid_after, f"{gate}{number}")
            within(30, Path(f"{gate}{number} reached").exists)
        jobs = [cluster.submit(f"job {number}", slow.pid) for number in range(12)]
        for number in range(3):
            Path(f"{gate}{number}").touch()
        assert len({pid for it in jobs for pid in it.results()}) <= 3


def test_a_python_file_that_the_command_ships_still_has_processes_for_each_job(bare, program):
    jobs = (by_command(bare, f"plain {n}", "count", "src/prover.py") for n in range(2))
    assert [[*it.results()] for it in jobs] == [[1], [1]]


def test_a_run_that_fails_leaves_nothing_to_the_next_job(bare, program):
    with pytest.raises(allback.JobFailed):
        bare.run(program.fail)
    assert only(bare.run(program.count)) == 1


def test_a_cancelled_job_spares_a_warm_process_and_none_of_its_effects_reach_the_next(
    bare, program
):
    slow, gate = allback.Program("src/prover.py", delay=4), str(Path("gate").absolute())
    warm = only(bare.run(slow.pid))
    job = bare.submit("cancelled", slow.wait, gate)
    within(30, Path(f"{gate} reached").exists)
    job.cancel()
    assert job.wait(check=False).verdict == "cancelled"
    following = bare.submit("following", slow.pid)
    time.sleep(1.5)
    Path(gate).touch()
    status = following.wait()
    assert ([*following.results()], status.tasks, status.counters) == ([warm], 1, {})


def test_output_goes_to_the_job_that_has_printed_it(bare, program):
    jobs = {word: bare.submit(word, program.count, word) for word in ("alpha", "beta", "gamma")}
    for word, job in jobs.items():
        [line] = within(30, job.logs)
        assert line.endswith(word)


def test_a_copy_that_was_damaged_between_two_jobs_is_made_anew(bare, program):
    assert only(bare.run(program.count)) == 1
    Path(only(bare.run(program.read))[1]).write_text("forged")
    assert only(bare.run(program.read))[0] == "p"
    assert only(bare.run(program.count)) == 1


def test_a_job_that_writes_in_the_copy_fails_and_those_beside_it_are_right(program):
    with allback.LocalCluster(2, slots=2) as cluster:
        cluster.run(program.count)
        writer, end = cluster.submit("writer", program.scribble), time.monotonic() + 120
        while writer.status().verdict is None and time.monotonic() < end:
            assert only(cluster.run(program.read))[0] == "p"
        assert "axioms was written" in writer.status().reason


def test_a_long_job_finishes_beside_jobs_that_keep_writing_in_the_copy(program):
    with allback.LocalCluster(1, slots=4) as cluster:
        job = cluster.submit("sound", program.slow)
        for number in range(15):
            time.sleep(3)
            if job.status().verdict:
                break
            cluster.submit(f"writer {number}", program.scribble)
        assert job.status().verdict == "done"


def test_after_a_write_each_job_has_a_copy_of_its_own_with_one_path(program):
    with allback.LocalCluster(1) as cluster:
        with pytest.raises(allback.JobFailed, match="axioms was written"):
            cluster.run(program.scribble)
        [first], [second] = ({*cluster.run(program.paths, 20).results} for _ in range(2))
        assert first != second


def test_a_first_task_that_has_flushed_in_its_own_copy_gets_that_again(program):
    gate = str(Path("gate").absolute())
    with allback.LocalCluster(1) as cluster:
        shared = only(cluster.run(program.paths, 0))
        with pytest.raises(allback.JobFailed):
            cluster.run(program.scribble)
        job = cluster.submit("flushing", program.paths_around_a_flush, gate)
        within(30, Path(f"{gate} reached").exists)
        # Its successor has seen no write.
        os.kill(pids(cluster.dir, "worker")[0], signal.SIGKILL)
        Path(gate).touch()
        before, after = job.results()
        assert before == after != shared


def test_many_owners_jobs_are_exact_while_others_are_cancelled_and_nodes_are_killed(program):
    def serve(number):
        owner, weight = f"owner {number % 3}", 0
        customer = of(cluster, owner)
        while time.monotonic() < end:
            weight += 1
            doomed = customer.submit(f"doomed {number} {weight}", program.tree, owner, 1000, 20)
            doomed.cancel()
            counters = customer.run(program.tree, owner, weight, 5).counters
            assert (counters["sum"], counters["strangers"]) == (32 * weight, 0)
        return weight

    with allback.LocalCluster(3) as cluster, ThreadPoolExecutor(6) as threads:
        end = time.monotonic() + 20
        served = threads.map(serve, range(6))
        for role, which in ("worker", 0), ("bank", 0), ("worker", 1), ("bank", 1):
            time.sleep(4)
            os.kill(pids(cluster.dir, role)[which], signal.SIGKILL)
        assert min(served) > 1
        expect_no_tables(cluster)


@pytest.mark.parametrize("as_view", [False, True])
def test_a_kept_table_can_be_read_by_later_jobs_which_do_not_keep_it_for_ever(program, as_view):
    with allback.LocalCluster(1) as cluster:
        first = only(cluster.run(program.keep, cluster.put(b"lemma"), as_view))
        assert only(cluster.run(program.keep, None, as_view)) == first == (first[0], b"lemma")
        # The process is never idle for long.
        within(25, lambda: only(cluster.run(program.keep, None, as_view))[1] is None)
        assert is_gone(first[0])
        expect_no_tables(cluster)


def test_a_process_stays_with_a_table_that_each_job_brings(bare, program):
    table, end = bare.put(b"model"), time.monotonic() + 20
    first = only(bare.run(program.keep, table))
    while time.monotonic() < end:
        assert only(bare.run(program.keep, table)) == first
        time.sleep(0.5)


def test_only_a_program_that_has_come_back_is_waited_for(program):
    program, other = (allback.Program("src/prover.py", delay=it) for it in (1, 1.1))
    with allback.LocalCluster(1) as cluster:
        repeated = {only(cluster.run(program.pid)) for _ in range(2)}
        time.sleep(3)
        single = only(cluster.run(other.pid))
        within(30, lambda: is_gone(single))
        assert {only(cluster.run(program.pid))} == repeated


def test_idle_processes_are_bounded_by_the_slots(bare, program):
    started = [only(of(bare, f"owner {n}").run(program.pid)) for n in range(12)]
    assert [is_gone(it) for it in started] == [True] * 4 + [False] * 8


def test_a_shipped_prover_serves_job_after_job_and_its_last_words_are_the_failed_jobs(bare):
    assert [[*by_prover(bare, f"count {n}", "count").results()] for n in range(2)] == [[1], [2]]
    job = by_prover(bare, "crash", "crash")
    reason = job.wait(check=False).reason
    logs = within(30, lambda: "exit status: 9" in (it := "".join(job.logs())) and it)
    assert "run 2" not in reason + logs


def test_a_prover_does_not_keep_an_earlier_jobs_table_for_ever():
    with allback.LocalCluster(1) as cluster:
        assert [*by_prover(cluster, "keep", "keep").results()] == [1]
        names = (f"later {n}" for n in range(10_000))
        assert [*by_prover(cluster, next(names), "count").results()] == [2]
        # A small table is saved, and so counted, only once it has been in use for a while.
        within(10, lambda: tables_live(cluster) == 1)
        within(25, lambda: [*by_prover(cluster, next(names), "count").results()] == [1])
        expect_no_tables(cluster)


def test_a_report_checks_the_files_beside_the_code_too_and_a_repeat_does_not(bare, program):
    def check():
        words = [sys.executable, "-m", "allback", "report", "proof", "--program", "src/prover.py"]
        return subprocess.run(
            words, check=False, env=join_env(bare), capture_output=True, text=True
        )

    assert next(by_command(bare, "proof", "read", "src/prover.py").results())[0] == "p"
    assert check().returncode == 0
    put({"src/axioms": "q"})
    assert check().returncode and "beside the code" in check().stderr
    assert next(by_command(bare, "proof", "read", "src/prover.py").results())[0] == "p"
    first, other = bare.job("proof").report(), bare.submit("other", program.read).report()
    assert first["program"] == other["program"] and first["other_files"] != other["other_files"]
    put({"src/axioms": "p"})
    assert check().returncode == 0
