# A worker wrote where its client could not

**Found by** a model that tested the guards.

**How it showed.** A client made `objects` in its place a link, and a worker wrote tables into a folder that was closed to that client.

**Cause.** The worker looked for the client's claim, and then followed any link. It would also have told whether a file had given bytes.

**Fix.** Nobody writes or removes [through a link inside a place](../places.md#folders), and only the client reads through one. A worker also demands that the claim's writer owns `objects`.

**Test.** `nobody_writes_or_removes_through_a_link_and_only_a_client_reads_through_one`.

**Cost.** A place whose inner folders are links can be resumed, but not written to.
