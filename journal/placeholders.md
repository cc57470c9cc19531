# Placeholders for what stays behind

[Turns](one-watch-for-a-copy.md) have since replaced the copy for each run.

## The problem

A shipped job cannot take all of its client's disk along. What stayed behind was a socket or an unreadable folder in the copy, and 150 lines of hooks made each of Python's ways to ask about a path
give the client's answer or fail the task. No other code went through those. A shell's `test -f large.txt` said no, the task went its other way, and the job was `done` with a wrong answer.
A prover had not even the sockets. The cause was that the asker had to report itself.

## The options

| | why not |
|---|---|
| name everything that stays behind | Relative paths reach the whole machine. A worker needs 13 µs for a link and 24 µs for a file or folder, so a virtual environment of 50,000 files would add over a second to each job. |
| refuse a job that leaves anything behind, unless the user excludes that | Nearly every script lies beside a `.git`, and below a home folder. |
| FUSE, or a mount whose expiry shows a use | Containers lack the right. |
| seccomp's notices of each call with a path | It sees everything. But a signal interrupts a call that waits for its answer, and Python's `exists` takes that for "no". A process can also have only one such listener. |
| `ptrace`, or a preloaded library | They get in the way of debuggers and sanitizers, and the library misses static programs. |
| only links, whose times of access show a use | `grep -r` and `find . -type f` pass over a link without following it. |
| only sparse files and folders, whose opening inotify reports | Nothing reports a search for a name that a folder lacks. |
| **the last two together** | Only the outermost names are links, in folders that cannot be listed unnoticed. |

The first row's times were measured on ext4. The other rows were ruled out by reading, and not built.

## What was built

- **The worker asks, and not the task.** It does so after each message that could count, so a `flush`, an offer or a replacement that follows a look is never made. Children, results and counts need no check of their own, since they fall with the run.
- **A check is two system calls,** however many placeholders there are. All links lead to one more, so one `fstat` covers them. That one is in `/dev/shm`, since a disk may have `noatime`, and it is tried out as it is made.
- **A placeholder can be read, as zeros.** inotify reports no opening that is refused, and root would not be refused. Each file has a watch of its own, since that of its folder would miss an opening through a hard link.
- **The kernel does not say who looked,** and a process may remember what it saw. So a use fails all runs in that copy, and its processes end. Each try of a guilty task would then cost its neighbours one too, until they were given up with it.
  So after the first use each run on that worker gets a copy to itself. To excuse the first use instead could keep a job from ever failing: a worker forgets a program after 15 s, and each try goes to another.
- **Every ordinary name of the project is outlined, or `submit` refuses.** At first the outline ended after 2,200 names wherever that was. `find data/many` follows no link, so it found nothing, and nobody noticed.
  The cure is a file and no option, since it serves the command and Python alike. It lies beside the folder and not in it, since data may be read-only.
- **A scanner of viruses, or an operator's `du`,** counts as a use too. That is why a use costs a try, and does not fail the job outright.

## What it costs

On four cores of a busy machine, `submit --program --wait` of one task took 69 ms without placeholders, and 83 ms beside a `.git` of 1,000 names: medians of six alternating turns.
The two system calls of a check take 0.5 µs together. In jobs of 100,000 tiny tasks that was lost in the noise, which was a factor of two. The audit hook that went was never measured.

## Wrong guesses

- **That a folder's watch reports only that folder.** It also reports each opening of an entry, so every job failed as it read its own plan. Those events are now passed over, and a thread takes them so that the queue does not overflow.
- **That hard links to one link would be cheaper than links.** They took 12 µs against 13.
- **That 128 instances for each user rule inotify out.** One for each worker is enough.

## What is left

- In what is no part of the job, a look that follows no link can still find one. `find ../data`, for a folder outside the project with over 2,000 names, lists only that link.
  With a real folder there, `test -f ../data/a.cnf` would be wrong instead, and so would every search of a path for an include file. We found nothing without privileges that sees both.
- A folder above the code that the user may enter but not list has only what travels.
- Each job makes its placeholders anew. With 49,000 names a job of one task took 2.2 s, in an unoptimised build on a busy machine. Jobs could share them.
