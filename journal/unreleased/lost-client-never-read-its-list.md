# A lost client never read its file of addresses again

This page describes [9d16dd4c](README.md), which was never released.

**Found by** the outside check at ae0ecb0c, in `nomads-faults`. A `suspend` was paused just after its start, while every replica of its bank was replaced. It then said for 30 s that it could not reach the leader, and failed. Another client's command never ended, probably for the same reason.

**Cause.** A node without a lease asks for its bank on a second line, which alone reads `--join @FILE` again. [To spare a crowded bank](swamped-first-bank.md), 92e68a3d had that line leave out all that the node dials itself. A client that has not been welcomed yet has the file among those, though it cannot dial one.

**The fix.** A file always stays on the second line.

**Test.** `a_client_that_sleeps_as_it_joins_finds_a_bank_whose_addresses_are_all_gone`, which hangs without the fix. Our first three tests passed without it too: news of one move still reaches a stopped process's sockets, only a put makes an identity, and a client that had been welcomed found its way.
