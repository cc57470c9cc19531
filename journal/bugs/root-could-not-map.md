# As root in a container, no shipped Python task could map a table

**What happened.** `cx.map` raised `PermissionError`, also under `up --tls`.

**What found it.** A model that tested the clients.

**The cause.** The task had given up `CAP_DAC_OVERRIDE`, to keep its copy read-only. Without `CAP_SYS_PTRACE`, only a process with all of the worker's capabilities may open its files in `/proc`.

**The fix.** Such a process keeps that capability in reserve, and one thread takes it up while it opens a table. The programs that it starts never have it.

**Regression tests.** `test_root_that_may_not_trace_maps_tables_and_still_cannot_write`.
