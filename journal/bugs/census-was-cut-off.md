# The check ended its record before its census had seen the last files go

**Found by** the independent check of 4f1887ad, with seed 100408.

**How it showed.** `tail-cancel` failed for too little evidence: "the record ends too soon to tell".

**Cause.** Once the disks were empty, the rig gave the census one more second. That was still writing down that 1.8 million copies had gone, and had yet to visit three workers.

**Fix.** The rig also waits until the census has seen every file go, within the same 33 s. The 30 s are unchanged.
A reviewer saw that a longer record could then hide memory or tables that went only after those, since just the last sample counted. So a sample that is too late now counts whatever follows.

**Test.** `tail-cancel`.

**Cost.** None.
