# A client in a child of `multiprocessing` was refused

**What happened.** Under `spawn` or `forkserver`, `run` failed with "No module named '__mp_main__'".

**What found it.** A model that tested the clients.

**The cause.** That is the script's name there, and it was taken for an installed module.

**The fix.** It travels as a notebook does.

**Regression tests.** `test_a_child_of_multiprocessing_can_be_a_client`.
