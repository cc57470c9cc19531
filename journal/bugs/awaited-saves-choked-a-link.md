# Saves that runs waited for choked a slow link

**Found by** a model that tested [turns by job](save-waited-behind-another-jobs.md) on real processes. No release had it.

**How it showed.** 80 tasks each put 4 MB and emitted it, on 4 workers with 24 slots and links of 2.2 MB/s. That took 110 and 184 s, with 31 and 55 runs cancelled, and 1.5 and 2.4 times the bytes. bb87b84a took under 90 s, cancelled none, and sent 1.1 times the bytes.

**Cause.** A save that its run waited for needed no turn, so up to 32 shared the link in place of 2. It seems that their targets passed for hung, and bytes were sent again.

**Fix.** Every early save takes one of its job's two turns again. The same load then took 92 s, with no run cancelled and 1.1 times the bytes. A run so waits for its own job's earlier saves, as in bb87b84a. Many jobs together can still have 32 saves on one link.

**Test.** `a_save_waits_only_for_those_of_its_job` in `node/identity/turns.rs` shows the bound. No test has the slow link, which needs 90 s.
