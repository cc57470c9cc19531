# A program returned a path of the system

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A `Program` returned the path of its `lib/rules.txt`, and the client got `/lib/rules.txt`.

**Cause.** A client takes all that follows the copy's top for its own absolute path. That was true only of shipped tasks.

**Fix.** It is now true of both: [one way in](../one-way-in.md). A job that began before keeps its layout, and so this bug, until it is given a new program.

**Test.** `test_a_path_in_a_result_is_the_clients`.
