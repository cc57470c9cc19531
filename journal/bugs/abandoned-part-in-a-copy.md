# An edited copy with an abandoned part had no verdict

**Found by** a model that tested the guards against bad input.

**Cause.** A goal never hears that an abandoned part has closed. Only a job that is ending has one, but a load took it.

**Fix.** The load fails its job. That costs nothing.
A waiting scope that passes for dropped still hangs its job. Sound copies have dropped scopes too, and to refuse one of those by mistake would lose a search.

**Test.** `a_copy_in_which_live_work_passes_for_dropped_fails_its_job`.
