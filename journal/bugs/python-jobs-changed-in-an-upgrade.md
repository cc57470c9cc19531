# Python jobs and results did not outlast an upgrade

**What happened.** A job of 6d647472 was `done` with 0 of 2,500 files. Results of fac8da89 could not be read, and its unshipped jobs waited for ever.

**What found it.** A model that tested the operator's tools.

**The cause.** A program had no number for its format. A function that old pickles name had been deleted. And a task's version was worked out in a new way.

**The fix.** Programs have a numbered format, and `saved.rs` converts the earlier ones. `_earlier.py` has what their tasks need. Workers also offer each task under its earlier version. A job no longer needs the client's version of this package, only a format that can be read.

**Cost.** The link between the command and the package has a new number, so both must be upgraded together.

**Regression tests.** `test_golden.py`.
