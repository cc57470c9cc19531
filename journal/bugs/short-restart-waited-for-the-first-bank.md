# Two idle banks that restarted for a second waited for the first

**Found by** a model that tested [the fix that caused it](../written-off-banks.md).

**How it showed.** The first of three banks was down. The others were idle, and restarted together. They answered for no job until the first was back.

**Cause.** A restarted bank judges its outage by its last entry, and noted that it serves only while it reached no other bank at all.

**Fix.** It does so whenever it misses the first.

**Cost.** An entry every 2 s meanwhile.

**Test.** `idle_time_beside_another_bank_does_not_count_as_an_outage_at_a_restart`.
