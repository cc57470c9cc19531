# With two failure domains, a damaged copy stayed after it was replaced

**Found by** a model that tested the tables, by reading.

**How it showed.** In a test of the placer: the disk was never told to delete that copy, which took room until its table was freed.

**Cause.** That order had a rule of its own, which wanted as many domains as copies.

**Fix.** It follows the rule for surplus copies.

**Test.** `a_damaged_copy_goes_once_it_is_replaced_as_well_as_two_domains_allow`.
