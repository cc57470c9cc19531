# An edited top ran on the workers

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A z3 definition at a module's top was edited between two jobs, without a reload. The second job found sat, and the client unsat.

**Cause.** The file travels as it is on disk, and only variables are put back.

**Fix.** A finder notes when each module is looked for. The top of one whose file is newer counts as the client's own code. An edit of a comment is refused too: to keep each module's text would cost a read at every import. A module that came before `allback` has that one's time, so an edit in between is missed.

**Test.** The cases "an edit" and "an edit that is reloaded" in `test_other_imports.py`.
