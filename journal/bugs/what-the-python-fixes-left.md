# What the fixes of Python and of shipped programs left

**Who found them.** A model that tested the fixes, with small programs on real processes, a control for each, and the build before the fixes to compare.
None needs a fault. For those that are open no cure has been tried, and each link is a test that shows its bug.

| how it showed | cause | proposed cure | state |
|---|---|---|---|
| [A prover's `find` saw 0 of 2,100 problems](../../known/state/find_misses_a_named_folder.py) in a folder that the job names. | The search for [mentions](../mentioned-folders.md) misses a text of Rust's that runs into the next, a name after `:-`, and JSON's escapes. Python and `retry --program` give it no arguments. The test has the second. | Match prefixes in binaries, trim `-`, decode JSON, and pass the arguments. Or outline a whole project if it fits. | Open; new |
| A look-up by a path gave the default, 3 for 9. | `_running._respelt` moves values into the copy, but not keys. Nor do paths in tables move, or new files in a folder that does. | Move keys, and all below a moved folder. For a table, fail the task. | Keys are moved now, and the rest is open; new |
| [A result named a file in the copy](../../known/state/json_result_names_the_copy.py), which goes with its job. | `from_json` moves paths in, and nothing moves them out. | Move them back in results. | Open; new |
| Three like tasks found 2, 0 and 0 problems. | [Tasks start where an import has gone](later-task-lost-an-imports-folder.md), even if its task went back. | End a process after a task whose import has changed the folder. | [Fixed](later-task-lost-an-imports-folder.md); new |
| A job found no problems after another had run on a `--python` worker. | That folder also outlasts its job, and `changed_module` does not look at it. | The same. | [Fixed](later-task-lost-an-imports-folder.md); new |
| A subterm that was found by `is` was replaced everywhere. | `_pickling._Order.joined` shapes what is sent, as well as its digest. | Join for the digest alone, or join only texts. | [Fixed](equal-arguments-were-refused.md); new |
| [A repeat had the old answer after an edit](../../known/state/repeat_ignores_an_edited_file.py). | The file is [taken for output](repeat-ignored-its-data.md), since constant tuples, defaults, tables and computed names are not read. | Read tuples and defaults. Excuse only what the client opens for writing. | Open; a fix fell short |
| [A `Program` found nothing at the absolute path of its `data`](../../known/state/absolute_path_of_data_is_dead.py). | `may_need_respelling` wants every part of the program's own folder in the pickle, and `respell` passes over patterns. | Look for the common start of what has travelled, and move any path below a folder that has. | Open; a fix fell short |
| [A sound job failed for an unrelated `if`](../../known/state/condition_at_a_top_fails_a_job.py) beside `random.seed(1)`. | Once one bare statement [gives to a package](../what-imports-give.md), `given_by_imports` takes all of that module's to. | Take only the conditions and loops around that statement. | Open; new |
| A busy Rust task that had stopped its solver was taken to hang. With 50 s of work, it was in its fourth run after 150 s, and its worker had restarted. | `hangs::Sample::of` leaves out the threads that a task starts. | Count those, or ask that the whole process be idle. | Open; new; no test |

The first eight are wrong answers. Six of those came with the fixes: the build before was right, or failed the job.

**Seen once, and not followed up.** A module's top appended ` -q` to a variable of the client's environment, and the solver got only `-q`.
A `Program` failed for an absolute folder for its output that had travelled. A repeat was refused after its client's output had been redirected to a file.
