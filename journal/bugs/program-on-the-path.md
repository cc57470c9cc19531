# `submit --program` ran the worker's files

**Found by** a tester of the clients.

A script that put its own project on `sys.path`, by its full name, imported whatever the worker had there: `done`, with a later edit's answer. Python's client lists the modules that it ships, but the command cannot know
which are meant, and a file beside the script need not be the one that the script imports under that name.

So the program now says which folder it was taken from, and wherever Python would look in that folder it looks at the copy first.

**Test.** `test_the_commands_files_stand_in_for_their_folder_on_the_path`.

A tester of the fix found that a child which `multiprocessing` starts anew still imported the worker's files, also in a job from Python's client. It now looks where its parent does: `test_a_shipped_tasks_child_imports_the_jobs_files`.

**Cost.** A program whose Python mentions `sys.path` is another program when it is submitted from another folder, so such a repeat under the same name is refused. One that changes the path without those words gets no such help.
A module that came from the worker's folder also found the data beside it there. Its copy does not, as in any other `--program FILE.py`: give the folder as the program.

**An attempt to give it its data back was undone.** A module whose original had the very text that had travelled got that as its `__file__`. A tester then had a task start `python` on that `__file__` after an edit,
and the job was `done` with the edit's answer. A missing file is the lesser evil, since the job fails. The test is `test_the_file_of_a_module_on_the_path_is_the_one_that_has_travelled`.
