# A package on `PYTHONPATH` was taken for the user's own

**Found by** a tester of the clients. After `pip install --target` or `module load`, a package's `.py` files were shipped without its others, and hid the worker's sound copy. All of it was digested at each call, which took 10 s with sympy.

Only Python's own folders had counted as installed. Now a file also does if the `RECORD` of a `.dist-info` in a folder above it lists it. An editable package's does not. A package without a `RECORD`, such as an egg, still counts as the user's.

A tester of that fix found two faults after `pip install --target . six`. A job failed on workers without `six`, to which it used to travel. And after an edit of `six.py`, a job ran the old text.
So a package now stays the user's if it has only modules, since it then travels whole, or if one of its modules no longer has the hash in its `RECORD`. `cloudpickle`, which `allback` needs, never does. Any other with only modules is treated as it was before either fix, so a notebook's job is refused if a cache in it cannot travel.

**Tests.** The last four in `python/tests/test_installed_tasks.py`.

**Cost.** The folders above the user's modules are listed once. So are the modules of each such package that is imported, and those that are no older than its `RECORD` are hashed. One with data or extensions is like any installed package: it must be on the workers, and to install it anew changes no version of a task that imports it. Nor does a first edit of it, for a client that has already imported it.
