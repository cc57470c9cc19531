# joblib failed on a `Program`'s solver, or got a second copy of its classes

**Who found it.** Two models that tested the fix which gave joblib's children the effects of a set-up.

**What happened.** A function that used a solver from the file's top raised `PicklingError`. A member of an enum was not the one that another module had imported, so a job was done with "no proof". Both had worked in bb87b84a.

**Why.** That fix sent the program's file by value, as cloudpickle sends a script. But a program is a module, which others can import.

**The fix.** Its code goes by name again. If it has a set-up, the pickle has the child run that first, which also covers variables in other modules. A variable that a *task* has changed no longer reaches the child, as with any module.
We first tried going by name only where going by value fails. That left the second copy. We also tried running the set-up in each child of `multiprocessing` and loky, but that misses any other process, and changes programs that use no cloudpickle.

**Test.** `test_a_child_that_gets_code_by_cloudpickle_has_the_programs_own_and_its_set_up` in `python/tests/test_programs.py`.
