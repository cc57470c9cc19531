"""A job's copy of its client's files is the same on every worker, and stays whole."""

# ruff: noqa: F811

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import copies_of, pids, within
from test_contract import ask
from test_right_code import bare, client, output, put  # noqa: F401
from test_same_when_shipped import join_env

import allback

SUITES = """
    import os, time, allback
    from pathlib import Path
    @allback.task
    def suites(cx, outside):
        for folder in Path(__file__).with_name("problems").iterdir():
            cx.spawn(suite, folder, outside)
    @allback.task
    def suite(cx, folder, outside):
        Path(outside, "begun").touch()
        while not Path(outside, "go").exists(): time.sleep(0.02)
        cx.add("problems", len([*folder.glob("*.cnf")]))
"""


def count_despite(fault, outside):
    put({"work.py": SUITES, **{f"problems/{n}/a.cnf": "" for n in range(4)}})
    with allback.LocalCluster(1) as cluster:
        client(cluster, f"import work\nclient.submit('job', work.suites, {str(outside)!r})")
        within(60, (outside / "begun").exists)
        # By then the log has the children.
        within(60, lambda: cluster.job("job").status().tasks)
        fault(*pids(cluster.dir, "worker"))
        (outside / "go").touch()
        return cluster.job("job").wait(120).counters["problems"]


def lose_the_machine(worker):
    copies = copies_of(worker)
    os.kill(worker, signal.SIGKILL)
    remove(copies)


def test_a_path_that_tasks_pass_on_outlasts_its_worker(tmp_path_factory):
    assert count_despite(lose_the_machine, tmp_path_factory.mktemp("outside")) == 4


def test_no_run_counts_in_a_copy_that_has_been_emptied(tmp_path_factory):
    def empty(worker):
        remove([it for copy in copies_of(worker) for it in Path(copy).rglob("problems/*")])

    assert count_despite(empty, tmp_path_factory.mktemp("outside")) == 4


def remove(folders):
    assert folders
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)


def test_a_path_that_tasks_pass_on_leads_to_no_unwatched_placeholder(bare):
    work = """
        import allback, pathlib
        @allback.task
        def first(cx): cx.spawn(read, pathlib.Path("large.cnf").resolve())
        @allback.task
        def read(cx, path): return path.open().read(1)
    """
    put({"work.py": work, "large.cnf": "p"})
    os.truncate("large.cnf", 40 << 20)
    code = """
        import work
        try: print(client.run(work.first).results)
        except allback.JobFailed as failure: print(failure)
    """
    assert "large.cnf has not travelled" in client(bare, code)


def test_a_path_in_a_changed_variable_leads_into_the_copy(bare):
    put({"rules.py": "import pathlib\nHOW = {'file': pathlib.Path(__file__), 'depth': 1}"})
    start = "import rules\nrules.HOW['depth'] = 2"
    assert ask(bare, "str(rules.HOW['file']) == rules.__file__", start) == "True"


def test_files_keep_their_times(bare):
    put({"a.txt": "", "b.txt": ""})
    os.utime("a.txt", (2000, 2000))
    os.utime("b.txt", (1000, 1000))
    assert ask(bare, "[*map(os.path.getmtime, ['a.txt', 'b.txt'])]") == "[2000.0, 1000.0]"


@pytest.mark.parametrize(
    "write",
    [
        "os.system(f'cp -l axioms {own} && echo 2 >>{own}/axioms')",
        (
            "KEPT.append(subprocess.Popen([sys.executable, 'map.py'], stdin=-1, stdout=-1)); "
            "KEPT[-1].stdout.readline()"
        ),
    ],
    ids=["hard link", "mapping"],
)
def test_no_later_task_reads_what_a_child_has_written_past_the_folder(bare, write):
    work = f"""
        import allback, os, subprocess, sys, tempfile
        KEPT = []
        @allback.task
        def first(cx):
            with tempfile.TemporaryDirectory(dir="/var/tmp") as own:
                {write}
            cx.spawn(read)
        @allback.task
        def read(cx): return open("axioms").read()
    """
    mapper = """
        import mmap
        file = open("axioms", "r+b")
        memory = mmap.mmap(file.fileno(), 0)
        memory[0] += 1
        print(flush=True), input()
    """
    put({"work.py": work, "map.py": mapper, "axioms": "1"})
    code = """
        import work
        try: print(client.run(work.first).results)
        except allback.JobFailed as failure: print(failure)
    """
    assert "/axioms" in client(bare, code)


def test_a_local_cluster_leaves_no_copy_behind():
    put({"work.py": "import allback\n@allback.task\ndef idle(cx): pass"})
    with allback.LocalCluster(2) as cluster:
        client(cluster, "import work\nclient.run(work.idle)")
        copies = [it for worker in pids(cluster.dir, "worker") for it in copies_of(worker)]
        assert copies
    assert not any(map(os.path.exists, copies))


def test_submit_leaves_the_clients_log_alone(bare):
    script = """
        import logging, allback
        logging.basicConfig(filename="results.log", filemode="w", format="%(message)s")
        @allback.task
        def square(cx, n): return n * n
        if __name__ == "__main__":
            for n in range(3):
                logging.error(allback.Client().run(square, n).results)
    """
    put({"main.py": script})
    output("main.py", env=join_env(bare))
    assert Path("results.log").read_text().split() == ["[0]", "[1]", "[4]"]


