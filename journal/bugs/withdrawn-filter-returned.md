# A withdrawn filter returned

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A top made warnings errors, and the main block took that back. The task still got the error.

**Cause.** A setting with Python's default was not sent.

**Fix.** It is. The filters and the sockets' timeout are reset. For the others, such as the locale, a job fails if its import leaves another value.

**Test.** The case "a filter that is withdrawn" in `test_other_imports.py`.
