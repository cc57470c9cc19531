"""Splits the pigeons into cubes."""
import itertools
from pysat.examples.genhard import PHP
from pysat.solvers import Solver
import allback

@allback.task
def conquer(cx, cube):
    with Solver(name="cadical153", bootstrap_with=CLAUSES) as solver:
        cx.add("sat" if solver.solve(assumptions=cube) else "unsat")

@allback.task
def split(cx):
    for signs in itertools.product((1, -1), repeat=3):
        cx.spawn(conquer, [sign * n for n, sign in enumerate(signs, 1)])

if __name__ == "__main__":
    CLAUSES = PHP(4).clauses
    assert allback.Client().run(split).counters == {"unsat": 8}
