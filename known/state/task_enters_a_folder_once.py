# Each task starts in the job's folder, though its process remembers that it has left that.
# CONTROL=1 enters the folder in each task.
from rig import CONTROL, expect, submit, up, write

write("problems/a.p", "x")
write(
    "prover.py",
    f"""
    import allback, glob, os
    entered = []
    @allback.task
    def solve(cx, left):
        if {CONTROL} or not entered: entered.append(os.chdir("problems"))
        if left: cx.spawn(solve, left - 1)
        return len(glob.glob("*.p"))
""",
)
up()
expect([1, 1], submit("job", "solve", "[1]", "--program", "prover.py"))
