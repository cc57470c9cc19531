# A worker's second script could not pass its own objects

**Found by** a tester of the clients. With `--python first.py --python second.py`, the second's job failed with "other code" if an argument was of its own class. Its client calls it `__main__`, and the worker knew only the first by that name.

If arguments that refer to `__main__` cannot be read or have another version, the worker now tries each of its modules with tasks in that place, and takes the one whose version is the client's.

**Test.** `test_each_of_a_workers_scripts_passes_its_own_objects`.

**Cost.** Such arguments are unpickled more than once.
