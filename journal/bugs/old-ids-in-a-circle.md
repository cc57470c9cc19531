# Tables that were put long into an outage waited for the bank that was down

**How it showed.** With one bank stopped, 158 of 1,106 tables of jobs that began over 10 s later were freed only when it came back.

**Found by** the black-box check.

**Cause.** A table counts as new in a [circle](../circles.md) by its id, and workers take ids in advance. They use the newest first, so old ones could turn up at any time. Each kept the whole line of tables inside it.

**Fix.** A bank tells its workers when its circle holds, and they give back the ids that they have.

**Test.** `no_new_table_gets_an_id_from_before_the_circle`, in `sim/tests/circles.rs`.

**Cost.** A put at that moment waits for one commit. The news for workers has one more field.
