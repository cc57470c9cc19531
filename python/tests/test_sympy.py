"""Each of sympy's objects is the same mathematical object in a task."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env

VALUES = """
Poly(x**2 + 1, x, modulus=5)
Poly(x**2 + 4, x, modulus=5, symmetric=False)
Poly(x * y + 1, x, domain=QQ[y])
Poly(x / y, x)
Poly(0, x, y, domain=QQ)
Poly(0.1 * x + 1, x)
Poly(Float("0.1", 40) * x + I, x)
Poly(x**2 - 2, x, extension=sqrt(2))
Poly(x**2 + I, x, gaussian=True)
Poly(sin(y) * x + sqrt(2), x)
groebner([x**2 + y, x * y - 1], x, y, order="grevlex")
groebner([x**2 + y, x * y - 1], x, y, modulus=7)
Eq(x + 1, 1 + x, evaluate=False)
Implies(x, x, evaluate=False)
And(x, Or(y, ~x))
factor(2 * x + 2 * y)
{Add(x, x, evaluate=False): Pow(2, 3, evaluate=False)}
Wild("w", exclude=[x])
IndexedBase("a", positive=True)[x]
Function("f", real=True)(x).diff(x)
Own(x)
Matrix([[Mul(2, 3, evaluate=False), x]])
ImmutableMatrix([[1, x], [S.Half, pi]])
MatrixSymbol("A", 2, 2).T * 2
Piecewise((x, x > 0), (oo, True))
Integral(sin(x), (x, 0, 1)) + Sum(x, (x, 1, y))
Interval.open(0, 1) | FiniteSet(3, x) | S.Naturals
CRootOf(x**5 + x + 3, 0)
AlgebraicNumber(sqrt(2))
Lambda(x, x + Dummy("d", dummy_index=7))
Permutation(0, 2, size=5)
PermutationGroup(Permutation(0, 1, 2), Permutation(0, 1, size=3))
Circle(Point(0, 0), 2)
GF(7)(3)
ring("p,q", GF(3))[1] * 2
field("p,q", QQ)[1] / 3
"""
SCRIPT = """
import allback
from sympy import *
x, y = symbols("x y")
R, p, q = ring("p,q", QQ)
class Own(Function): pass
def made():
    exec("from sympy import *; from sympy.combinatorics import *", space := {})
    return {text: eval(text, {**space, "x": x, "y": y, "Own": Own}) for text in TEXTS}
def shown(it):
    names = "domain", "order", "is_positive", "is_real", "exclude"
    return srepr(it), [str(it) for it in (getattr(it, name, 0) for name in names) if type(it).__name__ != "method"]
@allback.task
def look(cx):
    assert str((p + q) ** 2) == "p**2 + 2*p*q + q**2"
    return [text for text, it in made().items() if it != SENT[text] or shown(it) != shown(SENT[text])]
if __name__ == "__main__":
    SENT = made()
    print(look(None), *allback.Client().run(look).results)
"""


def test_sympys_objects_arrive_as_they_were(bare):
    put({"main.py": f"TEXTS = {VALUES.strip().splitlines()}{SCRIPT}"})
    assert output("main.py", env=join_env(bare)) == "[] []"


def test_arguments_and_results_arrive_as_they_were(bare):
    script = """
        import allback
        from sympy import Eq, Poly, Symbol
        def made(x=Symbol("x")): return {Poly(x**2 + 1, x, modulus=5), Eq(x, x, evaluate=False)}
        @allback.task
        def echo(cx, it, depth): return cx.spawn(echo, it, depth - 1) if depth else it
        if __name__ == "__main__":
            print([*allback.Client().submit("echo", echo, made(), 1).results()] == [made()])
    """
    put({"main.py": script})
    assert [output("main.py", env=join_env(bare)) for _ in range(2)] == ["True", "True"]


@pytest.mark.parametrize("made", ["ring('a', QQ)[1] + 1", "GF(5)(3)", "field('a', QQ)[1] / 2"])
def test_an_element_of_a_ring_can_be_spawned_and_returned(bare, made):
    script = f"""
        import allback
        from sympy import GF, QQ, field, ring
        @allback.task
        def echo(cx, it, depth): return cx.spawn(echo, it, depth - 1) if depth else it
        if __name__ == "__main__":
            print([*allback.Client().submit({made[:2]!r}, echo, {made}, 1).results()] == [{made}])
    """
    put({"main.py": script})
    assert output("main.py", env=join_env(bare)) == "True"


def test_another_modulus_makes_another_job(bare):
    script = """
        import sys, allback, sympy
        x = sympy.Symbol("x")
        P = sympy.Poly(x**2 + 1, x, modulus=int(sys.argv[1]))
        @allback.task
        def look(cx): return P.is_irreducible
        if __name__ == "__main__":
            try: print(*allback.Client().submit("modulus", look).results())
            except allback.Refused: print("refused")
    """
    put({"main.py": script})
    said = [output("main.py", it, env=join_env(bare)) for it in "335"]
    assert said == ["True", "True", "refused"]
