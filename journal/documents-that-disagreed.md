# Documents that disagreed

A model that listed the promises of 6b514bc1 found 13 places where one page contradicted another, and promises of f82361c that no page made any more.
Most are short summaries that lack an exception which the subject's own page has. We could have hedged each summary. Instead it now names the exception, or links to it, and the promise stays.

## The contradictions

| about | what is true | rewritten |
|---|---|---|
| A Python task that does not return | Only its process is killed. A Rust task restarts its worker. | `promises` |
| What outlasts a failed run, and starts children early | A checkpoint does both. | `promises`, `from-ray` |
| Whether P5 needs "machines that keep up" | It has only its floor for links and disks. A miss under load is a known issue. | `limits`, `faults` |
| Why a job may end early | Also for the second witness, which the same page already said. One kind for each counter or bound, and a task's memory, are now stated limits. | `promises`, `limits` |
| Whether a SIGKILL is charged | Only the kernel's for lack of memory can be. | `promises`, `provers` |
| Whether a running task is interrupted | Never for a priority or a turn. It is for memory, and on a slow worker. | `scheduling` |
| How much a task may map | What fits in the budget or can be locked, unless the disk is trusted. | `limits` |
| The budget of several workers on a machine | They share one. | `fleet` |
| Whether a task's `put` waits | Only that of a small table does not. | `provers`, `from-ray` |
| Whether a table survives its putter | Once it is saved. Before that its task runs again. | `from-ray` |
| Whether a resume changes tables' ids | [That was a bug](bugs/resume-changed-table-ids.md), and is fixed. `suspending` has the exception for tables of earlier releases. | none |
| How many banks `--join` should name | Replicas need the first. Workers and clients should have two. | `banks`, `fleet`, `containers` |
| Two rows that the changelog has twice | A hop that is placed `Away` stays in its bank, and one bank helps too. | `CHANGELOG.md` |

## Promises that are made again

The tests that are named here were there before.

| promise | page | evidence |
|---|---|---|
| `create` refuses a folder that holds a bank. | `banks` | `a_folder_in_use_or_of_another_bank_is_refused_and_no_bank_is_created_twice` |
| Leaders spread out without a fence. | `banks` | `leaders_end_up_spread_evenly_and_stay_put` |
| A snapshot's child may be killed. | `banks` | `half_of_what_a_killed_child_wrote_is_not_taken_for_all`, `a_snapshot_is_taken_in_the_end_though_every_child_fails` |
| `up` never creates a bank twice. | `cli` | With its only replica's folder deleted, it waited, and said that the replica holds no data. |
| A worker's folder of an unknown format is left as it is. | `tables` | `a_folder_of_another_version_is_refused_and_left_as_it_is` |
| No other task waits for a held run. | `tables` | `a_run_whose_table_cannot_be_saved_costs_no_other_run` |
| A home that is down delays no put of another bank's table. | `tables` | `a_table_that_cannot_be_saved_while_its_bank_is_down_slows_no_other_put` |
| A task that waits for bytes is cancelled promptly. | `tables` | `a_task_that_waits_for_bytes_leaves_its_slot_and_ends_when_it_is_cancelled` |
| The remains of half-finished puts are deleted. | `tables` | `the_audit_catches_a_missed_free_and_an_abandoned_put` |
| No table is freed under a reference that an orphan leaves in `cx.kept`. | `loans` | It follows from P3. `a_handle_that_a_borrowed_task_keeps_outlasts_the_loan` |
| No line runs over a second ahead of the log. | `loans` | `MAX_LEAD` in `speculation.rs`. Held runs had 5 s then too. |
| No datagram waits for a name. | `loans` | `end_to_end/names.rs` |

That a failed verdict has at most 4 KiB is not said again. Its error's message has, and `end_to_end/limits.rs` allows the verdict 100 bytes more.

`tables` also warned that a prover's temporary files are not checked. [They are](unlocked-mappings.md#a-provers-stand-in-file), and it now says so.
