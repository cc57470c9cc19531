"""A repeated `submit` gets its job only if that must give the same answer."""

# ruff: noqa: F811

import json

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

import allback
from allback import _pickling, _repeats

MAIN = """
import allback, glob, sys
@allback.task
def solve(cx): return {answer}
if __name__ == "__main__":
    {before}
    try: print(*allback.Client().submit({name!r}, solve).results())
    except allback.errors.NameTaken: print("refused")
    open("report.txt", "a").write("ran")
    open("run" + ".log", "a").write("ran")
"""
READS = {
    "by name": "open('goals/a.p').read()",
    "by a computed name": "open('/'.join(['goals', 'a.p'.lower()])).read()",
    "in a listing": "open(*glob.glob('*/*.p')).read()",
}


def ask(cluster: allback.LocalCluster, name: str, answer: str, before: str = "") -> str:
    put({"main.py": MAIN.format(name=name, answer=answer, before=before)})
    return output("main.py", env=join_env(cluster))


@pytest.mark.parametrize("way", READS)
def test_a_repeat_is_refused_once_the_data_beside_it_has_changed(bare, way: str) -> None:
    put({"goals/a.p": "p"})
    assert [ask(bare, way, READS[way]) for _ in range(2)] == ["p", "p"]
    put({"goals/a.p": "q"})
    assert ask(bare, way, READS[way]) == "refused"


def test_a_file_counts_that_the_client_has_just_made_for_its_job(bare) -> None:
    make = "open('made.p', 'w').write(sys.argv[1])"
    put({"main.py": MAIN.format(name="made", answer="open(*glob.glob('*.p')).read()", before=make)})
    assert [output("main.py", it, env=join_env(bare)) for it in "ppq"] == ["p", "p", "refused"]


def test_files_do_not_count_for_a_job_that_reads_none(bare) -> None:
    for goal in "pq":
        put({"goals/a.p": goal})
        assert ask(bare, "pure", "7") == "7"


@pytest.mark.parametrize("release", [_repeats.BB87B84A, _repeats.D30D071B])
def test_a_job_is_found_as_an_earlier_release_has_submitted_it(bare, release: int) -> None:
    put({"goals/a.p": "p"})
    submit = f"lambda *given: client._submit('{release}', *given)"
    only = f"client = allback.Client(); 'old' in sys.argv and client._start({submit}, solve, (), {{}}, [{release}])"
    put({"main.py": MAIN.format(name=str(release), answer=READS["by name"], before=only)})
    assert [output("main.py", it, env=join_env(bare)) for it in ("old", "new")] == ["p", "p"]


def test_equal_arguments_have_the_same_bytes_whichever_texts_they_share() -> None:
    def pickled(goal: object) -> bytes:
        return _pickling.dumps_in_order(goal, lambda _: None)[0]

    goal = [["and", "pq"], ["or", "pq"]]
    assert pickled(goal) == pickled(json.loads(json.dumps(goal)))
    first, second = _pickling.loads(pickled([tuple(json.loads('["pq"]')) for _ in "12"]), ())
    assert first == second and first is not second
    unlike = [(1,), (1.0,), (True,), (0.0,), (-0.0,), ("a",), (b"a",), ([],), ([],)]
    back = _pickling.loads(pickled(unlike), ())
    assert repr(back) == repr(unlike) and back[-1][0] is not back[-2][0]
    # A task can tell one list from two.
    assert pickled([[]] * 2) != pickled([[], []])
