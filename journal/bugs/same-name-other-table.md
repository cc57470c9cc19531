# A job was taken for a repeat of one that had other tables

**Found by** a review of f82361c.

**How it showed.** `submit` under a name that was taken, with another table of the same length, gave the old job and so its answer.

**Cause.** The first bank compared the first tasks' payloads, in which a reference is only an index, a length and a depth.

**Fix.** Ids cannot be compared instead: a client that starts again puts the same bytes anew, and by then the old tables may have been freed. So each table's home now
also keeps its *likeness*, a hash of its bytes without its id. Before it submits, a client asks the homes for that of each table in the task, and of all that those
contain, and hashes them in order (`store/src/likeness.rs`). The job keeps that hash and the tables' ids, and a repeat must have the one or the other. If a table's
home has been written off there is no hash, and only the ids count. An object is known by its location, and not by its clean-up task.

**Tests.** `a_name_is_taken_by_what_the_first_tasks_tables_hold_and_not_by_their_ids`, in `end_to_end/contents.rs`, and one in `bank/jobs.rs`.

**Cost.** A submission with tables puts one question for each, inner ones included, 64 at a time, and waits while the home of one is down. A client's own tables have the first
bank as their home, unless they contain deep ones. A table's record takes 16 bytes more, and the hashes of its chunks are hashed twice. The protocol and snapshots have changed.
