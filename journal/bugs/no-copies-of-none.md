# A put asked for more workers when its table was saved already

**How it showed.** Around a cut between banks, workers warned that a table "has 0 of its 0 copies, and waits: start more workers".

**Found by** the black-box check's `links-between-banks`.

**Cause.** The put had long waited for its table's home, which then said that another node had saved the table. That answer names no disks, and the put took it for a lack of them: it warned, and paused for 0.1 to 0.3 s.

**Fix.** It ends at once. The test is `a_put_of_what_another_node_has_saved_…` in `crates/store/tests/tables/main.rs`.

**Cost.** None.
