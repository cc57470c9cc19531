# `_running.from_json` moves a path into the copy, and nothing moves it out of a result in JSON.
# CONTROL=1 lets the worker see the client's folder.
import json

from rig import CONTROL, TOP, expect, submit, up, write

write("a.p", "x")
write("prover.py", "import allback\n@allback.task\ndef solve(cx, goal): return goal")
up(elsewhere=not CONTROL)
goals = [str(TOP / "project/a.p")]
expect(goals, submit("job", "solve", json.dumps(goals), "--program", "prover.py"))
