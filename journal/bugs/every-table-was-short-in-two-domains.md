# With two domains, `status` called every table short

**Found by** a model that wrote the guide's layout for spot machines, and then noted it there as a rule.

**How it showed.** The count never fell below the number of tables. So it could not warn of the few that had lost their lasting copy. A record's dead disks were also never dropped, since that waits for a table not to be short.

**Cause.** The count wanted three domains, where puts and repairs want as many as there are.

**Fix.** It goes by the same need, and at least two domains. An operator goes by a zero to stop the next worker, so a third domain that has gone is still wanted for ten minutes.
And the count notes in how many domains it found each table, so it rises as soon as another domain comes.

**Cost.** A new leader does not know of a domain that went before its term. It counts a table with three copies in the other two as whole.

**Tests.** `with_two_domains_only_a_table_that_lacks_one_or_a_copy_is_short_until_a_third_comes`, and `a_third_domain_that_has_gone_for_good_is_missed_for_ten_minutes`.
