# A `Program` found no problems in the folder that it was given

**Who found it.** A model that tested the clients, with workers that could not see the client's folder.

**What happened.** The first task or the set-up got `HERE / "problems"`, or a path from an earlier result. The job was done with 0 of 2.

**Why.** Only a plainly shipped job checked the paths in its arguments.

**The fix.** In a `Program`, a path to what has travelled leads into the copy wherever the worker lacks the original. Arguments that have each name of the program's folder take the slow unpickler for that.

**Test.** `test_a_path_that_its_worker_lacks_leads_into_the_copy` in `python/tests/test_programs.py`.
