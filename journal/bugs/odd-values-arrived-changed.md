# Some values arrived changed in a Python job

**What happened.** A view of big-endian dates had its bytes swapped, a `threading.local` lost its arguments, and a `singledispatch` function its attributes. `put` saved the addresses in an array of objects. A set of deep terms could not be loaded.

**What found it.** Models that tested the clients.

**The cause.** Each lacked a part, or trusted a pickle that changes it. The recursion limit was set after the variables.

**The fix.** Those parts are sent, `put` refuses such an array, and the limit comes first.

**Regression tests.** `test_odd_values.py` and `test_a_task_agrees_with_its_script`.
