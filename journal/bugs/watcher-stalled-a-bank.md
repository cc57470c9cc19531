# A watcher stalled a bank, or filled its memory

**Found by** a review of f82361c.

**What happened.** 50,000 `Explain` in one batch kept the leader busy for minutes. Connections that sent all but the last byte of a frame held 32 MiB each for ever, even after `revoke`.

**Why.** Only an answer's bytes were rationed, and not the work of finding it. A bank closes silent links, but learns of one only by its first frame.

**The fix.** Explanations share a budget for each tick, every answer counts at least 4 KiB, and withdrawals are gathered. A caller has five seconds for its hello. A watcher's frames, and a client's first, have at most 64 KiB.

**Test.** `a_batch_of_explanations_holds_up_no_other_question` and `a_watcher_holds_neither_a_silent_link_nor_a_large_buffer`, in `hostile_callers.rs`.

**Cost.** One reader gets at most 80,000 answers a second. [More of the kind](callers-filled-a-bank.md) were found later.
