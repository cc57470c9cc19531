# A hand-over missed its one sound successor, or crowded out its own first copies

**Found by** models that tested [an earlier fix](hand-over-overran-a-link.md).

**How it showed.** With five of six successors cut off and 8 s of notice, up to 6 of 100 tables were lost. With all successors behind one narrow link, 2 of 18 runs lost some of 200 small tables.

**Causes and fixes.**

- A table had at most three orders, each in another domain, though any one copy saves it. A spare may now go to any disk whose last copy did not lag.
- Nothing told home of a cut before the copy failed, 10 s later. Until then it took up its source's window and turns. A source now says when it [hears nothing](../../crates/store/src/hearing.rs) from a target on any connection for 1.5 s.
  That copy goes on, but another stands in for it, and is called off if the first is heard again and is no further behind.
- A successor that had all its first copies got any number of spares and second copies, on the link that the others shared. While any first copy lags, a disk now takes one such copy at a time, and one more for each that has not lagged.

To fail a silent copy sooner was the earlier bug. To forget its order would leave two copies of a large table on one link after a short outage.

| On busy cores | seconds until each table has a new copy |
|---|---|
| 100 of 1.1 MB, with 5 of 6 or 11 of 12 successors cut off | 2 |
| one of 45 MB, or 40 of 1.1 MB, all behind 2.5 MB/s | 20 |
| one of 90 MB, with two of three successors behind that link | 2 |

**Cost.** A table may end with a surplus copy in one domain. The messages have changed.

**Tests.** `a_rescue_reaches_the_one_successor_that_keeps_up…`, `orders_to_successors_that_are_cut_off…`, `a_stand_in_is_called_off…`, `a_successor_that_is_ahead_on_a_crowded_link…` and `a_repair_tells_home_that_its_target_is_silent…`.
