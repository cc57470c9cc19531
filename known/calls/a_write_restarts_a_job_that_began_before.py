#!/usr/bin/env python
"""Jobs that have begun in a shared copy stay there, so one's write restarts the other's run. CONTROL=1 gives the writer another owner."""
import os, subprocess, sys, tempfile, time
import allback


@allback.task
def slow(cx, starts):
    with open(starts, "a") as file:
        file.write("x")
    time.sleep(8)


@allback.task
def dump_core(cx):
    subprocess.run(["sh", "-c", "echo x >core"])


if __name__ == "__main__":
    program = allback.Program(__file__)
    with allback.LocalCluster(1, slots=4) as c, tempfile.NamedTemporaryFile() as starts:
        writers = c.with_job_options(owner="other") if os.environ.get("CONTROL") == "1" else c
        job = c.submit("sound", program.slow, starts.name)
        while not os.path.getsize(starts.name):
            time.sleep(0.1)
        writers.submit("writer", program.dump_core)
        job.wait()
        if (runs := os.path.getsize(starts.name)) > 1:
            sys.exit(f"a sound task has run {runs} times")
