# A job seems not to use a package that it reaches only by `getattr` or `pickle.loads`, so the client's changes to that stay behind.
# CONTROL=1 makes the change at the module's top.
from rig import CONTROL, Z3, compare, write

write("rules.py", Z3, "z3.RecAddDefinition(double, k, 2 * k)" * CONTROL)
compare(f"""
    import allback, rules, z3
    @allback.task
    def solve(cx, name="is_known"): return getattr(rules, name)()
    if __name__ == "__main__":
        {"" if CONTROL else "z3.RecAddDefinition(rules.double, rules.k, 2 * rules.k)"}
        BOTH
""")
