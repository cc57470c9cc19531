# One message from a client stopped a bank

**Found by** a review of f82361c.

**What happened.** A hello with a host name of 32 MiB became an entry that fitted in no frame. A commit that listed millions of disks met a quadratic loop, and again after each restart. Long names of pins or hosts made answers that could not be sent.

**Why.** Only the sending library enforced the limits.

**The fix.** The decoder enforces them: a name or a list over its bound is malformed, and takes no memory. The leader turns away a large hello with the reason, and reads a client's commit before it proposes it. A worker's is read when it is applied, and its errors are shortened there. A table's record keeps at most 1,024 disks, and events are paged by bytes.

**Test.** The first three tests in `hostile_callers.rs`.

**Cost.** The log has a new command. The leader decodes a client's commit twice. `best` with a name that no bound can have is an error. A client can still fill a bank's memory with very many tables that contain others.
