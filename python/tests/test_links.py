"""A link stays one if its target travels, in whichever order the two are met."""

# ruff: noqa: F811

import os

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

SCRIPT = """
import os, sys, allback
from pathlib import Path
@allback.task
def look(cx): return {}
if __name__ == "__main__":
    try: print(*allback.Client(data=sys.argv[2:]).submit(sys.argv[1], look).results())
    except allback.Refused: print("refused")
"""


def test_a_linked_script_finds_what_is_beside_its_target(bare):
    look = "len([*Path(__file__).resolve().parent.glob('*.cnf')])"
    put({"project/main.py": SCRIPT.format(look), "project/a.cnf": "", "trial/notes": ""})
    os.symlink("../project/main.py", "trial/main.py")
    assert output("main.py", "script", cwd="trial", env=join_env(bare)) == "1"


@pytest.mark.parametrize("data", ["latest", "hard problems"])
def test_no_file_of_the_data_is_there_twice(bare, data):
    look = "len({it.resolve() for it in Path().glob('*/*.cnf')})"
    put({"main.py": SCRIPT.format(look), "problems/a.cnf": "", "hard/notes": ""})
    os.symlink("problems", "latest")
    os.symlink("../problems/a.cnf", "hard/a.cnf")
    assert output("main.py", data, *data.split(), env=join_env(bare)) == "1"


@pytest.mark.parametrize(("link", "target"), [("rules.py", "v{}/__init__.py"), ("rules", "v{}")])
def test_a_job_is_another_once_a_link_to_code_has_changed(bare, link, target):
    put({"main.py": SCRIPT.format("__import__('rules').N")})
    put({f"v{n}/__init__.py": f"N = {n}" for n in (1, 2)})
    for n, wanted in (1, "1"), (1, "1"), (2, "refused"):
        os.symlink(target.format(n), link)
        assert output("main.py", link, env=join_env(bare)) == wanted
        os.remove(link)
