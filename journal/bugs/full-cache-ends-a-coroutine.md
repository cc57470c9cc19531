# A full cache still ends work unnoticed

**Found by** a model that tested [the fix for threads](thread-lost-its-work-at-a-full-cache.md). **It is open.**

**How it shows.** With `asyncio.wait`, a job is `done` with 3 of 6 pieces of work. With the program's own `threading.excepthook`, it has 1.

**Cause.** That fix watches the places where such an exception may end, and there are more of them. The next design should note where it is raised.

**Test.** `known/calls/tables_full_ends_a_coroutine.py`.
