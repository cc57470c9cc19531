# Small ones in the commands

**Found by** a tester of the operator's tools.

| what happened | cause, and fix | test |
|---|---|---|
| `restore` copied whatever a shipped task had linked into its folder, without end if that was a loop. | It took programs' folders for data, and now leaves them out. | `a_restore_leaves_out_what_programs_have_left_and_writes_nothing_into_its_backup` |
| `restore` made folders in the backup before it refused a `--dir` there. | It now looks first. | the same |
| `worker --python` ignored `--log`, `--log-format` and `--json`. | They were not passed on. | `a_python_worker_is_told_how_to_log` |
| While any bank was down, Python's `submit` took 4 s. | `can_run` waited for all banks. It now ends at the first yes. A no still takes 2 s then. | `a_bank_that_is_stopped_does_not_delay_the_word_that_another_can_run_a_task` |
| By systemd's manual, a unit is stopped if any of its processes is killed for memory, such as a prover or a snapshot's child. This was not run. | The units now say `OOMPolicy=continue`. | only that systemd accepts them |

None has a cost. `wait --timeout 1s` also took 15 s while the first bank was silent. That is the time to connect, and stays: a short limit would turn every election into an error.
