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
A module that was imported before `allback` counts as it was when `allback` was.
