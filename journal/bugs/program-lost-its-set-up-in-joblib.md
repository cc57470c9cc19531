# A program lost its set-up in joblib

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A function that a task gave to joblib saw the file's defaults, and not what the set-up had assigned.

**Cause.** Only the loader for shipped tasks had cloudpickle send the script's functions by value. A `Program`'s went by name, and the child imported the file anew.

**Fix.** Both loaders end in `_prepare_for_children`. A client that has imported the file keeps its own class when it reads such a pickle.

**Test.** `test_a_child_gets_a_function_with_its_variables`.
