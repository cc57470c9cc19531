# `_paths.may_need_respelling` wants each name of the program's folder in the pickle, and `src` is not in `project/problems`.
# CONTROL=1 lets the worker see the client's folder.
from rig import CONTROL, compare, write

write("problems/a.p", "x")
write(
    "src/prover.py",
    "import allback\n@allback.task\ndef solve(cx, at): return len([*at.glob('*.p')])",
)
compare(
    """
    import allback, pathlib
    at, solve = pathlib.Path("problems").resolve(), allback.Program("src/prover.py").solve
    print([1], allback.Client(data=["problems"]).run(solve, at).results, sep="\\n")
""",
    elsewhere=not CONTROL,
)
