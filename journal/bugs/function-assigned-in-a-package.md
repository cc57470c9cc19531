# A function that is assigned inside a package stays behind

**Found by** a model that tested the Python client. **It is open,** and no fix was tried.

**How it shows.** A main block replaces `Fraction.__str__`, and a task gets the usual one.

**Cause.** `_settings.py` sees the assignment, and drops it without an error since its value is not plain.

**Test.** `known/programs/function_assigned_in_a_package.sh`.
