# A script's variables were lost to joblib, and its top to a late thread

**What happened.** A child of joblib saw what the import makes, and not the script's variables. A thread that submitted after the main block had ended lost the script's top.

**What found it.** A model that tested the clients.

**The cause.** In a job the script can be imported, so cloudpickle sent its functions by name. And Python deletes `__file__` after a script's last line, so it was taken for a notebook.

**The fix.** A job registers its script with each cloudpickle by value. The script's file is remembered.

**Regression tests.** `test_a_task_agrees_with_its_script`.
