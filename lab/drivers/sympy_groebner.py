"""Tests membership in an ideal."""
import sympy as sp
import allback

@allback.task
def member(cx, text):
    return BASIS.contains(sp.sympify(text))

def build():
    x, y = sp.symbols("x y")
    return sp.groebner([x**2 + y**2 - 1, x - y], x, y, order="lex")

if __name__ == "__main__":
    BASIS = build()
    assert allback.Client().run(member, "2*y**2 - 1").results == [True]
