# `write-off` reported success for a mistyped id

**Found by** a model that tested the operator's tools. The job then waited on.

**Cause.** The first bank takes the order, and only a table's home knows those ids.

**Fix.** The command first asks every bank. It writes off what any of them knows, and exits with 1 if that was not all. A bank that does not answer may know any id, so nothing is refused then.

**Test.** `a_write_off_fails_for_an_id_that_no_bank_knows_and_takes_the_others`.

**Cost.** A new query, for which a leader may read its whole catalog. A real disk whose tables are all repaired or freed is forgotten, and so is taken for a mistake.
