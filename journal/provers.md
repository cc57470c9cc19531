# Provers: one process for each slot, lines of text, sealed files

## Whom to charge for a crash

Only a crash that names a task may count toward failing it. A process that runs several tasks at once cannot say which one
killed it, so each slot has its own prover and gives it one task at a time.

That leaves a race. A prover may exit just after `done`, by design or by the OOM killer, while the next task is already on
its way. Asking first whether it is alive does not close that. So a task of which a used prover has said nothing
[goes to a fresh process](numbered-lines.md) uncharged. A fresh process is always charged, or a
prover that never reads would loop for ever. The test is a chain of 51 tasks on a prover that exits after each.

A prover that cannot start is the machine's fault. Charging that would let one bad machine fail every job, hence
`Context::excuse`.

## The protocol

These were weighed on paper; only the last was built.

| | why not |
|---|---|
| a C library to link | a crash would take the worker and its lease along |
| a process for each task | provers take long to start, and keep caches |
| JSON or binary frames | C needs a library for one, and nobody can type the other |
| **lines of words** | chosen: `printf` and `sscanf` are enough, and so is a shell |

A prover is never told of an error or a cancel. It is killed and replaced, so it needs no code for either.

## Tables as files

A saved copy on disk would not do: most workers have none of a given table, it has a trailer, and damage would reach the
prover unchecked. Writing the cached copy out would double its memory. So on a prover's worker the cache itself is made of
`memfd` files, sealed against every write but through the store's own mapping, and the path is under `/proc`. A test tries to
overwrite and to truncate one. Other workers keep anonymous memory, which needs no file descriptors.

## Details that the manual leaves out

[The manual](../docs/provers.md) has what a user must do. These details hold too.

- The `PATH` that `map` gives is the copy in the machine's cache, so all its provers map the same pages and nothing is copied. No prover can change it for another.
- A mapping stays valid for as long as you keep it, but once the task has ended it no longer counts toward `--memory-budget`. A prover that still maps a copy on disk after the cache has dropped it is replaced before its next task.
- `read` fetches only the blocks of 1 KiB that its bytes are in. After `drop`, what the task has said of the table still holds, and its file lasts until `unmap`.
- A task whose prover passes its own `ulimit -t` first gets a new prover, and is charged only there.
- The verdict names the task, the signal or exit code, and the last 2 KiB of the prover's standard error.
