# A `submit` with other slots got the old job

**Found by** a model that tested the clients.

**How it showed.** A job waited for more slots than any worker had. A `submit` with fewer under that name succeeded, and changed nothing.

**Cause.** A job did not keep its first task's slots, so they were not compared.

**Fix.** It does, and such a `submit` is refused like any other that differs. A suspended copy lacks them, so a resumed job still matches any.

**Cost.** None.

**Test.** `a_submission_with_other_slots_is_a_different_one`.
