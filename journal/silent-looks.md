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
| a mount of our own, or `ptrace` | Not tried: [the earlier reasons](placeholders.md) still hold. |
