"""Builds a formula, and sends it as a text."""
import z3
import allback

@allback.task
def conquer(cx, text):
    solver = z3.Solver()
    solver.from_string(text)
    return str(solver.check())

if __name__ == "__main__":
    a, b = z3.BitVecs("a b", 8)
    solver = z3.Solver()
    solver.add(a & b != ~(~a | ~b))
    assert allback.Client().run(conquer, solver.to_smt2()).results == ["unsat"]
