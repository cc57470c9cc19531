# Loans waited for names to be looked up

**What happened.** A worker that listens on every interface advertises its host's name. Each sender looked that up and kept the answer for 30 s. After that every datagram waited for a
lookup of its own, and one failure dropped all to that host for 30 s. On 4,000 machines most pairs meet less often than that, so most loans would have waited.

**What found it.** Reading `net/src/datagram.rs`.

**The fix.** A worker looks up its own name when it joins, and its inbox has the number. The cache is gone. Keeping stale answers while they are refreshed would still have made the first datagram of each pair wait, and
looking up every worker in advance takes 16 million lookups. The cost is that a machine's own view of its name now counts, which is often the loopback, so the route to the bank decides in that case.

**Regression test.** `end_to_end/names.rs`, whose name server hangs on every name but the worker's own. The black-box check's `pace-nameless` takes all names away for 50 s. The simulator has no names.