PROVER = """
    echo allback 2 first count
    while read -r _ n type tables _ path; do
        if [ $type = first ]; then
            echo "$PWD/problems" | base64 >$1/path && echo "$n put file : $1/path" && read -r _ table
            echo "$n spawn count : $PWD/problems"
            echo "$n spawn count tables=$table : 0"
        else
            touch $1/begun
            until [ -e $1/go ]; do sleep 0.05; done
            [ $tables = 0 ] || { echo "$n map 0" && read -r _ _ _ file && path=$(base64 -d $file); }
            echo "$n add problems $(ls $path | wc -l)"
        fi
        echo $n done
    done
"""


def delete_problems(worker):
    problems = [it for copy in copies_of(worker) for it in Path(copy).rglob("*.cnf")]
    assert problems
    for problem in problems:
        problem.unlink(missing_ok=True)


@pytest.mark.parametrize("fault", [lose_the_machine, delete_problems])
def test_a_prover_finds_its_files_by_a_path_that_it_has_passed_on(tmp_path_factory, fault):
    put({"run.sh": PROVER, "problems/a.cnf": ""})
    outside = tmp_path_factory.mktemp("outside")
    with allback.LocalCluster(1) as cluster:
        words = f"-m allback submit job first --program . -- sh run.sh {outside}".split()
        output(*words, env=join_env(cluster))
        within(60, lambda: (outside / "begun").exists() and cluster.job("job").status().tasks)
        fault(*pids(cluster.dir, "worker"))
        (outside / "go").touch()
        assert cluster.job("job").wait(120).counters["problems"] == 2


def submit_prover(cluster, *arguments):
    words = ["-m", "allback", "submit", "job", "first", "--program", ".", "--", "sh", "run.sh"]
    output(*words, *map(str, arguments), env=join_env(cluster))
    return cluster.job("job")


SQUARES = """
    echo allback 2 first square
    while read -r _ n type _ _ x; do
        if [ $type = first ]; then
            for x in $(seq 12); do echo "$n spawn square : $x"; done
        else
            echo $x >query && sleep 0.2 && echo "$n add sum $(($(cat query) * x))"
        fi
        echo $n done
    done
"""


@pytest.mark.parametrize(("workers", "slots"), [(3, 1), (1, 3)])
@pytest.mark.parametrize("shipped", [{}, {"query": "0"}], ids=["new", "shipped"])
def test_a_prover_that_writes_in_its_folder_fails_its_job(shipped, workers, slots):
    put({"run.sh": SQUARES, **shipped})
    with allback.LocalCluster(workers, slots=slots) as cluster:
        job = submit_prover(cluster)
        with pytest.raises(allback.JobFailed, match="query was written.*temporary folder"):
            job.wait(120)


def test_provers_that_write_in_temporary_folders_do_not_overwrite_each_others_files(
    tmp_path_factory,
):
    put({"run.sh": 'cd "$(mktemp -d -p $1)"' + SQUARES, "query": "0"})
    with allback.LocalCluster(3, slots=2) as cluster:
        job = submit_prover(cluster, tmp_path_factory.mktemp("outside"))
        assert job.wait(120).counters["sum"] == 650


def test_a_prover_that_writes_goes_on_while_its_worker_is_paused(tmp_path_factory):
    prover = """
        cd "$(mktemp -d -p $1)"
        echo allback 2 first
        while read -r _ n _; do
            echo 1 >query
            mkdir $1/begun && sleep 1 && kill -STOP $PPID && echo $PPID >$1/paused && sleep 600
            echo "$n add sum $(cat query)" && echo $n done
        done
    """
    put({"run.sh": prover})
    outside = tmp_path_factory.mktemp("outside")
    with allback.LocalCluster(2) as cluster:
        try:
            assert submit_prover(cluster, outside).wait(60).counters["sum"] == 1
        finally:
            os.kill(int((outside / "paused").read_text()), signal.SIGCONT)


def test_a_path_in_any_form_leads_to_the_files_after_a_placeholder_was_used(tmp_path_factory):
    work = """
        import allback, os, zlib
        @allback.task
        def first(cx, outside):
            open(f"{outside}/path", "a").write(os.getcwd() + "\\n")
            if not os.path.exists(f"{outside}/looked"):
                os.mkdir(f"{outside}/looked"), open(".env")
            cx.spawn(count, zlib.compress(os.getcwdb()))
        @allback.task
        def count(cx, path): return os.getcwdb() == zlib.decompress(path)
    """
    put({"work.py": work, ".env": ""})
    outside = tmp_path_factory.mktemp("outside")
    code = f"import work\nprint(*client.run(work.first, '{outside}').results)"
    with allback.LocalCluster(1) as cluster:
        assert client(cluster, code) == "True"
    looked, counted = (outside / "path").read_text().split()
    assert looked == counted


@pytest.mark.skipif(os.getuid() != 0, reason="only root has capabilities")
def test_root_that_may_not_trace_maps_tables():
    script = """
        import subprocess, allback
        @allback.task
        def look(cx, table):
            return len(cx.map(table))
        if __name__ == "__main__":
            with allback.LocalCluster(1) as cluster:
                print(cluster.run(look, cluster.put(bytes(1 << 20))).results)
    """
    put({"main.py": script})
    words = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-all", sys.executable, "main.py"]
    assert subprocess.check_output(words, text=True) == f"{[1 << 20]}\n"
