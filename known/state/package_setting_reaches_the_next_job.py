# Between jobs, a `--python` worker compares only the user's own variables.
# CONTROL=1 has no job before.
from rig import CONTROL, expect, start_worker, submit, up, write

write(
    "tasks.py",
    """
    import allback, mpmath
    @allback.task
    def digits(cx): return mpmath.mp.dps
    @allback.task
    def other(cx): mpmath.mp.dps = 3
""",
)
up()
start_worker("tasks.py")
if not CONTROL:
    submit("first", "other")
expect([15], submit("second", "digits"))
