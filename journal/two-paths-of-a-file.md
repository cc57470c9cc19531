# Two paths of a file

## The problem

A file that travels has the client's path, and [one in the copy](one-path-for-a-copy.md). A job meets both: the first in its arguments, and the second in what it makes of `__file__`.
Only the first can be written to, and only the second is on every machine. So [lookups missed, and results led nowhere](bugs/two-paths-did-not-match.md).

## What we built

`_paths.py` alone decides. In a job, the two are equal as a `Path`, so neither has to give way. A text gets the copy's spelling in all variables and arguments if a task can reach an unchanged variable that has it so.
Whoever reads a result gets its paths in their own spelling.

## Options

| option | outcome |
|---|---|
| **Equal as a `Path`, and one spelling for each text** | All cases of `test_paths.py`. The earlier rules passed 4 of its first 16. |
| Lead every argument into the copy | `run(solve, HERE / "out")` could no longer write. Not built. |
| Refuse an argument that a variable has in the copy | It stops the same sound jobs. Not built. |
| Send writes from the copy to the original | A task would not find what it had written. Not built. |
| One path, by a mount namespace | Containers and `up --tls` forbid it. |
| One path, by a preloaded library | It misses static programs, and the C library's own calls. Not built. |

## What it costs

To compare paths takes a few microseconds more in a job. A result with a path into a copy is read by Python's slow unpickler.
A text that a task gets as an argument, and also finds in a variable made of `__file__`, is now read-only by both ways.

## Texts that keep the client's spelling are refused

A main block's `HARD = [os.path.abspath("a.cnf")]` kept the client's spelling, so `os.path.abspath("a.cnf") in HARD` was false in a task. Such a text now fails the task that looks it up, or the job if it is an argument.
That holds for a file or a folder with content, in a folder that has travelled. What is missing or empty can only be for output. A `Path` is always accepted, and so is the cure.

| option | outcome |
|---|---|
| Give each such text the copy's spelling | 5 of 11 sound cases of `test_paths.py` failed: output could not be written, and a set no longer matched an argument. |
| A subclass of `str` that equals both spellings | It can have only one's hash. Not built. |
| Refuse only if the job's code names `abspath`, `__file__` and their like | A package can call those too. Not built. |
