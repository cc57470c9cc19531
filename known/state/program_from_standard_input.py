# The `__file__` of a program from standard input is resolved inside the copy twice, and the look for stored hashes then opens that.
# CONTROL=1 runs it as a script.
import subprocess
import sys

from rig import CONTROL, TOP, write

write("goal.p", "p")
write(
    "main.py" if CONTROL else "../main.py",
    """
    import pathlib, allback
    @allback.task
    def first(cx): cx.spawn(read, pathlib.Path("goal.p"))
    @allback.task
    def read(cx, path): return path.read_text()
    if __name__ == "__main__":
        with allback.LocalCluster(1) as cluster: print(cluster.submit("job", first).wait(check=False).verdict)
    """,
)
line = f"{sys.executable} {'main.py' if CONTROL else '- <../main.py'}"
said = subprocess.run(
    line, shell=True, cwd=TOP / "project", stdout=subprocess.PIPE, text=True, check=False
)
print(said.stdout)
sys.exit({"done": 0, "failed": 1}.get(said.stdout.strip(), 2))
