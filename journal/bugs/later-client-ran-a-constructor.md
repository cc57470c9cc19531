# A later client ran a result's constructor

**What happened.** To read a result raised the class's count of instances, or replaced an entry in a table of symbols.

**What found it.** A model that tested the fix for stored hashes.

**The cause.** A client with other hashes of texts took a new hash from a new instance.

**The fix.** It runs only [the statements that make the hash](../kept-hashes.md).

**The cost.** If there are none that are safe to run, the use of that hash is now an error, which names its cure.

**Regression tests.** `test_a_later_client_runs_no_constructor`.
