# Why some looks at a placeholder stay silent

This study of [placeholders](placeholders.md) is from [5ad6e15e](unlanded-work.md).

An outline cannot have the whole machine, so some folder in it lacks its names. We [tried six things](../lab/lookups) in that place, with every event of inotify and every field of `stat`, there and in the folder above:

| in place of `data` | `find data -type f` | `test -f data/a.cnf` |
|---|---|---|
| a link | silent | noticed |
| an empty folder, or one that cannot be searched | noticed | silent |
| a folder without any permission, a file or a pipe | silent | silent |

Both look a name up in a folder of ours, but a lookup leaves no trace. To refuse it is no use, since `test` and Python's `exists` take any error for "no". So only something that stands in the call itself sees both.

| | what it did |
|---|---|
| seccomp's notices, for only the calls that follow no link | Each `lstat` took 12 µs instead of 0.4. With a timer of 100 Hz, 9 to 14 in 100,000 failed with `EINTR`, which would be a new wrong answer in programs that are right today. A second listener is refused. |

## A tracer and mounts, tried

Both see both looks, and [both prototypes](../lab/lookups) lost. The times are from a busy machine.

| | what it did |
|---|---|
| `ptrace`, which stops a process at each `stat` that follows no link, and follows that path itself | It noticed `find`, and none of 50,000 calls failed under a timer of 100 Hz. `os.path.lexists` took 28 µs instead of 4.4. But an empty C program with `-fsanitize=address` exited with 1. A process has only one tracer, so no task could run `gdb`, `strace` or a worker. Its filter needs `no_new_privs`, which ends `sudo`. |
| An empty mount for each such folder, whose mark of expiry any path clears | It noticed both, and would be hidden from `du`. A mount took 55 µs, and to ask one took 339 µs, since that unmounts it. Each check would ask every one, and two system calls do for all links today. It needs the right to mount, which containers lack. |

## Why no outline ends it

1. A path that has only real folders before its last name leaves no trace if it is looked up without following that name. The first table shows that for each kind of stand-in.
2. So the answer must be true for every such path. If a folder is real in the copy, all its names must be there. If one of those is a folder on the client, it must be real too.
3. `..` leads from the job's folder to the root, so by induction the outline is the client's whole machine. That includes `/proc`, network mounts and folders that the user may not list.
4. To refuse a job whose outline is not whole therefore refuses every job. To deny the lookup is no help, since `test` takes an error for "no".

More names only move the edge. With all of `../data` outlined, `find ../data/sub` or `find ../../data` is the same bug, and each job pays 25 µs for each name of its neighbours.
