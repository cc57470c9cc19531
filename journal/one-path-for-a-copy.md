# One path for a copy

## The problem

Python tasks make paths of `__file__`, and pass them on in arguments, results and tables. Each worker's copy had its own path, so
[two workers counted 32 of 60 problems](bugs/paths-led-into-one-workers-copy.md), with no fault.

## What we built

`submit` draws a name of 96 bits. Every machine unpacks the program under it in `/var/tmp`. Its workers share that copy, and each watches it.
At first provers kept a copy for each worker, and runs got spare copies once a placeholder had been used. [Both leaked paths, and are gone](one-watch-for-a-copy.md).

Other users share `/var/tmp`. A worker uses or removes only a folder that is its user's, and follows no link to it. A copy that nobody holds is made anew.

## Options

| option | outcome |
|---|---|
| **One path on every machine** | 60 of 60, and 120 of 120 after a kill. |
| A mount namespace at the client's paths | It cured two of five cases, but broke output to an absolute path in the project. Containers and `up --tls` forbid it. |
| Rewriting prefixes of any length | A pickled `Path` does not have its prefix whole. |
| A link with one name to each worker's copy | `resolve()` sees through it. |
| A spare copy for a second user's workers | A path in a table would lead into a folder that they cannot list, and `glob` would find nothing. They leave the job to others. |
| One path for provers too | A prover may write among its files, and two workers' provers would overwrite each other's. It came later, once [such writes were refused](provers-that-write.md). |

## What it costs

Python programs ignore `--cache-dir`. Where `/var/tmp` is small or `noexec`, submitters set `ALLBACK_PROGRAM_DIR`.

## Wrong guesses

- We meant to delete spare copies, and have runs take turns after a placeholder's use. But one long task would then hold up all of a machine's.
