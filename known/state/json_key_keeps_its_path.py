# `_running._respelt` moves a path in JSON into the copy as a value, but not as a key.
# CONTROL=1 lets the worker see the client's folder.
import json

from rig import CONTROL, TOP, expect, submit, up, write

write("a.p", "x")
write(
    "prover.py",
    "import allback\n@allback.task\ndef solve(cx, goal, depths): return depths.get(goal, 3)",
)
up(elsewhere=not CONTROL)
goal = str(TOP / "project/a.p")
expect([9], submit("job", "solve", json.dumps([goal, {goal: 9}]), "--program", "prover.py"))
