# A module travels as it is on disk, so after an edit without a reload its top tells a package what the client never did.
# CONTROL=1 leaves out the edit.
from rig import CONTROL, Z3, compare, write

write(
    "rules.py",
    Z3,
    """
    z3.RecAddDefinition(double, k, 2 * k)
    @allback.task
    def solve(cx): return is_known()
    """,
)
compare(f"""
    import pathlib, allback
    from rules import solve
    if __name__ == "__main__":
        file = pathlib.Path("rules.py")
        file.write_text(file.read_text().replace("2 * k", "{2 if CONTROL else 3} * k"))
        BOTH
""")
