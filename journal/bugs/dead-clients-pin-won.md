# A dead client's pin replaced a later one

**Found by** a model that checked a record of clients' requests against the promises.

**Showed as** the old table under a name, after a `pin` of the new one had returned. The link between two banks was cut, and a client was killed while its own `pin` waited there.

**Cause.** A pin had the position at which it arrived, and was compared with the position at which another call began. So a request that was long on its way passed for new. By the same cause it came back after an `unpin`.

**Fix.** A pin has the position at which its call began. The home also notes when names were unpinned, in 4,096 entries that names share, and turns away a pin that began before that. A client that still waits begins anew.

| rejected | |
|---|---|
| Turn away every request that is older than a few seconds | Behind a slow link no request would ever be served. |
| Turn away a pin whenever its name has changed since | A client near the home that pins one name often would starve one that is far. |

Of two calls that began at one position, the second to arrive is turned away too. So the one whose client is alive wins.

**The same mistake elsewhere.** Another such model then had a killed `retry --program` undo a later one, with a wrong `done`. The first fix was in `Pins` alone, and missed it. The notes now cover both, in `homes/changes.rs`.
A `submit` can still start its job after its client has died. It overwrites nothing.

**Cost.** Up to 50 KB in a bank's state, and now and then a second round trip.

**Tests.** The two with `long_on_its_way` in their names, in `crates/bank/src/bank/limit_stories.rs`.
