# A sympy object arrived as another mathematical object

**What happened.** `Poly(x**2 + 1, x, modulus=5)` arrived over the integers, so a job called it irreducible. `Eq(a, b, evaluate=False)` arrived as `True`. A `submit` with another modulus got the old job, and a `ring` at a script's top was refused.

**What found it.** A model that tested the Python client.

**The cause.** Variables were compared and sent by sympy's own pickles. Those have only an expression's arguments, and evaluate them again.

**The fix.** `_sympy.py` takes expressions apart by their attributes, without their caches, and domains by their constructors' arguments. That holds for variables, arguments and results. Of the 968 objects in sympy's `test_args.py`, its own pickles bring 902 back equal, and this brings those and 55 more.

We did not rebuild each object and compare it: `Pow(10, 10**10, evaluate=False)` would hang the client, and the outcome could only be a refusal. A first try left out all that an expression has worked out about itself, but `Indexed` compares that.

**The cost.** Plans have format 6. Earlier ones keep their digests. A payload with sympy's objects is pickled twice and has other bytes than before, and to read it takes this package. `sympy.vector` keeps its own pickles.

**Regression tests.** `python/tests/test_sympy.py`.
