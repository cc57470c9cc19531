# An installed task lost `getcontext().prec = 50`

**Found by** a tester of the clients. A job computed with 28 digits, but with 50 in the client or if it was shipped. A worker imports on its main thread and runs tasks on others, where every `ContextVar` was unset.

Each of those threads was made to begin with the values that the imports have left, each as a copy of its own.

The first fix copied only `decimal`'s context. A tester of it found that a worker's slots then shared any other value: with four slots, 11 of 12 tasks computed with another's `gmpy2` precision.
Then all were copied deeply, but for what a module has under a name.

**Test.** `test_a_task_runs_on_the_thread_that_has_imported_it`.

That left out a `threading.local`, a late import, and any value that cannot be copied. **The copying is gone:** tasks now run [on the thread that imports them](../jobs-process.md).

**Tried, and not kept,** for the `threading.local`. Each thread for tasks began with what the importing thread had in those that are globals of the user's modules. The script then saw 50. Each of three rules for what to copy broke a job that is right without it:

- **Everything.** A module that opens one SQLite connection for each thread, and uses it as it is imported, failed its job with `ProgrammingError`.
- **Only if all its values are plain and immutable.** A module that numbers each thread at first use, to give it scratch space, gave four slots one number. 31 of 32 tasks read another's value, with no error.
- **Only if, besides, the top of a module sets them and no function does.** That spared those two, but it is just how a program marks its main thread. With `local.id = "main"`, 31 of 32 were wrong again. With `local.is_main = True`, a task called `signal.signal` and failed.

Nothing in the text tells a setting for all threads from a fact about one. For the same reason, to refuse such a module would refuse right jobs.
