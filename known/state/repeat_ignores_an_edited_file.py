# `_repeats.data` takes a file for the client's output, since `_code.words_of` skips the task's constant list that names it.
# CONTROL=1 has the name as a plain text. The repeat should be refused.
import sys

from rig import CONTROL, run, up, write

read = (
    'open("goal.p").read()'
    if CONTROL
    else 'subprocess.check_output(["cat", "--", "goal.p"], text=True)'
)
write(
    "main.py",
    f"""
    import allback, subprocess
    @allback.task
    def solve(cx): return {read}
    if __name__ == "__main__":
        print("solving", "goal.p")
        client = allback.Client()
        try: job = client.submit("proof", solve)
        except allback.AllbackError: print("refused")
        else: job.wait(), print(*job.results())
""",
)
up()
write("goal.p", "sat")
if run(sys.executable, "main.py")[-1] != "sat":
    sys.exit(2)
write("goal.p", "unsat")
print("after the edit to unsat:", got := run(sys.executable, "main.py")[-1])
sys.exit(int(got == "sat"))
