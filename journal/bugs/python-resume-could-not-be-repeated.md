# Python's `resume` with a program could not be repeated

**Found by** a model that read [the fix for the command](resume-gave-the-old-programs-done.md).

**How it showed.** A script that called `resume(place, program=...)` was refused in its second run, if the job was `done` by then.

**Cause.** Python passed no digest, so the home compared the bytes of the program's table, which differ at each put.

**Fix.** It passes the digest by which a repeated `submit` is known, and for a script also that of the files beside it: a mended one must not pass for a repeat. Our first try counted the placeholders above a `Program`'s folder too, and so refused a repeat whenever a name there had changed.

**Cost.** One more clean import, if the main block has changed a variable.

**Test.** `test_a_resume_with_a_program_can_be_repeated_once_its_job_is_done`.
