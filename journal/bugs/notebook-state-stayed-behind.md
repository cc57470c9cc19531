# A module's state was taken for a cache, and stayed behind

**Found by** testers of the [fixes that have a notebook's changes travel](notebook-values.md#what-a-notebook-had-changed-in-a-module-stayed-behind).

**How it showed.** A job was `done` with another answer than the notebook's, in two ways.

- A dictionary that one function fills under its parameters was filled anew by the worker, though it had come of a variable that was set since, or of the clock.
- After `rules.use(path)`, which opens a database, a task found none. There was only a warning. The same went for any setter if the job could not be shipped.

**Cause.** Two guesses from a module's text: that a variable is a memo, and that one which the module's own code writes is a cache. No reading can show either.

**Fix.** Both are gone, with `_memos.py`. What has changed travels, or the call is refused. So is one whose objects would travel without a pool that has them.
The error gives the line by which the user says that a thing is the worker's to make: `rules.__stays_behind__ = ["_base"]`.

So that pools of terms are not refused, weak dictionaries now travel, and so do objects whose `__new__` needs arguments, which are copied as a notebook's own are.

**Tests.** `test_what_only_looks_like_a_memo_travels`, `test_a_change_that_cannot_travel_is_refused_whoever_has_made_it`, `test_a_copy_does_not_travel_without_the_pool_that_has_its_original`, and the pools among the cases of `test_what_a_notebook_has_changed_in_a_module_travels`.
The tests of memos and of connections that stay behind now name those.

**Cost.** Until it is named, a plain memo is like any other cache: it has a file's task shipped, it takes time to pickle, and a `submit` cannot be repeated once it has grown. A lazily noted process id is the notebook's.
A notebook that has opened a module's connection is refused, and so is one that has filled a cache if no worker allows programs. Those had worked. See `known/programs/notebook_fills_a_cache.sh`.

## The fix refused what a worker's imports do too

**Found by** its author, in a test. After `import rules` and then `import work`, which fills a registry of `rules`, a job that could not be shipped was refused.
Now the modules that an import names are digested before it too. What it alone has changed is no reason to refuse a job that has that import: `test_a_job_need_not_be_shipped_for_what_its_own_imports_do`.
That costs two more digests of those modules at each such import. It does not hold for an import that had acted before `import allback`.

## It also refused a connection that an import opens, a log's handler, and a pool of threads

**Found by** a tester of the fix. If `rules.py` called `base.use()` as it was imported, no notebook's task could use `rules`, though a worker's import opens that connection too.
Now what cannot be pickled is passed over if it is as the job's own imports have left it: `test_a_connection_that_the_jobs_own_imports_open_need_not_travel`.
It is still refused if the job lacks the outermost module of that import, or if a later import than `base`'s did it before `import allback`.

A handler of logs that a module keeps stays behind like all logging, and the use of an executor is no change. Both are cases of `test_what_a_notebook_has_changed_in_a_module_travels`.
