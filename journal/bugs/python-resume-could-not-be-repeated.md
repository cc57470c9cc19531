# Python's `resume` with a program could not be repeated

**Found by** a model that read [the fix for the command](resume-gave-the-old-programs-done.md).

**How it showed.** A script that called `resume(place, program=...)` was refused in its second run, if the job was `done` by then.

**Cause.** Python passed no digest, so the home compared the bytes of the program's table, which differ at each put.

**Fix.** It passes the digest by which a repeated `submit` is known, but with all files that travel. That of `submit` leaves out the script's surroundings, and a mended file among those must not pass for a repeat.

**Cost.** One more clean import, if the main block has changed a variable.

**Test.** `test_a_resume_with_a_program_can_be_repeated_once_its_job_is_done`.
