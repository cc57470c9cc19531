# A program by its file

A live job takes its client's state along, and each round of testing found more state that it missed. [One rule](python-state.md) cannot see into packages. So work that matters needs a form with nothing to guess.

| option | outcome |
|---|---|
| Let no state travel in any job | Of 60 programs that were written to break such designs, 5 were right, 53 were refused and 2 were silently wrong. Today's design had 51, 8 and 1. It would refuse most drivers, tests and notebooks. |
| Import the modules anew and check nothing, as `multiprocessing`'s spawn does | 54 of those 60 were silently wrong. |
| **A second form that names a file** | Its user expects no state, as with `ssh`. |

`allback.Program` makes the same program as `submit --program`, with one more file for the arguments. Workers needed one change: a pickled first task may have any shape.

- **The client does not import the file.** That would need the job's packages on the client, and run its top there. So a misspelt task fails the job, and not `submit`.
- **The first task demands no shape,** since its client knows none. After `retry` it runs in the new program, like one in JSON.
- **Files are read at each `submit`, and arguments when the `Program` is made.** A notebook edits and submits again. A bad argument should fail in its own line.
- **Its identity is the digest of all its files,** among which are the pickled arguments with their sets in order. The client's hash secret is no part of it, or no two clients could share a warm process. A repeated `submit` uses the digest without the files that only lie beside the code, so a log may grow.
- **A class or function of the client's `__main__` is refused as an argument.** The job would find the file's own of that name. A script that names itself is exempt.
- **A task whose module has a set-up is refused without a `Program`.** To skip the set-up would be silent. To run it with its defaults would undo what the client has set.
- **A set-up must return nothing.** One with `async` or `yield` was called, ran no line, and left a job that was done with the file's defaults.

What stays: a user who moves to `Program` and leaves `mp.dps = 40` in the client gets the file's precision, as any other program would.
