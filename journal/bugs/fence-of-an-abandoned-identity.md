# Healthy clients seemed to be fenced when the first bank came back

**How it showed.** `floods-outage-late` often lists a client as wrongly fenced, 2.5 s after the first bank has a leader again.

**Found by** the outside check.

**Cause.** A client without table references [moves to another bank](../../crates/allback/src/client/succession.rs) while its own is silent, and cannot say goodbye. In the run that we traced,
a client was `w0.5`, joined as `w1.4` in the outage, and `w0.5` was fenced 19 s later. That identity had no references, and no caller.

**Fix.** None is needed. The check still counts such a fence. Those of workers have another cause.
