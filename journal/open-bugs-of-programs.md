# What was tried against the open bugs of shipped programs

Each of these has a test in [known](../known/README.md). [Stored hashes](kept-hashes.md), [copied modes](bugs/copies-of-a-jobs-file-were-read-only.md) and [children's variables](bugs/child-read-the-workers-variable.md) have pages of their own.

## Built and run

| bug | attempt | outcome |
|---|---|---|
| `paths_as_texts_differ` | Give each text that names a shipped file the copy's spelling. | Its test passed, but 5 of 11 sound cases of `test_paths.py` failed: output could not be written, and a set no longer matched an argument. |
| `state_inside_a_package` | Compare after any call, however it is named. | Its test passed, but a mere `mimetypes.guess_type` failed a sound job. |
| `setter_that_never_ran` | Pass over calls inside functions. | Its test passed, but such a call that had run gave a wrong answer. Python keeps no record of which have. The error now names `__stays_behind__`. |
| `find_outside_the_project` | Follow the words of a command's scripts too. | Its test passed, but a branch that was not taken failed a sound job. |
| `paths_still_lead_nowhere` | Fail a task that opens a path into a copy that has gone. | Its test still failed: `glob` first asks `stat`, which has no audit event. |
| `provers_path_on_another_worker` | Start the prover with `PWD=/proc/self/cwd`, which is one text everywhere. | Its test passed, but the path led nowhere after a `cd`. |
| `later_client_runs_a_constructor` | Call the class in a forked child, which hands back only the number. Without effects, more [kinds of stored hash](bugs/kept-hashes-were-overlooked.md) could have been renewed too. | Its test passed. But a term whose constructor numbers its name in a table of symbols was then found in no set: the effect is what its hash is made of. 1,000 terms took 4 s instead of 0.3. |
| `new_program_has_other_hashes` | Start the new program with the first one's secret. | Its test passed, but a module's `GOAL = hash("goal")` then failed each task that used it. The job's tables fit one secret and the new client's variables another, and a process has only one. |
| `copy_of_a_file_is_read_only` | As root, give the files to another owner, with mode 640. We tried that in a shell. | The original stayed read-only, and what `cp` made was writable. What `cp -p` and `tar` made was not, and no other user can give a file away. |

## Only reasoned

| bug | why it stays |
|---|---|
| `type_of_what_stayed_behind` | Python calls no code of an object for `type` or `is`. To refuse the job instead would stop each one that has an unused connection. |
| `silence_of_a_stopped_solver` | Only a child's parent learns how it ended, and a task may stop its own solver with the same signal. |
| `childs_own_variable` | A child has its whole environment in its own memory, so no call shows what it reads. What is left is to send what may be a password, or to refuse each job that has both a changed variable and a child. |
| `old_line_with_the_new_number` | The worker gets the very bytes that a sound prover would send. |
| `renamed_program_loses_its_classes` | The new program would have to take the old script's name too, which one of its modules may have. The tasks fail and name the missing module. |
| `ctrl_c_while_the_cluster_is_away` | The job would have to end with its client's identity, and so at each fence. |
| `crashed_worker_returns_into_an_edit` | A worker cannot tell a restart after a crash from one that is meant to load the edit. |
| `du_fails_a_job`, `neighbour_is_charged_for_a_look` | inotify does not say who has looked. To excuse the run would have a long task start again for ever, and to let it count could give a wrong answer. |
