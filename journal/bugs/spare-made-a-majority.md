# A spare gave one zone a majority of the seats

**Found by** a review of f82361c.

Five seats in three zones (2, 2, 1) survive the loss of any zone. When a replica of the second died, a spare of the first took its seat, and the loss of
that zone then took confirmed jobs along.

- **Cause:** the rule counted only how many domains there were.
- **Fix:** a spare from another domain than the holder's must also leave its own with a minority, counting the changes that are still under way.
- **Test:** `no_spare_gives_one_domain_a_majority` in `crates/consensus/tests/stories.rs`.
- **Cost:** a seat stays silent if the only spares are in such a domain.
