# A known package's caches are not compared, since ordinary use fills them. Only the user's own texts are searched for an edit.
# CONTROL=1 makes that call at the top.
import os

from rig import CONTROL, TOP, compare, write

write(
    "../site-packages/factors.py",
    "import sympy\ndef learn(n, p): sympy.factor_cache[n] = p",
)
os.environ["PYTHONPATH"] = str(TOP / "site-packages")
compare(f"""
    import allback, factors, sympy
    P, Q = 2**89 - 1, 2**127 - 1
    {"factors.learn(P * Q, P)" * CONTROL}
    @allback.task
    def solve(cx): return len(sympy.factorint(P * Q, limit=1000))
    if __name__ == "__main__":
        factors.learn(P * Q, P)
        BOTH
""")
