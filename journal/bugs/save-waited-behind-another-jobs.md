# A job of one task waited for all of another job's saves

**Found by** a model that tested early puts, with no fault.

**How it showed.** One job left twelve tables of 30 MB unsaved on a link of 10 MB/s. A second, whose one task emits a table of 100 kB, took 36 s instead of half a second.

**Cause.** Beside a large save, any table of 64 KiB is put early. A worker's early saves took two turns, first come, whatever their job and whoever waited for them.

**Fix.** Each job has its own two turns. A worker still has at most 32 saves.

**The first fix had a bug,** which a model found that tested it: [saves that runs waited for had no bound](awaited-saves-choked-a-link.md). That part is undone.

**Cost.** With many jobs, more saves share a link, and each ends later. A run that waits for a table still waits for its own job's earlier saves.

**Test.** `a_save_waits_only_for_those_of_its_job` in `node/identity/turns.rs`.
