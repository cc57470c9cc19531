# Waiting workers kept a bank's replicas from finding each other

**Found by** a model that cut the power of 4,020 workers and 16 banks on separate machines.

**How it showed.** No task ran for 6 to 12 s after the last replica had started, and the replicas said that they waited for peers that were listening.

**Cause.** One thread did all handshakes, in the order of their arrival, and a replica gives up a new link after 1.5 s. Each waiting worker dialed six replicas five times a second, and once more every 0.9 s just to word its warning.

**Fix.** Workers and clients wait for their handshakes in a queue with a thread of its own, which replicas and other banks pass. Callers without a lease back off at random, and probe only addresses that do not answer, ever more seldom.
See [the design](../power-loss.md).

**Cost.** One more thread in each replica. After a long outage a client dials up to 0.2 s later, and a starting worker up to 1 s, or 3 s for another bank than its own.

**Tests.** `replicas_pass_the_callers_that_wait_in_the_lobby` in `crates/net/tests/connections.rs`, and `callers_that_have_long_been_refused_dial_seldom_and_apart`.
