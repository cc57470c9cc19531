# A notebook's task got other values than the notebook had

**Found by** a tester of the Python client.

**How it showed.** Every lookup missed in a set of frozen dataclasses that one of their methods used, and the job was `done`. A registry that `__init_subclass__` fills had each class twice, an enum lost its aliases,
`globals().get("K")` found nothing, and `__subclasses__()` was empty. A helper under `functools.cache`, a named tuple and an enum with `__init__` failed their jobs.

**Cause.** cloudpickle makes an empty class, unpickles its attributes with all that its methods use, and only then sets them. Instances among those were hashed by their addresses.

**Fix.** A class is filled in steps: its methods without what they use, what it takes to make and hash an instance, its other attributes, and then the rest. What runs for each new class is set after all else.
Enums and caches are made whole. A function that calls `globals()` takes along the variables that its texts name. A subclass that would stay behind is an error at the call, if the code looks for subclasses.

**Tests.** `python/tests/test_notebook_values.py`.

**Cost.** It rests on the parts into which cloudpickle 3 reduces a class. A cache arrives empty, but for [the objects that travel](#what-a-notebook-had-changed-in-a-module-stayed-behind).

## The fix ran methods that were not yet whole

A tester of the fix found seven kinds of class that had travelled well and now failed, such as one whose `__hash__` calls another method, and a `dict` whose `__setitem__` was applied to its items again.
Now each variable of a function and each attribute of a class is a step of its own. Those without an instance are taken first, for all the code that is reached. A plain instance is copied without running its class's methods.

That tester also found these wrong answers:

- Classes that were numbered from 0 became one, in a client that unpickled two jobs' results with cloudpickle. They now have no name.
- `__subclasses__()` had another order, and a class twice.
- A computed `globals().get(...)` gave its default. It now fails the task, also if the notebook has no such variable: a list of those would keep a `submit` from being repeated.

**What is left.** A copy such as `{**globals()}` fails the task even if all that it needs has travelled.

## The fixes refused sound notebooks

Testers of the fixes found these. Each is a case in `test_notebook_values.py`.

- Any use of `__subclasses__` was refused if some class had a subclass that stayed behind. Subclasses now travel, and so must be fit to.
- A function with `globals()` and the text `"client"` took the client along, which cannot be pickled. Such a variable now stays behind, and only a task that looks for it fails. To tell, it is pickled once more.
- An attribute of a function under `functools.cache` was lost.
- Closures that shared a variable had one each, as cloudpickle has always made them.

## A notebook that had run a file was taken for that

`%run -i` and `python -i -m` leave a `__file__` behind. Later cells' tasks and values then had the file's version and text, as the same tester found. Now `__main__` is a file only while that is running, or if there is no prompt.
The test is `test_a_prompt_that_has_run_a_file_is_still_a_prompt`.
A tester of the fix found that a prompt which a running script opens still replaced the script's task in vain. That is now an error: `test_a_prompt_within_a_script_cannot_replace_its_task`.

## What a notebook had changed in a module stayed behind

**Found by** testers of the Python client, and of the fixes above.

**How it showed.** After `rules.N = 1000` in a notebook, a task read 2, and its job was `done`. Since the fixes above, the same went for what a notebook's `__init_subclass__` or `__new__` had registered in a module.
A check refused some of those, and sound notebooks with them.

**Cause.** A module travelled as its file alone.

**Fix.** One rule takes that check's place: what differs from the end of a module's import travels. At a prompt, `_changes.py` notes a digest of each variable then, and of each attribute of the module's classes, functions and plain objects.
At `submit` those that differ go into the notebook's pickle, and the worker sets them. Little tells a setter from a cache, so caches travel too. What has not changed is the worker's own, such as a path or a process's id.

**A notebook also got copies of a module's objects,** as a tester of the Python client found: after `from logic import TRUE`, `simplify(f) == TRUE` was false in a task, and so was `var("p") in AXIOMS` if `functools.cache` had interned the terms.
A module's plain object now stands for the worker's own. If any other object travels that could be told from its copy, so does each attribute of a module that has it, and each entry of an unbounded cache that gives it.
`random.randint` and its like go by name.

**Tests.** `test_what_a_notebook_has_changed_in_a_module_travels`, and the three after it. The two tests of registries, which expected a refusal, now expect the notebook's answer.

**Cost.** At a prompt, each import of a module of the user's pickles that module's values once or twice, and each `submit` again: caches of 200,000 objects added over 20 s to one on a busy machine. A task in a file is shipped once a notebook has filled such a cache of its modules.
A `submit` that is repeated after such a change is refused as another job, as it is after a change to the notebook's own variables. The end of an import is seen by way of a private function of `importlib`.

**What is left.**

- Of a module that was imported before `allback`, Python keeps nothing that says how it began. That is [now noted](changed-before-the-import.md).
- A value that could not travel stayed behind with a warning if some module's code wrote to it. That is [now an error](notebook-state-stayed-behind.md).
- A random generator's state stayed behind. It [travels now](notebook-seeds.md), if it has been seeded.
- Of a module that is imported after another was changed, only plain data travels. Objects that it has made of the change are made anew without that.

## The fix harmed plain notebooks

**Found by** a tester of the fix. All but the last two had worked before it.

- An import crashed Python 3.11 if the module had a long chain and the recursion limit was high, and raised if it had a metaclass with `__eq__`. The limit is now lowered while values are pickled, and an error there is a warning.
- A task got wrong answers from copies: of an array that had views, of the decimal context, and of `os.environ` or `sys.path` if a module had imported those by name. The worker's own array is now overwritten. The others are their packages', and stay.
- A job was refused once a module's logging handler had been used, and failed if a flag travelled without the library that it stood for. Handlers stay, and so does a flag that one function sets together with what cannot travel.
- A memo had a file's task shipped and a repeated `submit` refused, and a lazily noted process id travelled. `_memos.py` now knows a memo by its text. It stays if its values cannot be changed, the notebook does not name it,
  and the modules' code has changed nothing else, such as a counter of names. What cannot travel ships no job.
- An `allback.Task` that only stands for one of the workers' was shipped for a change, and failed. It never is.
- Each import pickled all earlier modules again, and now only those that it imports. A `submit` beside an unchanged table of a million lists went from 18 s to 7, against 2.4 without the fix.
- A module that was imported after a setter did not see that. Its plain data now travels if its import has called any of the user's code.
- An object that the notebook had put into one module, and that a later import took from there, overwrote the worker's original. It now travels as a copy.

**Tests.** More cases of `test_what_a_notebook_has_changed_in_a_module_travels`, and `test_no_value_harms_the_import_of_its_module` with the three after it.

**Cost.** A memo that is stale, or that came of a file or the clock, is worked out anew by the worker, as under `functools.cache`. Python's own prompt keeps no text, so there a module's memos travel.
Caches of lists or objects still travel, since the notebook may have changed those: `known/programs/notebook_fills_a_cache.sh`.

## State was taken for a memo

**Found by** a tester of the fix. Each of these had travelled before `_memos.py`, and then stayed behind, so that a task gave another answer than the notebook. They travel again.

- A dictionary of what has been seen, whose values are never read.
- One whose key is just a part of a parameter, such as `term[0]` or `name.lower()`, so that the first call decides.
- One of the user's objects that have a `__hash__`, or of tuples with objects in them, whose attributes the notebook had set.
- One of what is drawn by another function of the module, by a decorated function, or by a name from `random` or `secrets`.
- A setter's `bool` parameter, which was taken for the flag of a value that cannot travel. A flag is now set to a literal.

**Tests.** More cases of `test_what_only_looks_like_a_memo_travels`.

**Cost.** A true memo of those shapes, such as one under `frozenset(clause)`, travels like any other cache.

No reading shows that a function is pure, so `_memos.py` has since been [taken out](notebook-state-stayed-behind.md).

## One task of a notebook ran another's code

**Found by** a tester of the Python client. Of two tasks that were made of lambdas, bound methods or wrappers, the second was taken for a new definition of the first, and its answer for that one's.

**Fix.** A task stands for a newer one only if a new `def` has put that under its function's name. To use any other that has been replaced is an error. It is not refused as it is made, since a cell may be run again.

**Test.** `test_a_notebooks_task_is_not_taken_for_another_of_its_name`.

**Cost.** A copy from `options` of a task that was made without `def` cannot be used once its cell has run again.

## More values that did not travel

**Found by** a tester of the Python client. What only the body of a class inside a function named stayed behind, which gave a `NameError`, or a builtin of that name. A `cached_property`, and a cache around an imported function, could not be pickled.
All three now travel, as cases of `test_notebook_values.py` show.

**Terms that remember their hash** were not found in their sets, since a text's hash differs in each process, and Python cannot be started with the notebook's secret. An attribute that is exactly the `hash` of another, or of a tuple of the others,
is now made anew in the worker. So it is for a module's class. Any other formula is refused at the call, if a method both calls `hash` and sets an attribute, and the object has more than numbers: `test_no_term_arrives_with_a_stale_hash`.
A Zobrist key passes. The cost is that a notebook is refused even if its tasks never compare such a term with a new one.
Arguments and results are [another matter](#hashes-in-arguments-and-results).

**A function under `functools.singledispatch`** could not be pickled, as that tester found, and what a notebook had registered with a module's stayed behind, as the fix's author did. It travels since [weak dictionaries do](notebook-state-stayed-behind.md), and a module's registry counts as one of its attributes: the cases "dispatch by type" and "a dispatcher".

**A class lost its `__slots__` and its qualified name,** as that tester found too, so the notebook could not read its instances among the results. It is now made with both: `test_a_notebook_can_read_results_of_its_own_classes`.

A tester of the fix for kept hashes found that it refused the commonest term, with `hash((op, *args))`, which had worked in a task that put none into a set. That form and `(op, tuple(args))` are now made anew too: `test_no_term_arrives_with_a_stale_hash`.

## Hashes in arguments and results

They are pickled as Python does it, so a term keeps the hash of the process that has made it.

**Between workers** that is now right: Python workers and shipped programs are started with `PYTHONHASHSEED=0`, unless it is set. The test is `test_all_workers_hash_texts_alike`.
The cost is that a set of texts has the same order in every worker and in the Pythons that tasks start, and that texts can be crafted to collide there.

**From a client** it is still wrong: `known/programs/argument_remembers_its_hash.sh`. A Python that is running cannot change its seed.
We had the pickler of arguments mend or refuse such objects as a notebook's does. That fixed `hash(name)` and refused `hash(name) ^ 1`, but it broke three jobs that had been right, and was not kept:

- A goal among the arguments was no longer found in the axioms that the client had pickled into a table. Both had been stale alike, and now only one was. That is a new wrong answer.
- Nor was it found in a dictionary whose keys were the terms' hashes.
- A task that only looked for one of its arguments in another was refused.
