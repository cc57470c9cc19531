# A replica's new `--domain` was ignored

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas were given their zones in a rolling restart. A spare in the first zone then took the third's seat, and the loss of that one zone lost a confirmed job.

**Cause.** A seat was written anew only for a new id, and a restart keeps the id. So spares were held against the old domains.

**Fix.** A leader writes each present voter's domain into the configuration, before it looks for successors.

**Test.** `a_spare_is_held_against_the_domains_that_replicas_were_restarted_with` in `crates/consensus/tests/stories.rs`.

**Cost.** One entry for each change.
