# A damaged log needed an operator after one more restart

**What happened.** After a power loss a replica set its damaged log aside, and was restarted before its peers were up. The bank waited for `disk-gone`. A model that tested the fix for moved seats found it.

**The cause.** Only the process knew why its folder was empty.

**The fix.** The file `why-empty` [says so](../empty-folders.md#what-entitles-an-empty-folder), from before the log is set aside until the replica has data or is a spare.

**The tests.** `damage_is_remembered_through_restarts_until_something_else_is_written` and `damage_excuses_an_empty_folder_only_until_it_is_a_spares`.

**What it cost.** One small synced write.
