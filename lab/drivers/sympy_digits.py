"""Sums a series to many digits."""
import mpmath
from sympy import Rational, factorint, primerange
import allback

@allback.task
def factor(cx, p):
    return 1 / (1 - mpmath.mpf(p) ** -40), factorint(p - 1)

@allback.task
def start(cx, primes):
    for p in primes:
        cx.spawn(factor, p)

if __name__ == "__main__":
    mpmath.mp.dps = 40
    results = allback.Client().run(start, list(primerange(20))).results
    assert abs(mpmath.fprod(it for it, _ in results) - mpmath.zeta(40)) < float(Rational(1, 10**38))
