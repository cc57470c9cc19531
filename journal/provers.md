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
