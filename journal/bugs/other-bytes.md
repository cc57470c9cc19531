# A client could overwrite any table, and one table could have two contents

**Found by** a review of f82361c.

**How it showed.** With a client's credentials and a table's id, a program replaced all three copies, and a job said `done` with the forged bytes. Without any malice, a put of a file
that changed between two tries left copies of both versions, and tasks read one or the other according to their worker.

**Cause.** A disk saved whatever it was sent, a copy was checked only against its own checksum, an audit put any copy on the record, and home took `Saved` from anybody.

**Fix.** Home's checksum decides everywhere.

- A bank passes on a client's `Place` and `Saved` only if it holds the table, which before the save only its putter does. A client's commit may record no copies, and nobody without a disk adds any to a saved table.
- `Place` carries the checksum. A disk asks home for it before it takes bytes from a client, or any that may differ from those it has. A sound copy of the same bytes is left as it is.
- A worker reads or passes on in a repair its own copy only once home has confirmed the checksum. Home's regular `Expect` carries it, so a copy with other bytes is set aside and deleted though nobody reads it.
- An audit puts no copy on the record of a table that is not saved yet.

**Tests.** The first three of `crates/store/tests/tables/keeping.rs`, `a_caller_without_a_disk_adds_no_copies_to_a_saved_table` in `crates/catalog/tests`, and `end_to_end/forged_records.rs`.

**Cost.** A client's put takes one more round trip, from each disk to home. A worker's first read of its own copy takes one too, unless it put the table or home
has expected it since: until then it cannot read that copy while home is down. ([An outage](vetting-needed-home.md) showed more.) `Expect` has 35 bytes more for each copy, and a worker keeps 60 more. The protocol changed, and the folder did not.
