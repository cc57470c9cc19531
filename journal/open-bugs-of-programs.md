# What was tried against the open bugs of shipped programs

Those that are still open have tests in [known](../known/README.md). [One watch](one-watch-for-a-copy.md) has ended most of those about files, and two became [rules](a-programs-own-bugs.md). [Copied modes](bugs/copies-of-a-jobs-file-were-read-only.md) and [children's variables](bugs/child-read-the-workers-variable.md) have pages of their own.

## Built and run

| bug | attempt | outcome |
|---|---|---|
| `state_inside_a_package` | Compare after any call, however it is named. | Its test passed, but a mere `mimetypes.guess_type` failed a sound job. |
| `setter_that_never_ran` | Pass over calls inside functions. | Its test passed, but such a call that had run gave a wrong answer. Python keeps no record of which have. The error now names `__stays_behind__`. |
| `find_outside_the_project` | Follow the words of a command's scripts too. | Its test passed, but a branch that was not taken failed a sound job. |
| `paths_still_lead_nowhere` | Fail a task that opens a path into a copy that has gone. | Its test still failed: `glob` first asks `stat`, which has no audit event. |
| `provers_path_on_another_worker` | Start the prover with `PWD=/proc/self/cwd`, which is one text everywhere. | Its test passed, but the path led nowhere after a `cd`. |
| `copy_of_a_file_is_read_only` | As root, give the files to another owner, with mode 640. We tried that in a shell. | The original stayed read-only, and what `cp` made was writable. What `cp -p` and `tar` made was not, and no other user can give a file away. |

## Only reasoned

| bug | why it stays |
|---|---|
| `silence_of_a_stopped_solver` | Only a child's parent learns how it ended, and a task may stop its own solver with the same signal. |
| `childs_own_variable` | A child has its whole environment in its own memory, so no call shows what it reads. What is left is to send what may be a password, or to refuse each job that has both a changed variable and a child. |
| `old_line_with_the_new_number` | The worker gets the very bytes that a sound prover would send. |
| `renamed_program_loses_its_classes` | The new program would have to take the old script's name too, which one of its modules may have. The tasks fail and name the missing module. |
| `ctrl_c_while_the_cluster_is_away` | The job would have to end with its client's identity, and so at each fence. |
| `crashed_worker_returns_into_an_edit` | A worker cannot tell a restart after a crash from one that is meant to load the edit. |
| `du_fails_a_job`, `neighbour_is_charged_for_a_look` | inotify does not say who has looked. To excuse the run would have a long task start again for ever, and to let it count could give a wrong answer. |
| `equal_arguments_are_refused` | The digest that `flush` has would end it. But it ignores a dict's order and which lists are one object, and a task can tell both. Whoever mends `[[0] * 3] * 3` and submits again would silently get the old job's answer. To ignore only which texts are one object takes the slow pickler for every `submit`, and changes the bytes that stored jobs are known by. |
| `overridden_default_is_poisoned` | The client must count the value toward the job's identity exactly if workers do not poison it, or two seeds would be one job. A worker cannot know that of an earlier client, so the plan needs a new field. |
| `own_timeout_is_excused_for_ever` | To charge every prover that has children after 16 kills would end it, but a SIGKILL from outside is promised to blame nobody. |
