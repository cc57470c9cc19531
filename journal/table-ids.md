# A table's id

**The problem.** Users make tags, statements and keys of caches of `TableRef::id`. That was the table's account, which counted from 0 in every cluster, and a resume opens new accounts.
So a resumed job skipped the tasks of new tables that got old ids, and ran those of old tables twice under their new ids. The outside check found a job that was `done` with leaves missing.
An id must be unique across clusters, and must outlast a resume. Neither is enough alone.

## Unique

| option | |
|---|---|
| A wider type, with the cluster's id or 64 random bits | It never collides. But programs match ids with events, file names and `explain`, and keep them in tasks, whose stored payloads must open. |
| 64 random bits for each table | A job with a billion tables would have a collision 3 times in 100. |
| A hash of the bytes | Two puts of the same bytes would be one tag. |
| A resume moves each bank's count past the old cluster's | The new cluster's other jobs may have used those ids already, and share a worker's cache. |
| **Each bank counts its tables from a random start** | Chosen. |

The start is one of 10¹⁴, and comes from the bank's lineage. So a restore from a backup leaps too: otherwise a job that is resumed in an older backup of its own cluster would meet its own ids again.
Within a cluster no id repeats. Two clusters that have opened *n* accounts between them share any with a chance of *n* in 10¹⁴: one in a million for 100 million. Each restore uses up part of the room, a quarter on average.
Our first try forgot the ids that workers reserve ahead, which most tables get. The end-to-end test counted 45 tables in place of 43.
Jobs and scopes keep short ids, since each task's label has those. A table's takes 9 or 10 bytes in a message, and took 3 to 6.

## The same after a resume

The account cannot stay: its home may not exist, ids are never reused, and one copy may be resumed twice in a cluster. So the first account, the **origin**, must travel with each reference.

| option | |
|---|---|
| Write it where the reference stands in the payload | Stored payloads lack it, so their jobs would keep the bug. It changes the shape of every task type with a table, and a repeated `submit` would differ by its ids. |
| Keep it at the table's home, and ask | `id` could block or fail, and a write-off would lose it. |
| Give workers a map for each resumed job | Pins and results take tables out of their job. |
| **Append the origins to a payload only if it has a resumed table** | Chosen. |

`resume` can append to a payload without knowing its type, so copies of format 1 gain this too. Other jobs' payloads do not change by a byte, and a task without tables pays one branch.
Pins and the lists inside tables have no payload, so their extent has the origin. None of the other options was built.

**A seal tells that the origins are there:** 64 bits of a hash of the first table's account. A bit in the account would leave no doubt, but it needs two more requests, and halves the room above, whose risk is far greater.

Origins must not push a job over a limit. Each reference already counted for 10 bytes of a payload, which covers them if a payload with any counts for at least 8 each and 8 more. A scope's results are counted without them.

## What is left

- Tables that earlier releases have put have short ids. Those never collide with new ones, but two clusters' may, and a resume can bring those together. For such a table an id cannot be both unique and unchanged.
  We first kept them all, which would have had a prover serve one job from what it had cached for another: those releases allowed caches by id, and forbade tags.
  So a job keeps its short ids only if its program is shipped, since it then has processes of its own. In any other, the first resume gives unique ones. The runtime's own caches go by the account.
- A resumed job has a new id itself. Its tags are its own, so none needs that.
