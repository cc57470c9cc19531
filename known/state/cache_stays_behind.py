# A known package's caches are not compared with a clean import, even one that the user's text assigns to.
# CONTROL=1 assigns at the top.
from rig import CONTROL, compare

compare(f"""
    import allback, sympy
    P, Q = 2**61 - 1, 2**107 - 1
    def hint(): sympy.factor_cache[P * Q] = P
    @allback.task
    def solve(cx): return len(sympy.factorint(P * Q, limit=100))
    {"hint()" if CONTROL else ""}
    if __name__ == "__main__":
        hint()
        BOTH
""")
