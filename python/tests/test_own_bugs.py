"""Two bugs that are a program's own. Each control shows the same result without allback, and each rule cures its bug."""

# ruff: noqa: F811

import subprocess
import sys
from pathlib import Path

import pytest
from test_right_code import bare, client, output, put  # noqa: F401
from test_same_when_shipped import join_env

# Its solver is stopped by a signal the first time that it runs.
SOLVING = """
    import subprocess
    def solve(mark, check):
        solver = ["sh", "-c", f"mkdir {mark} && kill -TERM $$; echo proved"]
        ran = subprocess.run(solver, capture_output=True, text=True, check=check)
        return ran.stdout.strip() or "no proof"
"""


def test_a_stopped_solver_seems_to_find_no_proof_without_allback(tmp_path_factory):
    put({"solving.py": SOLVING})
    mark = tmp_path_factory.mktemp("outside") / "stopped"
    code = f"import solving; print(solving.solve({str(mark)!r}, check=False))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "no proof\n"


@pytest.mark.parametrize(("check", "answer"), [(False, "no proof"), (True, "proved")])
def test_a_task_runs_again_if_it_checks_how_its_solver_ended(bare, tmp_path_factory, check, answer):
    put({"solving.py": SOLVING})
    code = f"""
        import solving
        @allback.task
        def solve(cx, mark): return solving.solve(mark, {check})
        print(*client.run(solve, "{tmp_path_factory.mktemp("outside")}/stopped").results)
    """
    assert client(bare, code) == answer


def timed_prover(outside, timers_number):
    """The first task's timer goes off during the second task, before that has found its proof."""
    return f"""
        echo allback 2 first second
        read -r _ id _
        (
            until [ -s {outside}/current ]; do sleep 0.02; done
            echo {timers_number} done
            touch {outside}/rung
        ) &
        echo "$id spawn second : 0" && echo $id done
        read -r _ id _ && echo $id >{outside}/current
        until [ -e {outside}/rung ]; do sleep 0.02; done
        echo "$id add proved 1" && echo $id done && read -r _
    """


NEW_NUMBER = "$(cat {}/current)"
FINDS_NO_PROOF = """
    echo allback 2 first second
    read -r _ id _ && echo "$id spawn second : 0" && echo $id done
    read -r _ id _ && echo $id done
"""


def test_a_timer_with_the_new_number_says_what_a_sound_prover_would_without_allback(tmp_path):
    def lines_until_both_are_done(prover):
        tasks = "task 1 first 0 : 0\ntask 2 second 0 : 0\n\n"
        said = subprocess.check_output(["sh", "-c", prover], input=tasks, text=True).splitlines()
        return said[: said.index("2 done") + 1]

    faulty = lines_until_both_are_done(timed_prover(tmp_path, NEW_NUMBER.format(tmp_path)))
    assert faulty == lines_until_both_are_done(FINDS_NO_PROOF)


@pytest.mark.parametrize(("number", "proved"), [(NEW_NUMBER, 0), ("$id", 1)], ids=["new", "own"])
def test_a_timer_that_keeps_its_own_number_ends_no_other_task(
    bare, tmp_path_factory, number, proved
):
    outside = tmp_path_factory.mktemp("outside")
    Path("run.sh").write_text(timed_prover(outside, number.format(outside)))
    words = f"-m allback submit timer{proved} first --program . -- sh run.sh".split()
    output(*words, env=join_env(bare))
    assert bare.job(f"timer{proved}").wait(60).counters["proved"] == proved
