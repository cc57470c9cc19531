# A full cache still ended work unnoticed

**Found by** a model that tested [the fix for threads](thread-lost-its-work-at-a-full-cache.md).

**How it showed.** With `asyncio.wait`, a job was `done` with 3 of 6 pieces of work. With the program's own `threading.excepthook`, it had 1.

**Cause.** That fix watched the places where such an exception may end, and there are more of them.

**Fix.** Each `TablesFull` and `Unreachable` is noted as it is made. When it is freed, and before anything of its run counts, the last frame of its traceback is looked at.
The run fails if that frame is of Python's own library, or is a coroutine or a thread's first one and has passed the error on. The hook for threads is gone. The rule for pools stays, since a loop over futures often takes any error for a piece without a result.

**Ruled out by reading.** To fail every run in which one is raised would rerun each task that falls back on `read`. To hold the error until the run's end would keep its frames, and so the tables that fill the cache.

**Cost.** A task also runs again if it handles the error as a value, from `gather(return_exceptions=True)` or in an `ExceptionGroup`. So does one whose coroutine turns it into another error, which then passes a `finally` or an `except` there.

**Tests.** `test_a_task_runs_again_wherever_a_full_cache_has_ended_its_work`, and `test_a_run_counts_that_has_caught_a_full_cache` for sound programs.
