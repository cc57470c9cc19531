"""Searches with a time limit, and checks the model afterwards."""
import z3
import allback

def formula():
    x, y = z3.Ints("x y")
    return x, y, z3.And(x * x + y * y == 25, x > 0, y > x)

@allback.task
def solve(cx):
    x, y, claim = formula()
    solver = z3.Solver()
    assert solver.check(claim) == z3.sat
    return solver.model()[x].as_long(), solver.model()[y].as_long()

def main():
    z3.set_param("timeout", 60_000)
    [(a, b)] = allback.Client().run(solve).results
    x, y, claim = formula()
    assert z3.is_true(z3.simplify(z3.substitute(claim, (x, z3.IntVal(a)), (y, z3.IntVal(b)))))

if __name__ == "__main__":
    main()
