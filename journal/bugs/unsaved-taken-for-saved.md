# A job was done, and a table in its results had no bytes anywhere

**Found by** reading, and shown in the simulator with one slow commit as its only fault.

A worker had no record of which tables are saved. When a datagram brought an unsaved table whose handle had other clones and no unsaved table, it concluded that the table was in use as a saved one, and dropped
the bytes. But a renewal clones the handles of a claim to ask for shares, also of a table whose bytes had been dropped as unused. The result that came with the bytes was then committed, and nobody saved them.

**Fix:** each handle records its standing: saved, unsaved, or unknown. It becomes saved only by this worker's own save, its saver's or home's answer, a delivery or reply of the bank, the list of a saved table, or
a datagram that names it without carrying it. Dropping an unsaved table makes it unknown. A datagram's table is taken whenever it is unknown, and no commit or loan can name one that is.

**Test:** `every_table_in_a_result_of_a_done_job_has_its_copies` in `sim/tests/stubs.rs` finds 3 copies of 6 without the fix.

**Cost:** none.
