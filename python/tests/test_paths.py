"""It does not matter whether a path is the client's, or leads into a copy."""

# ruff: noqa: F811

import os
from pathlib import Path

import pytest
from test_contract import ask
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

START = """
import os, sys, allback
from pathlib import Path
HERE = Path(__file__).resolve().parent
def run(*words): return allback.Client().run(*words).results[0]
"""
KINDS = pytest.mark.parametrize("kind", ["Path", "str"])


def said(cluster, script, *words):
    put({"main.py": START + script, "problems/a.cnf": "", "problems/b.cnf": ""})
    return output("main.py", *words, env=join_env(cluster))


@KINDS
def test_equal_paths_stay_equal(bare, kind):
    script = f"""
def problems(): return sorted(map({kind}, HERE.glob("problems/*")))
DEPTH, TODO, SOLVED = dict.fromkeys(problems(), 7), problems(), set()
@allback.task
def look(cx, path): return DEPTH.get(path), path in TODO, sum(it in SOLVED for it in DEPTH)
if __name__ == "__main__":
    TODO.reverse(), SOLVED.update(problems())
    print(run(look, problems()[1]))
"""
    assert said(bare, script) == "(7, True, 2)"


def test_an_argument_is_equal_to_a_path_that_the_task_makes(bare):
    script = """
@allback.task
def look(cx, path): return path in {*HERE.glob("problems/*")}, str(path.relative_to(HERE))
if __name__ == "__main__": print(run(look, HERE / "problems/a.cnf"))
"""
    assert said(bare, script) == "(True, 'problems/a.cnf')"


@KINDS
@pytest.mark.parametrize("folder", ["HOW['out']", "given"])
@pytest.mark.parametrize("exists", [False, True])
def test_a_path_for_output_can_be_written(bare, kind, folder, exists):
    script = f"""
HOW = {{"out": {kind}(HERE / "out"), "depth": 1}}
@allback.task
def save(cx, given):
    Path({folder}).mkdir(exist_ok=True)
    return Path({folder}, "proof").write_text("qed")
if __name__ == "__main__":
    HOW["depth"] = 2
    run(save, {"HOW['out']" if folder == "given" else None})
"""
    if exists:
        os.mkdir("out")
    said(bare, script)
    assert Path("out/proof").read_text() == "qed"


@KINDS
def test_a_result_has_the_clients_path(bare, kind):
    script = f"""
@allback.task
def find(cx): return sorted(map({kind}, HERE.glob("problems/*")))
if __name__ == "__main__": print(run(find) == find(None))
"""
    assert said(bare, script) == "True"


@KINDS
def test_a_result_from_before_a_retry_leads_into_the_new_copy(bare, kind):
    script = f"""
@allback.task
def first(cx):
    with cx.scope(then): cx.spawn(find)
@allback.task
def find(cx): return {kind}(HERE / "problems")
@allback.task
def then(cx):
    assert sys.argv[1:]
    return str(cx.results()[0]) == str(HERE / "problems")
if __name__ == "__main__":
    client = allback.Client()
    if sys.argv[1:]:
        client.job("{kind}").retry(first)
        client.job("{kind}").wait()
        print(*client.job("{kind}").results())
    else: client.submit("{kind}", first, on_failure="park").wait(check=False)
"""
    said(bare, script)
    assert said(bare, script, "mended") == "True"


def test_folders_keep_their_times(bare):
    put({"runs/a/log": "", "runs/.b/log": ""})
    os.utime("runs/a", (2000, 2000))
    os.utime("runs/.b", (1000, 1000))
    assert ask(bare, "[*map(os.path.getmtime, ['runs/a', 'runs/.b'])]") == "[2000.0, 1000.0]"


@KINDS
def test_another_variable_does_not_lead_a_path_for_output_into_the_copy(bare, kind):
    script = f"""
TOP, DEFAULT = {kind}(HERE), {kind}(HERE / "problems")
@allback.task
def save(cx): return TOP and [Path(it, "proof").write_text("qed") for it in OUT]
if __name__ == "__main__":
    OUT = Path(os.getcwd()), Path(os.path.abspath("problems"))
    print(run(save))
"""
    assert said(bare, script) == "[3, 3]"


@KINDS
def test_a_path_into_an_earlier_releases_copy_leads_into_this_one(bare, kind):
    script = f"""
import re
@allback.task
def first(cx): cx.spawn(count, {kind}(re.sub("program-[0-9a-f]+", "program-Ab3xYz", str(HERE))))
@allback.task
def count(cx, folder): return len([*Path(folder).glob("problems/*")])
if __name__ == "__main__": print(run(first))
"""
    assert said(bare, script) == "2"


def test_a_set_of_paths_has_those_below_the_folder_in_the_arguments(bare):
    script = """
@allback.task
def look(cx, folder): return folder / "a.cnf" in SOLVED
if __name__ == "__main__":
    folder = HERE / "problems"
    SOLVED = {folder / "a.cnf"}
    print(run(look, folder))
"""
    assert said(bare, script) == "True"


def test_a_tag_or_a_statement_is_the_same_by_either_path(bare):
    script = """
@allback.task
def solve(cx): cx.add("solved"); return 1
@allback.task
def then(cx): pass
@allback.task
def first(cx, given):
    with cx.scope(then): cx.spawn(second, given)
@allback.task
def second(cx, given):
    for path in __file__, str(given):
        cx.spawn_once(path, solve)
        cx.wait_for((path, 2, path), solve)
    cx.wait_for(f"file {__file__}", solve)
if __name__ == "__main__":
    job = allback.Client().submit_keeping_lemmas("either path", first, Path(__file__))
    keys = (__file__, 2, __file__), f"file {__file__}"
    print(job.wait().counters["solved"], *(job.lemma(it) and job.lemma(it).results for it in keys))
"""
    assert said(bare, script) == "3 [1] [1]"
