# Provers that write

## The problem

A shipped prover could write in its folder. Once two workers of a machine had done so, or a task had been excused three times, each worker ran it in [its own copy](one-watch-for-a-copy.md), under another path. That gave four wrong answers:

- A path into such a copy, passed on in Base64, led nowhere after a restart. The job was `done` with 0 of 1 problems.
- A plain path was rewritten in the prover's tables, so a checksum over one no longer fitted.
- An edit of such a copy from outside passed for the prover's own.
- A worker's slots still shared one copy. A prover wrote a number to `query`, and read it 0.2 s later. On one worker with three slots, its sum of squares was 524, 545 and 504 instead of 650. Release d30d071b gave 498.

The last needs no fault, and a worker has a slot for each core by default. So the provers that own copies were built for were right only while each worker had one slot.

## Options

Only the last row was built. The others were ruled out by reading, or by an earlier attempt.

| option | why not |
|---|---|
| A private mount for each prover, at the one path | It is the only way to have both one path and private files. Containers and `up --tls` forbid mounts, so it would need a fallback. |
| Workers take turns in the one copy | It was built once, and a paused worker stopped the job. Slots would have to take turns too, so a machine would run one task at a time. An edit from outside would still pass. |
| Own copies, and a watch that catches a use of another's path | A search for a missing name leaves no trace, and the path may be that of a copy on another machine. A link in its place would leave one, but a machine cannot know all such names. |
| Numbered copies, which every machine has | A path would lead to another prover's files. It would differ between runs, and so would a tag that is made of it. |
| An empty working folder for each prover, with links to the files | `$PWD/problems` is then such a path again. |
| Allow new files while a worker is alone on its machine | Its slots still collide, and whether a job runs depends on where. |
| **Any write fails the task, as in a Python program** | |

## What was built

A program has one copy on a machine, and one rule holds for it. The own copies are gone, with the count of writers, the second watch, the error `Crowded` and the renaming in tables: about 250 lines.
A write voids the machine's runs, and [turns](one-watch-for-a-copy.md) find the task to blame. The prover above now fails its job with the file's name and the cure. That took 4 to 8 s in an unoptimised build, with 1, 3, 4 and 8 workers.

A worker that came late to a copy checked only the files that had travelled. So it could read half a `cache` that another worker's prover was writing, and answer before that worker had noticed. It now looks for new names too. In a placeholder it goes by the folder's time, since a listing is a use.

## What it costs

- Sound provers break too, if they keep a log there or give their files unique names. The kernel does not say who has written, so they cannot be told from the others. The cure is one line, `cd "$(mktemp -d)"`.
- A stored job with such a prover opens, and fails. We suspended one under d30d071b and one under 411e3a28, with paths into the folder in their waiting tasks. Both gave 650 after `resume --program` with that line.
- A prover is killed without notice, so it should remove its temporary files after each task.

## Wrong guesses

- **That to forbid writes would strand stored jobs.** That was the reason for own copies. But `resume --program` mends them.
- **That one path makes [the stand-in for the folder](bugs/provers-path-led-nowhere.md) needless.** A copy does not outlast its program. Without the stand-in, a path in a result would lead nowhere in the next job, or after a second `retry --program`. So it stays, and a client reads it in a result.

## What is left

Where the folder for programs is a link, `$PWD` has its target. If the next machine has another target, an encoded path led nowhere there.
A worker could refuse a place that is a link, since it cannot know what the others have. We thought that this would stop every cluster whose machines all have the same link, and every stored job. [It need not](what-became-a-rule.md).

## A second look

A model that had not written this tried provers on two workers with two slots each. SQLite read a shipped database, Python imported a shipped module, and a task that was parked for a write ended right after `retry --program`.
A database in WAL mode fails its task even with `mode=ro`, and so does a solver's core dump. Both make a file in the folder.

The stand-in for the folder stays. It replaces only a text with the copy's random name, which means nothing once the job has ended.
