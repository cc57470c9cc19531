# A bank that was written off while its VM was frozen confirmed jobs once it was resumed

**Found by** a model that read [the rule for written-off banks](../written-off-banks.md). It has not been seen on a real hypervisor.

**How it showed.** A bank whose clocks show no gap believes that it heard the first bank a moment ago. It answers as a home until it has dialed anew and been told, or for 2.7 s if it is cut off. The jobs that it confirms meanwhile vanish.

**Cause.** The right to answer rested on the age of the last word from the others, which only a clock can give.

**Fix.** It rests on order instead. A query about a job or pin waits for an echo that the bank has asked for after the query came: from the first bank, or from every other once the first has been out of reach for 1 s.
No member speaks to a bank that is written off. One round serves all the queries that were waiting.

| option | |
|---|---|
| Take a step of the wall clock for an outage | The guest's clock is set right only some time after the thaw, if at all. |
| An echo only for each new link | A freeze breaks the links of all callers outside the VM, but not those of a client inside it. |
| An echo from any bank | Two banks in one VM would answer each other. |

**Cost.** A round trip between two leaders for each such query, except at the first bank. When the first bank fails, those queries wait for 1 to 1.7 s, once.

**What is left.** If the thawed bank cannot reach the first, and every other bank that it knows was frozen and written off with it, it serves until its lease ends. With two banks that is any cut.
It then gets just the messages and clock readings that it would in an outage of the first bank, in which it must serve. So only giving that up could end it, and the manual keeps a warning for this case.

**Test.** `a_bank_is_a_home_only_on_a_word_that_is_newer_than_the_query` in `crates/bank/src/server/absence_stories.rs`.
