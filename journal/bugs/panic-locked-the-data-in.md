# An entry that panicked locked a bank's data in for good

**Found by** a model that read the core, after another had shown a backup of lemmas that panicked every replica.

**Cause.** Only a live bank could write the state that another release reads.

**Fix.** `allback bank salvage` [writes it offline](../salvage.md). It costs one command.

**Test.** `a_bank_goes_on_exactly_from_before_an_entry_that_panics`.
