"""A best-first proof search that a model guides. Run it with `python examples/guided.py 3 4 5`.

It decides de Bruijn's formulas in intuitionistic logic, by Dyckhoff's rules, with a job for each size. Any worker
finds a goal's ways, and only those of the pool "model" rank them. A pass of the model takes as long for one goal
as for many, so goals share it, whichever job they are of. On a cluster, start those workers with
`--allow-programs --pool model --slots 1`.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import allback

# A letter, or ("and", a, b), or ("if", a, b).
Formula = Any
# What is known, and what is wanted.
Goal = tuple[tuple[Formula, ...], Formula]
# The goals that together prove another.
Way = list[Goal]

pass_seconds = 0.0


@allback.setup
def configure(seconds_a_pass: float) -> None:
    global pass_seconds
    pass_seconds = seconds_a_pass


@allback.task
def decide(cx: allback.Context, size: int) -> None:
    """If any two neighbours on a ring being equal gives all letters, all hold. That is so for odd sizes."""
    letters = [f"p{n}" for n in range(size)]
    every: Formula = letters[0]
    for letter in letters[1:]:
        every = "and", letter, every
    ring = zip(letters, letters[1:] + letters[:1], strict=True)
    goal = simplified([("if", ("and", ("if", a, b), ("if", b, a)), every) for a, b in ring], every)
    with cx.scope(verdict):
        cx.wait_for(repr(goal), prove, goal, 0)


@allback.task
def prove(cx: allback.Context, goal: Goal, cost: int) -> bool | None:
    """A goal is a lemma: it is tried once, however many need it."""
    if goal[1] in goal[0]:
        return True
    if ways := ways_to(goal):
        cx.spawn(rank.options(pool="model", priority=-cost), ways, cost)
    return None


@allback.task(batch=32, wait=0.005)
def rank(batch: list[tuple[allback.Context, tuple[list[Way], int]]]) -> list[None]:
    first = batch[0][0]
    if "model" not in first.kept:
        first.kept["model"] = load_model()
    scores = iter(first.kept["model"]([way for _, (ways, _) in batch for way in ways]))
    first.add("passes")
    for cx, (ways, cost) in batch:
        cx.add("goals")
        for total, way in enumerate(sorted(ways, key=lambda _: next(scores)), cost):
            with cx.scope(conclude):
                for goal in way:
                    cx.wait_as("premise", repr(goal), prove.options(priority=-total), goal, total)
    return [None] * len(batch)


@allback.task
def conclude(cx: allback.Context) -> bool | None:
    """A premise without a proof has cancelled this way. If none has, the goal's other ways are not needed."""
    if cx.scope_was_cancelled():
        return None
    cx.cancel_scope()
    return True


@allback.task
def verdict(cx: allback.Context) -> bool:
    return bool(cx.results())


def load_model() -> Callable[[list[Way]], list[int]]:
    """Stands for a network on a GPU. A lower score is better: it likes ways that know many letters."""

    def model(ways: list[Way]) -> list[int]:
        time.sleep(pass_seconds)
        return [-sum(isinstance(it, str) for known, _ in way for it in known) for way in ways]

    time.sleep(0.5)
    return model


def ways_to(goal: Goal) -> list[Way]:
    known, wanted = goal
    if wanted[0] == "and":
        return [[simplified([*known], part) for part in wanted[1:]]]
    ways = []
    for fact in known:
        match fact:
            case "if", ("if", _, b) as condition, c:
                rest = [it for it in known if it != fact]
                ways.append(
                    [simplified([*rest, ("if", b, c)], condition), simplified([*rest, c], wanted)]
                )
    return ways


def simplified(facts: list[Formula], wanted: Formula) -> Goal:
    """Applies the rules that need no choice, so that equal goals look alike."""
    while wanted[0] == "if":
        _, condition, wanted = wanted
        facts.append(condition)
    known: set[Formula] = set()
    while facts:
        match fact := facts.pop():
            case "and", a, b:
                facts += a, b
            case "if", ("and", a, b), c:
                facts.append(("if", a, ("if", b, c)))
            case "if", str(letter), c if letter in known:
                facts.append(c)
            case str():
                follow = {it for it in known if it[:2] == ("if", fact)}
                known = known - follow | {fact}
                facts += (it[2] for it in follow)
            case _:
                known.add(fact)
    return tuple(sorted(known, key=repr)), wanted


if __name__ == "__main__":
    program, sizes = allback.Program(__file__, 0.02), [int(it) for it in sys.argv[1:]] or [3, 4, 5]
    with allback.LocalCluster(2, pools={"model": 1}) as cluster, ThreadPoolExecutor() as jobs:
        began = time.monotonic()
        outcomes = list(jobs.map(lambda size: cluster.run(program.decide, size), sizes))
        seconds = time.monotonic() - began
    for size, outcome in zip(sizes, outcomes, strict=True):
        print(f"size {size}: {'a' if outcome.results[0] else 'no'} theorem")
    goals, passes = (sum(it.counters.get(n, 0) for it in outcomes) for n in ("goals", "passes"))
    print(f"{goals} goals in {passes} passes, {seconds:.1f} s")
