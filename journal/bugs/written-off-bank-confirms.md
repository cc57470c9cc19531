# A written-off bank that returns while the first is down still answers

**Found by** a model that tested the operator's tools. **It is open.**

**Shows as** a lost job's result, and confirmed jobs that vanish when the first bank returns.

**Cause.** A client takes the list of banks from any bank, so the removed one vouches for itself.

**Why no fix can be whole.** With two banks, one that was cut off and written off sees just what one sees whose first bank is down. That one is promised to carry on.

**Left to try.** A bank whose replicas have all restarted could wait for word from another. That covers the script, but not a cut, and stops a bank that restarts during the first one's outage.

**Test.** `known/operator/written_off_bank_confirms.py`.
