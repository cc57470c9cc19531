# A client kept a table from being freed, or a bank from retiring

**Found by** a review of f82361c.

**What happened.** It filled another's table with a reference to itself. Or it reserved ids at a bank that does not exist, which left a channel that never emptied.

**Why.** Any holder may fill a reserved id, since workers save each other's tables. That was granted to clients too, and for any table.

**The fix.** The bank notes the ids that a client has reserved and not filled. It can fill only those, and can refer to none of them, so no cycle can form. It can reserve only at a bank that is known.

**Test.** `hostile_callers::a_client_fills_only_the_ids_that_it_has_reserved_and_makes_no_cycle`.

**Cost.** A snapshot has one more set for each identity.
