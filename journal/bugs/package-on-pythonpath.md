# A package on `PYTHONPATH` was taken for the user's own

**Found by** a tester of the clients. After `pip install --target` or `module load`, a package's `.py` files were shipped without its others, and hid the worker's sound copy. All of it was digested at each call, which took 10 s with sympy.

Only Python's own folders had counted as installed. Now a file also does if the `RECORD` of a `.dist-info` in a folder above it lists it. An editable package's does not. A package without a `RECORD`, such as an egg, still counts as the user's.

**Test.** `test_a_package_that_is_installed_on_the_path_does_not_travel`.

**Cost.** The folders above the user's modules are listed once. Like any installed package, such a one must be on the workers, and an edit of it changes no version of a task that imports it.
