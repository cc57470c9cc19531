# `_effects.given_by_imports` takes every bare statement for giving to a package once one in its module does.
# CONTROL=1 has no `if`.
import sys

from rig import CONTROL, run, up, write

write(
    "main.py",
    f"""
    import allback, random, time
    random.seed(1)
    START = time.time()
    {"" if CONTROL else "if START < 0: print('no clock')"}
    @allback.task
    def solve(cx): return random.randint(1, 1)
    if __name__ == "__main__":
        print(allback.Client().run(solve).results)
""",
)
up()
print(*run(sys.executable, "main.py", may_be_refused=False))
