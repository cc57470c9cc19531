# A call took effect twice if its name had moved meanwhile

**Found by** a model that tested the operator's tools.

**How it showed.** An `unpin` lost its reply, and another client pinned a new table. Then the name's home changed, since a bank had been added or was retired, and the repeat deleted the new pin.
Likewise a repeated `submit` started a job that had been cancelled and deleted.

**Cause.** [The earlier fix](unpin-applied-twice.md) held only at one bank. The client took a fresh position from the new home, and the list of deleted jobs stayed at the old one.

**Fix.** An `unpin` asks for a position once, and names the bank that gave it. A pin that a retiring bank hands over keeps its old bank and position, and any other pin at another bank is later.
To name the pin itself would have needed a new question, and would spare a pin whose call began earlier but is still on its way.

A deleted job is now remembered with its shelf. It goes ahead of that, or of the word that its name is free, or with a retiring bank's jobs.

**Cost.** Changes to the protocol, two new fields in the state, and about 5 bytes more for each deleted job.

**Tests.** `crates/bank/src/bank/homes/stories.rs`.
