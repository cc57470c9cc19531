# A Python job ran old code, or another function of the same name

**Found by** a review of f82361c.

**What happened.** Jobs were `done` with the answer of code that they had not been given.

**The cause.** There were three kinds.

- *The version was not of the code that ran.* Files were digested some time after they had been imported, or were imported from stale bytecode. A
  module that the client had never imported was remembered as first seen, and so was a script that ran twice in one process.
- *Not all code was in it.* The packages around a sub-package were neither digested nor shipped, so the worker's own took their place. Nor were modules
  that come by `import_module`, or that a notebook's function imports. A pickle has functions, classes and tasks only by name, and nothing checked
  those, or the tasks of an installed package.
- *A name meant two things.* A worker takes its first module for `__main__`. A notebook's decorated function has the name of the one that it wraps. A
  second task of one name in one module replaced the first.

**The fix.** A worker reads each file once, and both digests and compiles that text (`_sources.pin`). A client reads them as a task is defined.
The missing modules are digested and shipped. Where a name is computed, all that lie beside the importer are. Arguments carry the versions of what they
name, and the worker checks them before the task runs. A client ships the job unless the versions of the workers' tasks show that they have all that. A notebook's
names are bound as they are in the notebook. A second task of one name is refused.

**The test.** `python/tests/test_right_code.py`.

**What it cost.** Workers compile the user's own files at each start, without cached bytecode. Arguments that have an instance of a class or a function are pickled twice, which
takes some microseconds, and grow by some 40 bytes for each module. Some jobs are shipped that were not. If old and new workers share a task's version and differ
in an argument's, the job may fail.
