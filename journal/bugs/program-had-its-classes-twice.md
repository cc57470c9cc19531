# A program had its classes twice

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A client passed objects of `logic.prover` to `Program("logic/prover.py")`, and got "no proof".

**Cause.** The job imports that file as `prover`. The pickle named `logic.prover`, which the path of a `LocalCluster` leads to as well, so the file ran again and `isinstance` was false.

**Fix.** A `Program`'s task fails if any file runs under a second name, and gives the first. We did not import the file by its package's name instead: that would run an `__init__.py` that never ran before, and give a client that says `import prover` the same bug.

**Test.** `test_a_file_that_would_run_under_a_second_name_is_refused`.
