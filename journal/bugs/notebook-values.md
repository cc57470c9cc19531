# A notebook's task got other values than the notebook had

**Found by** a tester of the Python client.

**How it showed.** Every lookup missed in a set of frozen dataclasses that one of their methods used, and the job was `done`. A registry that `__init_subclass__` fills had each class twice, an enum lost its aliases,
`globals().get("K")` found nothing, and `__subclasses__()` was empty. A helper under `functools.cache`, a named tuple and an enum with `__init__` failed their jobs.

**Cause.** cloudpickle makes an empty class, unpickles its attributes with all that its methods use, and only then sets them. Instances among those were hashed by their addresses.

**Fix.** A class is filled in steps: its methods without what they use, what it takes to make and hash an instance, its other attributes, and then the rest. What runs for each new class is set after all else.
Enums and caches are made whole. A function that calls `globals()` takes along the variables that its texts name. A subclass that would stay behind is an error at the call, if the code looks for subclasses.

**Tests.** `python/tests/test_notebook_values.py`.

**Cost.** It rests on the parts into which cloudpickle 3 reduces a class. A cache arrives empty.

## A notebook that had run a file was taken for that

`%run -i` and `python -i -m` leave a `__file__` behind. Later cells' tasks and values then had the file's version and text, as the same tester found. Now `__main__` is a file only while that is running, or if there is no prompt.
The test is `test_a_prompt_that_has_run_a_file_is_still_a_prompt`.
