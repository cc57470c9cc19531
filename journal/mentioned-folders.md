# Outlining the folders that a job mentions

## The problem

Two bugs pulled in opposite directions.

- A script's `find ../benchmarks` saw a link in place of a folder of 2,500 problems, and the job was `done` with none. More names in the outline would cure that.
- A prover of one file outlined its whole project. In a checkout of 33,000 names that took 8 s instead of 0.14, and above 50,000 it was refused. Fewer names would cure that.

[No outline can be whole](silent-looks.md), and nothing without privileges sees both kinds of look.

## What we chose

A task that lists a placeholder fails. So it can come to a link only by knowing its name, and it nearly always knows that from its own files, its command or its first task's arguments.
The outline now goes into each folder whose name is there, and a prover's project gets only 2,000 names beyond those.

| how the name occurs | what is outlined |
|---|---|
| Before a slash and another name | Nothing: that path follows the link, which is noticed. |
| After `../` | Its entries, and 5,000 names deeper in all such folders. |
| As any other word, as in `cd ..; find data` | Its entries, and 1,000 names deeper in all such. In Python only lines with a quote or a slash count. |
| With a variable for its end, as in `sat$year` | The same as the whole name would have. |
| Not at all, but a path has `../$name` | The entries of each folder beside the way up. |

Each folder on the way there must be mentioned too, and prose does not count. Of a compiled program or a file over 256 KiB, only the paths with `../` count. A folder that does not fit in 50,000 names stays a link, and `submit` refuses only if a script has `../NAME` for it.

| option | why not |
|---|---|
| Resolve each path in a script, as those in commands are | `$top/data` and `cd ..` are as common as `../data`. |
| Fail a job that mentions a link | A comment or a word such as `results` would fail sound jobs. An outline fails only a task that looks. |
| Keep the whole project, and share its placeholders between jobs | The first job on each machine still pays, and so does each `submit`. |
| Preload a library that notices `lstat` | It misses static programs, and would run in every process of every job. |

These were reasoned about, not built.

## Wrong guesses

We first outlined only a mentioned folder's entries. That made `sets=../sets; find $sets/$1` silent, which had been noticed while `sets` was a link. To move the edge by one level is worse than to leave it.

We then outlined such a folder whole, and matched names at any depth. A test's job mentioned `python` and `../data`, and was refused for a `boto3/data` in a neighbouring checkout. A `cmake -B ../build` would also have brought back the 8 s.

## What is left

A name that comes only from the environment, a table or a computation is [still passed over](../known/state/script_finds_nothing_outside.py), and so is one in an ignored folder.
For a prover that now also holds in its project, beyond the nearest 2,000 names. Python's commands are searched as they run, which covers the names that a task hands to a script.
