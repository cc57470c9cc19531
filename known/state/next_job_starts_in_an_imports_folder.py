# On a `--python` worker, what `_modules.start_tasks_here` has noted outlasts the job.
# CONTROL=1 has no job before.
from rig import CONTROL, expect, start_worker, submit, up, write

write("problems/a.p", "x")
write("engine/__init__.py", "import os\nos.chdir(os.path.dirname(__file__))")
write(
    "tasks.py",
    """
    import allback, glob
    @allback.task
    def count(cx): return len(glob.glob("problems/*.p"))
    @allback.task
    def other(cx): import engine
""",
)
up()
start_worker("tasks.py")
if not CONTROL:
    submit("first", "other")
expect([1], submit("second", "count"))
