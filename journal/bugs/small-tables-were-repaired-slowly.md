# Small tables were repaired at 73 a second

**Found by** a model that pushed each of the system's limits.

**How it showed.** 300,000 small tables were put in 53 s. Of the 180,000 that then lost a copy, 125,000 were still short after 200 s.

**Cause.** The smallest table counted as an eighth of a disk's window, and home gives orders only at its timeouts. So a disk took part in eight repairs in each round trip, whatever it could have done.

| option | |
|---|---|
| 256 at a time, as for a worker that leaves. | A slow, starved or full disk would get that many too, and a last copy would wait behind them. |
| Copy a whole pack. | A new kind of transfer, and a pack's tables lack different domains. |
| **One more at a time for each repair to that disk that has not lagged.** | Chosen. It doubles in each round trip up to 256, and is back at eight after a failure, or a copy that took over a second. |

Four workers had 16,000 tables of 1 KB, and one was killed. The 12,000 new copies took 51.8 s before, and 3.3 s after. That is one run each on four busy cores, and only the first build was fully optimised.

**Cost.** Each copy is an entry in the bank's log, so a repair now takes more of a leader while it lasts. Windows do not widen while a home has 1,024 orders.

**Test.** `small_tables_are_repaired_many_at_a_time_but_only_while_their_new_disk_keeps_up`.
