# A cloudpickled object was of another class in the next task

**What happened.** A task cloudpickled an object of its script's class. In other processes it was equal to nothing, so a proof was missed.

**What found it.** A model that tested the fixes to shipping.

**The cause.** The script was registered by value, so each receiver built a second class.

**The fix.** The pickle names the class and has a copy. Only a process that lacks the script builds the copy. A shared tracking id would not do: cloudpickle then overwrites the class's methods with copies that have old variables. As in a plain script, a function that names a lock cannot be cloudpickled.

**Regression tests.** `test_a_task_agrees_with_its_script`.
