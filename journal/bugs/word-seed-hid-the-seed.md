# The word `seed` in a task hid that the client's seed had stayed behind

**What happened.** A task that read `options.seed` drew unseeded numbers after its client's `random.seed`, without the promised error.

**What found it.** A model that tested that guard.

**The cause.** Any such word counted as the job's own call.

**The fix.** Words no longer count. The job's process notes a real call of `seed`, `setstate` or `set_state` on that very generator.
A model that tested this got past it by putting a saved state back, by drawing first, and under `if __name__ == "__main__" and ...`. All three are now seen.

**The cost.** In such a job those are wrappers. A call through a default argument or a class's attribute is not seen, and the task fails.

**Regression tests.** `test_package_state.py`.
