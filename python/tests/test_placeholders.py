"""No process of a task takes what has stayed behind for missing or empty, whatever its language."""

# ruff: noqa: F811

import os
import sqlite3
import subprocess
from pathlib import Path

import pytest
from support import within
from test_contract import ask
from test_right_code import bare, client, output, put  # noqa: F401
from test_same_when_shipped import join_env

import allback

SHELL = """
def sh(command):
    ran = subprocess.run(command, shell=True, capture_output=True)
    return ran.returncode, ran.stdout
"""


@pytest.fixture
def tmp_path(tmp_path):
    """Two levels around a project are outlined, and earlier tests' folders would use up the room for that."""
    (own := tmp_path / "own").mkdir()
    return own


@pytest.fixture(autouse=True)
def project(away_from_the_source):
    """A folder `src` that is too large to travel, and in it one that is ignored and so only a link."""
    put({"src/rules.py": "", "src/small.txt": "abc", "src/data/deep/a.cnf": "p", "notes": "abc"})
    put({"src/.git/refs/heads/main": "0", "src/venv/pyvenv.cfg": "", "src/venv/bin/z3": "z"})
    put({"axioms/b.ax": "a", "src/data/many/a.cnf": "p", "src/data/.allback-ignore": "many"})
    for n in range(2001):
        os.link("src/data/many/a.cnf", f"src/data/many/{n}")
    with open("src/large.txt", "wb") as file:
        file.truncate(1 << 40)


def test_a_child_gets_the_clients_answers_about_names_and_sizes(bare):
    files = "large.txt data/deep/a.cnf .git/refs/heads/main venv/bin/z3 ../notes ../axioms/b.ax"
    others = "data data/deep data/none none ../none ../axioms venv/bin/none"
    tests = "for test in -e -f -d -L -r -s; do test $test $it; echo $?; done"
    look = f"for it in {files} {others}; do {tests}; done; stat -c %s {files}; echo *.txt"
    assert ask(bare, f"sh({look!r}) == HERE", f"{SHELL}HERE = sh({look!r})", cwd="src") == "True"


@pytest.mark.parametrize(
    ("look", "name"),
    [
        ("sh('head -c 1 large.txt')", "src/large.txt"),
        ("sh('cat large.txt >/dev/null')", "src/large.txt"),
        ("sh('grep -r p data')", "src/data"),
        ("sh('echo data/deep/*.cnf')", "src/data/deep"),
        ("sh('find ../axioms')", "axioms"),
        ("sh('test -f data/many/a.cnf')", "src/data/many"),
        ("sh('cd data/many')", "src/data/many"),
        ("sh('it=${PWD%%/files/*}/$$; ln small.txt $it; cat $it')", "src/small.txt"),
        ("__import__('ctypes').CDLL(None).open(b'../notes', 0)", "notes"),
        ("__import__('ctypes').CDLL(None).access(b'data/many/a.cnf', 0)", "src/data/many"),
        ("cx.put(pathlib.Path('small.txt'))", "src/small.txt"),
        ("sh('cat small.txt'), os._exit(1)", "src/small.txt"),
    ],
)
def test_any_other_look_fails_the_task_and_names_the_file(bare, tmp_path, look, name):
    assert f"{tmp_path}/{name} has not travelled" in ask(bare, look, SHELL, cwd="src")


@pytest.mark.parametrize(
    "then", ["cx.spawn(tell, it); cx.flush(0)", "cx.on_failure(tell, it); raise ValueError"]
)
def test_nothing_counts_that_a_task_does_after_such_a_look(bare, then):
    code = f"""
        import os
        @allback.task
        def tell(cx, it): return it
        @allback.task
        def look(cx): it = os.system("test -f data/many/a.cnf"); {then}
        job = client.submit(f"after{{os.getpid()}}", look)
        print(job.wait(check=False).verdict, job.status().tasks)
    """
    assert client(bare, code, cwd="src") == "failed 0"


@pytest.mark.parametrize("cwd", ["src", "tools/new"])
def test_no_ordinary_folder_of_the_project_is_a_link_that_find_passes_over(bare, tmp_path, cwd):
    put({"pyproject.toml": "", "tools/new/rules.py": "", "src/data/.allback-ignore": ""})
    os.symlink("..", "src/data/circle")
    many = os.path.relpath("src/data/many", cwd)
    assert ask(bare, f"sh('stat -c %s {many}/2000')", SHELL, cwd=cwd) == str((0, b"1\n"))
    said = ask(bare, f"sh('find {many} -name a.cnf')", SHELL, cwd=cwd)
    assert f"{tmp_path}/src/data/many has not travelled" in said


def test_too_many_names_are_refused_until_their_folder_is_ignored(bare, tmp_path):
    for n in range(50_000):
        os.link("notes", f"src/data/deep/{n}")
    cure = f"{tmp_path}/src/data, add a line with its name to {tmp_path}/src/.allback-ignore"
    assert cure in ask(bare, 7, cwd="src")
    put({"src/.allback-ignore": "data"})
    assert ask(bare, 7, cwd="src") == "7"


