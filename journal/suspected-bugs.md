# Suspected bugs, tried

A model read the documents and this journal as they were at 6b514bc1, and listed every way in which allback might fail. Many were not among the known issues.
These are its wrong answers, losses, hangs and failed jobs that had neither a test nor a fix under way, and a few others. We tried the likeliest on unoptimised programs of bd342061, on two cores.

Each that is **shown** failed in ten runs of ten, and passed without its trigger. None of those is fixed. A **limit** is stated in the manual, and breaks no promise. It was run only where the table says so.

| suspicion | outcome | |
|---|---|---|
| A job with unique tasks waits for an unused bank that has just failed. | shown | `known/user/keys_at_a_bank_that_just_failed.py`. One that began 10 s later was done. |
| A task that kills its process group kills the banks of its `up`. | shown | `known/operator/task_kills_the_banks_of_its_up.sh`. A prover sent the signal in a Rust task's place. |
| Parked tasks all count at one bank. | shown | `known/user/parked_tasks_fill_one_bank.py`. 12 MB fitted in three banks of 8 MiB, without room on disk, until they erred. |
| A long `--join` file is cut. | shown | `known/operator/long_join_file_is_cut.sh`. At 64 KiB. |
| A refused `suspend` makes its folder. | harmless | It did with a worker's credential, but not a watcher's. No promise says otherwise. |
| A prover's temporary table files are not checked. | [mended](unlocked-mappings.md#a-provers-stand-in-file) | By reading. The manual was out of date. |
| A replica's memory creeps. | undecided | It grew from 5.7 to 7.0 MB between 4,000 and 12,000 small jobs. Its last 20,000 events may explain that, and the run ended too soon to tell. |
| `bench prove` with scopes alone does not end on one bank. | undecided | With 32 workers it did not end in 120 s on one bank, or on four. It needs more cores. |
| A task waits for ever on a machine that hangs but keeps its lease. | [limit](../docs/failures.md#a-slow-worker) | Run: no verdict in 30 s, and `explain` named the tasks and their worker. |
| A retiring bank stays for a job's seen keys. | [limit](../docs/removing.md#retiring-a-bank) | Run: it named the job, and retired once that was cancelled. |
| A retry sees what a failed run left in `cx.kept`. | [limit](../docs/promises.md#what-follows-for-a-program) | Run in Python, where it did not show: every try erred alike. Not in Rust. |
| A task that always ends its worker without a report is retried for ever. | [limit](../docs/limits.md#of-the-design) | Run in Python, where `os._exit` failed the job. Not in Rust. |
| Crashes everywhere for over 8 s fail a job of any age. | [limit](../docs/promises.md#what-follows-for-a-program) | |
| A long task starts over at each restart of its worker, or end of its allocation. | [limit](../docs/time-limits.md#a-run-that-does-not-return) | Also in [Slurm's page](../docs/slurm.md#what-it-does). |
| Serde code may reorder a list, and a tuple in a result has no names to check. | [limit](../docs/versions.md#values-that-would-not-arrive-as-they-are) | So is [the order of Python's sets](../docs/programs.md). A tagged result's lost null field is untried. |
| Marks miss a goal that runs twice, and a lost result. | [limit](../docs/promises.md) | They are only a second witness. |
| `up --slurm` has everything on one disk. | [limit](../docs/slurm.md#tables) | Elsewhere [the operator](../docs/banks.md) spreads the seats. |
| Unchecked ext4 without a journal loses copies. | [limit](../docs/fleet.md) | [Run earlier](bugs/no-journal.md). |
| After a power loss, verdicts wait for every bank. | [limit](../docs/promises.md#the-failure-model) | |
| A node finds no cluster once all replicas that it knew were replaced. | [limit](../docs/banks.md) | A name or a file in `--join` does. |
| A leader whose state differs stops its bank. | [limit](../docs/banks.md#the-data-folder) | |
| Tables beyond the budget and `ulimit -l` fail their job. | [limit](../docs/tables.md#the-cache) | |
| Others' results or nested references fill a bank, and a job fails or is refused. | [limit](../docs/limits.md#the-cluster) | |
| A write-off fails deep jobs that lost nothing, and drops clean-ups without an event. | [limit](../docs/removing.md#writing-off-a-bank) | |
| A power loss damages the end of most logs, and rolls a bank back. | untried | It is [listed](../known/README.md#without-a-test). |
| Swap gives wrong bytes. | untried | It is [trusted](unlocked-mappings.md), as memory is. |
| [`bench positions` collapses](goals.md) once banks have lost their workers. | untried | It was seen on 40 banks. |
| [Children of runs that never count](window.md#children-of-runs-that-never-count) fail a job. | untried | It needs 1 GiB of partly sent scopes. |
| An `Away` task [waits behind the only other worker's task](bugs/away-tasks-fed-back-to-their-parent.md). | untried | This and the next three need a new Rust program. |
| A draining worker stays for a table that a cancelled Rust run holds. | untried | |
| Holding a Rust task for memory gives it `EINTR`. | [fixed](bugs/held-task-got-eintr.md) | `SA_RESTART` does not cover `poll`. |
| A result with [a key of over 4,096 bytes](bugs/long-text-in-a-result.md) under `serde(flatten)` cannot be read. | untried | |

## Seen once at e709eb23, or read there

By models that tested the clients, the operator's tools and the core. None has a script.

- A job whose 20,000 tasks all err parked only 58 in 80 s. With two emptied seats, the first `disk-gone` took over 10 s.
