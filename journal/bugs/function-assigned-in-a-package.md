# A function that is assigned inside a package stays behind

**Found by** a model that tested the Python client.

**How it shows.** A main block replaces `Fraction.__str__`, and a task gets the usual one.

**Cause.** `_settings.py` sees the assignment, and drops it without an error since its value is not plain.

**The fix.** `submit` [refuses](../known-packages.md).

**Test.** `test_a_package_that_may_have_been_changed_is_refused`.
