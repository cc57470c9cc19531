# From a web service

Three things were in a service's way. Forty abandoned `asyncio.to_thread(job.wait)` filled its pool, and the next request got no thread in 10 s.
Only Rust and Python could fetch a proof, and `read_nested` took 436 MB for one of 213 MB. And a job of `run` outlived a client that was killed.

## asyncio

The client's queries were futures already, on the one thread that also keeps its lease. The question was how that thread wakes a Python loop.

| option | why not |
|---|---|
| `pyo3-async-runtimes`, or PyO3's own coroutines | Both take the GIL on a Rust thread to wake the loop. On the lease's thread, a busy interpreter would get its client fenced. On any other, it can crash as Python exits. |
| Polling each job's status | Each answer would be late by half of the interval. |
| **An eventfd for each loop** | Chosen. Rust writes to it, and the loop watches it. No thread but the loop's touches Python. |

Cancelling drops the future, which withdraws the query at the bank. The iterator of results is no generator, since a cancellation would end that, and a loop that went on would take half of the results for all.

Gathering a program is Python's work, and would hold up the loop. It runs on at most four threads, with the calls that take over a result's tables. The submission itself waits without one:
otherwise four names whose home is down would stop every other.
The blocking `submit` waits for the same future, so its retries and its wait for room are written once. The client's identity is taken before that starts: `leave` holds its lock while it waits for that very thread.

On four cores of a busy machine, one run each: a submit and wait took 26 ms at the median against 28 ms for the blocking calls, and 96 against 82 ms with shipping.
10,000 waits for one job added no thread, and all had ended 0.46 s after its task was let go. 1,000 jobs at once took 10 s.

## `allback get`

`map` and `read` both fill the client's cache, which may be half of its memory. So a download lists the tables as `read_nested` does, and then fetches 16 pieces of 1 MiB at a time, past the cache.
It needs a share only of the outermost tables, and asks for 1,024 of those at once. After a fence it asks again, and goes on with the table that it was at.

All is written to a folder of its own, synced, and then moved into place. One `syncfs` seemed cheaper than a sync for each of many small files, but it waits for every other program's writes too.
On a busy disk, a proof of 218 MB in 255 tables then took 84 s. With a sync for each file, 32 at a time, it took 0.5 s, and 4,095 small tables took 1.6 s. The command's peak memory was 46 MB.
A second run starts over, since after a power loss no file there can be trusted.

## A job that ends with its client

No bank can tell a client that is dead from one that is paused or cut off: a link also closes when a live client dials anew. So there must be a time, and the question is whose clock counts it.

| option | why not |
|---|---|
| End the job when its client is fenced | That takes two seconds, and a client without tables has no identity. |
| A deadline that the client renews | Each renewal is a log entry. After a stop of an hour, the deadline would pass before the client could renew it. It would also overwrite the user's own. |
| Any open wait for the verdict keeps the job | Built first. The test's own wait for the job's end then kept it running, as an operator's would. |
| **One open query from the client itself, and a count in the leader's memory** | Chosen. Only time in which that leader listened counts, and a new leader begins at zero. |

The time is 5 minutes, or a fifth of the job's life if that is longer. So a search of six hours bears an absence of an hour and a half, and a dead client wastes at most a quarter more than its job had run.
The job fails and is not cancelled, so that a client that does come back reads why. It is not deleted, since its cost has yet to be billed. A resumed job has no such client, and never ends so.

Rust's `run` deletes its job as Python's does, in a commit that a fence voids. The first version compared fences and then deleted, and a fence in between would have lost the results' tables.

Two cases end a job whose client lives: a client that is cut off for longer than that, and one whose reply to its submission is held up for as long.

## What a first user met

- `get` looked at its folder only after the verdict, so a typo could cost hours. It now looks first too.

## What `get` needs

`allback get` needs about 20 MB of memory, and 100 bytes for each table. `results.jsonl` appears last, so after an interruption run it again. It refuses a folder that has one of the three already.
