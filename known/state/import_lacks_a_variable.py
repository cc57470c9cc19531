# A variable of the environment that only the client has is poisoned by name, but the import has already given its value to a package.
# That is refused only if a module's top itself reads the variable.
# CONTROL=1 gives it to the workers too.
from rig import CONTROL, Z3, compare

main = """
    import os
    def factor(): return int(os.environ.get("FACTOR", 3))
    FACTOR = factor()
    z3.RecAddDefinition(double, k, FACTOR * k)
    @allback.task
    def solve(cx): return is_known()
    if __name__ == "__main__":
        BOTH
"""
compare(Z3, main, client={"FACTOR": "2"}, workers={"FACTOR": "2"} if CONTROL else {})
