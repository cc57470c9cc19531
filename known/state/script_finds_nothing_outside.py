# A large folder outside the project is a link in the copy, which `find` does not follow. That is avoided only for the names that a job mentions.
# CONTROL=1 has the folder inside the project.
from rig import CONTROL, compare, write

folder = "problems" if CONTROL else "../problems"
for number in range(5 if CONTROL else 2100):
    write(f"{folder}/{number}.p")
write("count.sh", "find $PROBLEMS -name '*.p' | wc -l")
compare(
    """
    import subprocess, allback
    @allback.task
    def solve(cx): return subprocess.getoutput("sh count.sh")
    if __name__ == "__main__":
        BOTH
""",
    client={"PROBLEMS": folder},
    workers={"PROBLEMS": folder},
)
