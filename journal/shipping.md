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

## Details that the manual leaves out

[The manual](../docs/programs.md) has what a user must do. These details hold too.

- If it puts the folder that they came from on `sys.path`, it still imports the copies.
- Any other write, by a prover, a child process or compiled code, fails the task and names the file. If the copy is in tmpfs, so does opening a file for writing, as SQLite does without `mode=ro`.
- In a prover's arguments and results, `/.allback-own-folder` stands for its folder, so such a path also works in a later job. Provers get the path, and a client gets that text. A table's bytes are never changed.
- A `node.key` or `ca.key` is left out wherever it lies, and so is a link to one, and any text that has a private key in PEM, unless it is code. In a zipped Python package, such members and hidden ones are made unreadable. A zip or tar file with a `node.key` or `ca.key` is refused. So is any other file in which a key from `allback credentials` shows, under any name. For that, up to 64 MiB of each file are unpacked, if they are packed by zip or gzip, or by a bzip2, xz or zstd that the machine has.
- The submitter follows a link to it, and a worker for which that path still has a link leaves the job to others. A machine's workers share that copy, and no other user can read it. While one user's workers have it, another's leave the job's tasks to them. If a part of the copy is changed or deleted, the tasks run again in a new copy.
- A `du` or `find` through the whole copy does no harm.
- A worker removes the files with the program's last process, and also removes those that a killed worker has left there.
- It needs `/dev/shm`, one instance of inotify, and for each worker a watch for each file and folder in the copy.
- Before Linux 5.11 a user has only 8,192 inotify watches by default.
- After a write in their folder, an owner's new jobs may start cold for 10 minutes. A cold job takes 0.2 s more on a worker that has run nothing for its program lately.
- Workers hear of a job's new program within a fraction of a second, or once their banks can reach the job's home. The job's log names each task that stays in the old program.
