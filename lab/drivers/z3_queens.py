"""Splits the queens by their first row. Only tasks use the solver."""
import sys, time
from z3 import Distinct, Int, Solver, sat
import allback

def board(n):
    rows, solver = [Int(f"q{i}") for i in range(n)], Solver()
    solver.add([it >= 0 for it in rows] + [it < n for it in rows])
    for slope in -1, 0, 1:
        solver.add(Distinct([it + slope * i for i, it in enumerate(rows)]))
    return rows, solver

@allback.task
def place(cx, n, first):
    rows, solver = board(n)
    if solver.check(rows[0] == first) == sat:
        return [solver.model()[it].as_long() for it in rows]

@allback.task
def start(cx, n):
    for first in range(n):
        cx.spawn(place, n, first)

if __name__ == "__main__":
    began = time.time()
    assert len(allback.Client().run(start, int((sys.argv[1:] or [6])[0])).results) == 4
    print(time.time() - began)
