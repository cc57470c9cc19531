# A script whose top read a pickle of its own class was refused

**What happened.** `submit` failed with "Can't get attribute 'T' on `__main__`".

**What found it.** A model that tested the Python client.

**The cause.** The script became `__main__` only after its import.

**The fix.** It is `__main__` from its first line on.

**Regression tests.** `test_a_task_agrees_with_its_script`.
