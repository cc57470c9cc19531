# A fleet that 6b514bc1 had stopped in part needed its backup

**Found by** the author of [an earlier fix](half-stopped-cluster-opened-under-no-release.md).

**How it showed.** The first bank ran under the new release, and the second opened only under 6b514bc1. The `stop` of neither release could reach it.

**Cause.** The old `stop` needs the first bank, and the new one speaks another protocol.

**Fix.** `stop --bank` also speaks that of 6b514bc1, whose orders are the same and whose answers differ in two fields. A patched build of the old release would do too, but needs a compiler in the middle of an outage.

**Cost.** A small module. Still earlier releases are not covered.

**Test.** `what_a_replica_of_that_release_has_said_is_understood` has answers that were recorded from it. The whole recovery was run by hand, since the tests have no build of that release.

**Those earlier releases lose nothing by it.** The new release refuses the folders of the bank that was not stopped, and changes none. The banks that run cannot close an account that has credit there, so they give no wrong verdict.
What is missing is a way to stop that one bank, and a build of the old release with `stop --bank` would be one. Only a fleet whose `stop` had failed is in that state, and the manual has it repeat the `stop` before it upgrades.
