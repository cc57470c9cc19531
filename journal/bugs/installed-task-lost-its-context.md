# An installed task lost `getcontext().prec = 50`

**Found by** a tester of the clients. A job computed with 28 digits, but with 50 in the client or if it was shipped. A worker imports on its main thread and runs tasks on others, where every `ContextVar` was unset.

Each of those threads now begins with the values that the imports have left, and with its own copy of `decimal`'s context.

**Test.** `test_a_task_has_the_context_that_its_import_has_set`.

**Cost.** One more Python call for each task, if the imports have set any. As in one program, what one of a worker's modules sets now holds for the tasks of all.

**Still open.** What an import puts in a `threading.local` is not seen by tasks: `known/programs/import_fills_a_thread_local.sh`. A module that a task imports late sets a `ContextVar` for that thread only. No fix was built for either.
