"""Checks identities."""
from sympy import *
import allback

x, y = symbols("x y")

@allback.task
def check(cx, left, right):
    return simplify(left - right) == 0

if __name__ == "__main__":
    init_printing()
    client = allback.Client()
    for left, right in (sin(x) ** 2, 1 - cos(x) ** 2), (expand((x + y) ** 2), (x + y) ** 2):
        assert client.run(check, left, right).results == [True], latex(left)
