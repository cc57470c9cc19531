# Writes and walks that the watch let pass

## The problem

The [watch](one-watch-for-a-copy.md) let pass what it did not recognise. Each of these jobs was `done`:

| what a task did | why it passed |
|---|---|
| It appended to a `cp -l` of a shipped file. The next task read `12` for `1`. | Only folders were watched, and a folder hears only of its own names. |
| Its child wrote to a mapping, and lived on. The next task read `2` for `1`. | Such a write has no event until the mapping ends. |
| It listed a folder that had stayed behind, while a `du` was held up in the copy. | The listing completed the pattern of a walk from outside. |

## Writes

**Each file has a watch of its own,** which hears of a write through any name. A new link is no damage, since `cp -l` only to read is sound. `IN_EXCL_UNLINK` had to go there, or a link that is deleted once open would hide its writes.

inotify does not say what a file is opened for, so a mapping needs more. Only the last row was built.

| option | why not |
|---|---|
| Any opening for writing is damage | The kernel reports that only at the closing. And SQLite opens so what it only reads. |
| Count openings and closings | inotify merges equal events, so a reader's closing could cancel a writer's opening. |
| Compare every file's time at each check | A `stat` for each of hundreds of modules, in a task of 13 µs. |
| Ask for a read lease, which a writer rules out | That takes an opening, so two workers would keep suspecting each other. |
| Keep each file open for its lease | Up to one descriptor for each file. |
| **Compare the times of opened files, until a lease clears them for all workers** | |

Whoever holds the lease makes an entry in the copy's folder. Events keep their order, so each worker can drop every opening that came before that one.
A file that was ever open for writing is compared for good, since overlayfs may report the closing while the mapping lasts. That comes from reading, and was not tried.
In tmpfs, a write to a page that has been read changes no time. The watch tries that out, and there any opening for writing is damage.

## Walks

No pattern proves that a listing was an outsider's. A walker may stall, die or prune at any folder, and a task may list just that one. A second porch or a fixed order would only narrow the gap.
fanotify gives no other process's id without privileges, and root ignores a mode that would keep it out.

So at first every listing of a placeholder was a use. [That failed sound jobs](#whole-walks-pass-again).
Only blame still depends on a guess: a use within 5 s of a listing of a door is put down to a walk, and excuses the run without a turn.
After 16 excuses the task is charged, with an error that names `du`. The walk may be its own, or may come too often for it ever to finish.

A wrong guess was that a listing of the folder above the files could replace the porch. A job's own Python lists that as it starts, so a guilty task got 21 tries and the wrong error.

## Whole walks pass again

A task that took longer than the time between two walks then failed, and a container's disk is walked for its accounts.

| option | why not |
|---|---|
| Never charge such a run | The long task still never ends, and nor does one that walks from above itself. |
| Watch only folders that have a link for a stand-in | The folders above a Python program always have one. |
| Stop the job's processes as a walker arrives | The walker is at the first placeholder before they are. Nothing makes a listing wait. |
| Two doors, either of which may be the way in | Built first. Between one walk's end and the next one's start, a task's listing looked like a walk in the other direction. |
| **An entrance and a way out** | |

They are empty folders that come before and after the files, both by name and as the disk lists them. A walk passes only if it lists the entrance, each placeholder once, and the way out. Until then no run's answer counts.
So a walker that has stalled or died hides nothing: it has not come out, and if it goes on it lists a placeholder again. Thirty walks by `du`, `find` and `ls -R` cost no run.

A task that makes the very calls of such a walk passes too: its own `du` from above the copy, or a listing of just what a walker skips, while that is between the doors.
We accept that, since a placeholder has all of its true names. A listing misleads by a count of blocks, since placeholders are sparse, and by a link in place of a folder, which [the rule on `data`](what-became-a-rule.md) already forbids a task to rely on. An opened file or a followed link never passes.

## What it costs

- **A walk that skips folders or opens files restarts the machine's runs of that job,** and so do two walks at once. A task that takes longer than the time between two such walks fails, unless `ALLBACK_PROGRAM_DIR` names a place that nothing walks.
- Each worker needs a watch for each file that travels, and hears of each opening of one.
- 5,000 tasks on two workers, as medians of five in an unoptimised build on a busy machine: 0.87 s before and 0.67 s after if they open nothing, which is noise, and 1.3 s before and 2.0 s after if each opens a shipped file.
- In tmpfs, SQLite needs `mode=ro` to read a shipped database.

## A local cluster's copies

`up` ends its workers with SIGKILL, and only a later worker removed what they had left. It now removes each copy that nobody has locked. One in a place that only a submitter's `ALLBACK_PROGRAM_DIR` names still waits for a worker that uses that place.
