# `_modules.start_tasks_here` is called as an import ends, though the task then goes back.
# CONTROL=1 has the module stay where it is.
from rig import CONTROL, expect, submit, up, write

write("problems/a.p", "x")
write("engine/__init__.py", "" if CONTROL else "import os\nos.chdir(os.path.dirname(__file__))")
write(
    "prover.py",
    """
    import allback, glob, os
    @allback.task
    def solve(cx, left):
        here = os.getcwd()
        import engine
        os.chdir(here)
        if left: cx.spawn(solve, left - 1)
        return len(glob.glob("problems/*.p"))
""",
)
up()
expect([1, 1, 1], submit("job", "solve", "[2]", "--program", "prover.py"))
