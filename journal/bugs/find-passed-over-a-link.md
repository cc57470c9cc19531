# `find` passed over a placeholder that was a link

**What happened.** `find ../data` found no files in a large folder outside the project, and the job was `done`.

**What found it.** A model that tested the placeholders.

**The cause.** `lstat` of a link leaves no trace.

**The fix.** A job's process follows each path in a command that it starts by `subprocess` or `os.system`, which counts as a use. A path that only a child knows is still missed: that takes mounts or tracing, which containers forbid.

**The cost.** A `stat` for each such word. A command that only prints such a path fails too.

**Regression tests.** `test_a_command_that_would_pass_over_a_link_fails_the_task`.