def test_a_task_is_not_given_up_for_the_looks_of_others(tmp_path):
    code = f"""
        import os, time
        @allback.task
        def look(cx, n):
            while not os.path.exists("{tmp_path}/begun"): time.sleep(0.01)
            return os.system("cat small.txt")
        @allback.task
        def wait(cx):
            open("{tmp_path}/begun", "w")
            while not os.path.exists("{tmp_path}/end"): time.sleep(0.01)
            return "waited"
        @allback.task
        def first(cx): cx.spawn(wait), [cx.spawn(look, n) for n in range(2)]
        job = client.submit("beside", first, on_failure="park")
        while job.status().parked_count < 2: time.sleep(0.05)
        open("{tmp_path}/end", "w")
        print(job.wait(check=False).parked_count, *job.results(check=False))
    """
    with allback.LocalCluster(1, slots=3) as cluster:
        assert client(cluster, code, cwd="src") == "2 waited"


def test_only_the_task_that_looks_is_blamed_whichever_worker_it_is_on(tmp_path):
    code = f"""
        import os, time
        @allback.task
        def look(cx):
            while not os.path.exists("{tmp_path}/begun"): time.sleep(0.01)
            return os.system("cat small.txt")
        @allback.task
        def think(cx):
            open("{tmp_path}/begun", "w")
            while not os.path.exists("{tmp_path}/end"): time.sleep(0.01)
        @allback.task
        def first(cx): cx.spawn(think), cx.spawn(look)
        job = client.submit("beside", first, on_failure="park")
        while not job.status().parked_count: time.sleep(0.05)
        open("{tmp_path}/end", "w")
        job.wait(check=False)
        print({{"think" in it for it in job.logs() if "has not travelled" in it}})
    """
    with allback.LocalCluster(2, slots=2) as cluster:
        assert client(cluster, code, cwd="src") == "{False}"


def test_whole_walks_from_outside_cost_no_run(tmp_path, tmp_path_factory):
    programs = tmp_path_factory.mktemp("programs")
    code = f"""
        import os, time
        @allback.task
        def think(cx):
            print("run", file=open("{tmp_path}/runs", "a"))
            while not os.path.exists("{tmp_path}/end"): time.sleep(0.01)
        client.submit("job", think)
    """
    with allback.LocalCluster(1) as cluster:
        client(cluster, code, cwd="src", env={"ALLBACK_PROGRAM_DIR": str(programs)})
        within(60, Path("runs").exists)
        for walk in [["du"], ["find"], ["ls", "-RA"]] * 10:
            assert b"deep" in subprocess.check_output([*walk, programs])
        Path("end").touch()
        cluster.job("job").wait(60)
    assert Path("runs").read_text() == "run\n"


def test_partial_walks_from_outside_cost_runs_and_no_task_is_blamed(tmp_path, tmp_path_factory):
    programs = tmp_path_factory.mktemp("programs")
    code = f"""
        import os, time
        @allback.task
        def think(cx):
            open("{tmp_path}/begun", "w")
            while not os.path.exists("{tmp_path}/end"): time.sleep(0.01)
        client.submit("job", think)
    """
    with allback.LocalCluster(1) as cluster:
        client(cluster, code, cwd="src", env={"ALLBACK_PROGRAM_DIR": str(programs)})
        for walk in ["du --exclude refs", "find -name refs -prune -o -print"] * 4:
            within(60, Path("begun").exists)
            Path("begun").unlink()
            assert b"deep" in subprocess.check_output(walk.split(), cwd=programs)
        within(60, Path("begun").exists)
        Path("end").touch()
        cluster.job("job").wait(60)


def test_a_walker_that_has_stalled_hides_no_listing_by_a_task(bare):
    prover = """
        echo allback 2 first
        while read -r _ n _; do
            (cd ${PWD%%/files/*}; ls entrance-*/ way-*/) >/dev/null # The walker's part.
            ls .cache >/dev/null
            echo "$n done"
        done
    """
    put({"walked/run.sh": prover, "walked/.cache/a": ""})
    words = f"-m allback submit walked{os.getpid()} first --program walked -- sh run.sh"
    output(*words.split(), env=join_env(bare))
    with pytest.raises(allback.JobFailed, match=r"opened \S*/\.cache, which has not travelled"):
        bare.job(f"walked{os.getpid()}").wait(120)


def test_submit_names_a_placeholder_that_compiled_code_has_read_in_an_import(bare, tmp_path):
    sqlite3.connect("src/model.db").execute("create table model as select 7")
    put(
        {
            "src/rules.py": "import sqlite3\n[N] = sqlite3.connect('model.db').execute('select * from model')"
        }
    )
    said = ask(bare, "rules.N", "import rules", cwd="src")
    assert f"{tmp_path}/src/model.db has not travelled" in said


def test_a_task_can_submit_a_job_from_among_placeholders(tmp_path):
    put({"src/inner.py": "import allback\n@allback.task\ndef seven(cx): return 7"})
    with allback.LocalCluster(2) as cluster:
        connect = f"allback.Client({cluster.join!r}, credentials='{cluster.dir}/credentials')"
        assert (
            ask(cluster, f"{connect}.run(inner.seven).results", "import inner", cwd="src") == "[7]"
        )


@pytest.mark.parametrize(
    "look",
    [
        "sh('find data/many|wc -l')",
        "subprocess.call(['du', 'many'], cwd='data')",
        "os.system('stat data/many')",
    ],
)
def test_a_command_that_would_pass_over_a_link_fails_the_task(bare, tmp_path, look):
    assert f"{tmp_path}/src/data/many has not travelled" in ask(bare, look, SHELL, cwd="src")
