# More ways in which a Python job ran other code

**What happened.** After [the first fix](python-ran-other-code.md), these jobs were still `done` with another answer.

- A task wrote a module and then imported it, and got the text from its worker's start. That was new with the fix.
- A client sent a file as it was when a task was defined, and not as it had been imported.
- IPython's `%autoreload` patches a module without importing it again, so the old text was sent.
- A script without tasks that ran again in one process, as by `%run`, sent its old functions.
- A module that an editable installation's finder finds was in no digest until it was imported.
- A module in a folder that a task adds to `sys.path` is in no digest, and a worker kept its old code.
- A continuation took a function or a task in a result for its own worker's, which had other code.

And a task that reloaded a module changed the version of all that import it, so that right arguments were refused.

**The cause.** What a file was at one moment was taken for what had been loaded, or for what was meant.

**The fix.** A client keeps each of the user's files as it is imported. A worker that has digested a file and has yet to import it sees, by an audit hook, whether its
tasks write it. If the file has changed otherwise, and a child process or code that has the file's name may have done so, the import is refused. A rewritten module has a version
of its own. Modules from an added folder are imported anew once one has changed, which costs a `stat` of each before every task. Results carry versions as arguments do, and workers check them.

**The test.** `python/tests/test_right_code.py`, from `test_a_task_that_writes_a_module_does_not_import_the_text_from_before` on.

**What it cost.** A result with an instance of a class is pickled twice, and one with the user's own code can only be read where `allback` is installed. Where the hook is needed,
each call that Python audits is slower. A module that is generated by a child process, over a file that was there at the worker's start, cannot be imported.

## Three that were left

The review of that fix found them.

- **A module that was edited between its import and `import allback`** was sent with its newer text. Python keeps neither a module's code nor the time of its import, and cached bytecode may be another process's.
  So such a module is refused if its file has changed since the process began, unless it is still running and its code is what the file compiles to. That also refuses a sound one which the process wrote before it imported it,
  or a shell did before `exec python`. An edit in the process's first 10 ms may be missed, and so may one on a file server whose clock is off.
- **Compiled extensions were in no version.** Now the user's own are digested and shipped like any module, and a worker loads the bytes that it digested. Two builds of one source are two versions, unless the task has a `version`.
  A shared library that an extension links to [came later](rebuilt-library.md).
- **A module that another worker wrote under a computed name** kept its old text. The import is now refused if any of the tasks' code writes files. So an edit during a run fails such a job, if a worker has yet to import that module.

The tests are `test_a_module_that_is_edited_before_allback_is_imported_is_not_sent`, `test_a_compiled_extension_is_part_of_a_version` and `test_a_module_that_another_worker_may_have_written_under_any_name…`.

## Sound programs that those fixes refused

A tester of the fix found them.

- **A module that was written before its import**, in a notebook, by the script itself, or by a checkout or a build before `exec python`, was refused like one that was edited after it. Now its functions must have the file's code,
  and the file's statements that only bind names are run anew and compared. If others are left, the cached bytecode decides. An extension is accepted if the file that is mapped has not been replaced.
  The tests are `test_a_module_that_is_written_before_its_import_runs`, `test_an_early_edit_is_refused_though_another_process_has_cached_it` and `test_an_extension_that_is_built_before_its_import_runs`.
  That let some edits through, as a tester of the fix found: of a tuple, a default, or a function under `cache`, `staticmethod` or `property`, once another process had cached them, and a statement that was taken out.
  Those are now compared too, and bytecode that differs always counts. The test is `test_an_early_edit_is_found_in_constants_wrappers_and_bytecode`.
- **A changed comment** failed jobs as any edit does, in a module that a task had yet to import or that is in no version, such as one that each worker generates with the time in it. Now only its code counts.
  The test is `test_a_changed_comment_fails_no_job`.
- **A shipped extension lacked the library beside it,** where the worker used to load its own copy of both. Those that it finds through `$ORIGIN` now travel too, if they lie within the program.
  The test is `test_an_extension_travels_with_the_library_beside_it`.

## An early edit is no longer guessed at

An edit of a dictionary or of a call still got through once another process had cached it, and so did a statement that was taken out. Without bytecode, a sound module that called anything was refused. A tester of the fix found those.
Nothing that is left after an import tells them apart, so all the comparing has gone. Instead `_allback_early.pth` has Python note a hash of each of the user's files as it imports it, from its start. A module is refused if its file now has another.

The tests are those above, with the cases that had been left out.

**Cost.** Every Python process of the environment imports one small module as it starts, and reads each file outside Python's own folders once more. Where the `.pth` file has not run, as under `-S`, in an editable installation, or in
an interpreter that began before `pip install`, a module that was written after the process began and imported before `allback` is refused, with what to do about it.

A tester of the fix found that the hook harmed programs that have nothing to do with allback. An import raised while `open` was mocked, a module that came through a pipe was empty, every loader was kept for ever, and a reload of the hook
broke all later imports. It now reads only regular files, by nothing that a test would replace, and forgets a loader with its module. The test is `test_the_hook_harms_no_program_that_does_without_allback`.

## Who changed a file is no longer guessed at

**Found by** a tester of the fix. An installed package rewrote a module on one worker. Another took that for an edit, since none of the user's code seemed to write files, and ran the old text.

**Fix.** A worker that has yet to import a file sees the same after an edit and after another worker's write, and no reading of the user's code says what packages and child processes do. So that reading has gone, and the import fails whenever the file has other code.

**Tests.** `test_a_worker_runs_what_it_has_digested_and_neither_bytecode_nor_a_later_edit` and `test_a_compiled_extension_is_part_of_a_version`, which expected the old code.

**Cost.** An edit of a module that is imported only inside a function fails a running job, with a clear error, if a worker has yet to import it. That was already so if any of the tasks' code wrote a file or started a process.

## A shipped script imported the worker's file

**Found by** a tester of the Python client. A script began with `sys.path.insert(0, "/home/me/project")`. Its modules from there travelled, but the worker imported whatever its own machine had at that path.

**Fix.** A program that a Python client has gathered lists its modules, and those are looked for in the program first, whatever the path has.

**Test.** `test_a_shipped_script_that_puts_its_project_on_the_path_runs_what_has_travelled`.

**Cost.** Every such program has one more file, and so another digest.
