# A script with a dot in its name could not pass its own objects

**Found by** a tester of the clients.

Workers knew a script by its file's stem. Pickle took `prover.v2` for part of a package, and the `__main__.py` of `python app/` passed its guard in the worker. They are now `prover-v2` and `folder-main`, which no statement can import.

**Test.** `test_a_script_whose_name_is_no_modules`.

A tester of the fix found that a child which `multiprocessing` starts anew could not import those names. It is now told the script's path: `test_a_tasks_child_imports_a_script_whose_name_is_no_modules`.

A zipapp, whose job used to fail, now runs too: its tasks travel with the job.
