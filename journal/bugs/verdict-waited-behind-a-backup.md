# A protected job's verdict waited behind any backup

**Found by** a model that tested backups to a slow bucket on real processes.

**How it showed.** A job with a result of 1 KB got its verdict 14 s late while another job's backup was uploaded, and 27 s late while that hung.

**Cause.** A worker [reads its copy](done-without-evidence.md) before the verdict. To bound those reads, they took the eight turns of errands, which an upload holds for as long as its place takes.

**Fix.** They have eight turns of their own. They keep no object in memory, which is what the turns of errands bound.

**Cost.** A disk may read for 16 callers at once, and not 8.

**Test.** `a_worker_answers_for_its_copies_while_errands_have_all_its_turns` in the store.
