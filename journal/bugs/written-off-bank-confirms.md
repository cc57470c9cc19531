# A written-off bank came back, and confirmed jobs

**Found by** a model that tested the operator's tools.

**How it showed.** Bank 1 was killed and written off. It was started again while the first bank was down. It gave a lost job's result, though that name had been used anew, and confirmed jobs that vanished when the first bank returned.

**Cause.** Only another bank could tell it of the write-off, and it did not wait for one.

**Fix.** A bank that has been down acts as no home until any other bank has let it in. Each of those knows of a write-off before the command returns. `status` says what it waits for.
It has been down if its new leader has seen no other for 10 s, or has only just started. While it reaches no other bank, it notes in its log that it serves, so that a quick restart then costs nothing.

| option | |
|---|---|
| A lease from the first bank | Covers a cut too. But with two banks, the first one's outage would stop the other, against our promise. |
| The client asks a third bank | There may be none. |
| Wait after every election | One replica's death during the first bank's outage would stop the bank. |
| **Wait after an outage** | Chosen. Two banks have been down by then. |

**What cannot be fixed.** A bank that keeps running while it is cut off from all others, and from the operator, sees just what it would see if the first bank were down. It must serve in the one case, so it does in the other.

**Cost.** A bank that returns from an outage while all others are down answers for no job or pin until one is back. After any other restart it waits for one round trip. A bank that is alone logs an entry every 2 s. The state has a new field.

**Test.** `a_bank_that_was_down_is_no_home_until_another_has_assured_it` in `crates/bank/src/server/absence_stories.rs`. [A later fix](../written-off-banks.md) covers pauses, most cuts, and several banks.
