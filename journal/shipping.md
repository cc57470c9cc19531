# A program that travels with its job

Tried as a new user would, the first hour went well, and then came copying a program to every machine and restarting the workers after each
edit. Worse, after `importlib.reload` a task silently ran its old code, since workers matched it by its signature alone.

## Where the code runs

Only the last of these was built. The others were weighed on paper.

| | for | against |
|---|---|---|
| Import it into the worker | 4 µs a task | Python cannot unload a module, so versions could not run side by side, and one job's crash ends the others'. No executables. |
| Start a whole worker for each job | The same speed, and Rust programs too | Someone must tell each machine when to start and stop it. Every job has all the slots, so fair shares and priorities are gone. A job's start is thousands of joins, and the disks come and go. |
| **Run it as a prover** | Slots, time limits, memory limits, blame for crashes and output by job all exist already | A trip to another process for each task. Python needs a second `Context`, which speaks the protocol. A Rust `Worker` cannot be shipped. |

## What keeps the files

We first thought of a share that the job holds, with a message to every worker and a way to ask for it. None of that is needed: **each task refers to the program's
table,** after its own tables. The table then lives exactly as long as something could still run it, even a clean-up task whose job was deleted.
All shipped tasks are of one type, which only workers with `--allow-programs` know. So the operator's consent is the matching of types that was there already, and
so is the explanation when nobody consents. Neither banks nor workers' books know that programs exist.

It has costs. The scheduler's statistics are by type, so it takes all of a job's shipped tasks for one kind. And a worker does not hear that a table is freed unless it saved it, so the
unpacked files go by disuse, after 15 s.

A repeated submission is the same job if its payload is the same, and in a payload a table is only an index and a length. An edit that kept the length would have
given the old job. So the first task's name has the program's digest.

## Never the old code

| a task's version is | |
|---|---|
| its signature | That was the bug. |
| its bytecode | Misses an edit to a helper or a constant. |
| all loaded modules | A client and a worker have not loaded the same ones. |
| **its file, and the user's files that that imports,** by reading `import` statements | The same on both sides. But a comment changes it too, and a job no longer outlasts a bug fix, so `version=` takes its place. |

A client ships only if no worker has that version. So `LocalCluster` and installed workers keep their speed until something is edited.

## What it costs

One Python worker, a binary tree of empty tasks, processor time of the worker and its prover. Five runs each, on a machine with a load of over 100 on 32 cores.

| | a task | a job's start |
|---|---|---|
| imported, before | 4.0 µs (3.6 to 4.5) | 1 ms |
| imported, now | 4.0 µs (3.9 to 5.1) | 1 ms |
| shipped | 31 µs (26 to 37) | 125 ms (101 to 135) for each slot |

## What the tests found

The tests of Python's `Context` run a second time with the tasks shipped. That found that two maps of a table had two addresses. Reading the path of a result found two ways to a wrong
float: `serde_json` may round the last digit unless asked not to, which installed provers suffered too, and CBOR's values would have printed a float that fits in 32 bits with too few digits.
