# A worker imports all modules before it restores variables and the environment, so a module's top can tell a package something else there.
# That is refused only if the top itself reads the setting.
# CONTROL=1 has the setting as the file's default.
from rig import CONTROL, Z3, compare, write

write("settings.py", f"FACTOR = {2 if CONTROL else 3}")
write(
    "rules.py",
    Z3,
    """
    import settings
    def define(): z3.RecAddDefinition(double, k, settings.FACTOR * k)
    define()
    @allback.task
    def solve(cx): return is_known()
    """,
)
compare("""
    import allback, settings
    if __name__ == "__main__":
        settings.FACTOR = 2
        from rules import solve
        BOTH
""")
