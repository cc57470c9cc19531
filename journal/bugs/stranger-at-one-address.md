# A stranger at one replica's address failed clients and starting workers

**Found by** a review of f82361c.

**What happened.** Whatever listened there answered with a hello of another version, and the caller gave up although the bank was healthy.

**Why.** The first refusal ended the greeting, and nothing has authenticated a handshake's refusal.

**The fix.** Such a refusal counts only if no other address has led to a replica within 2.5 s. `bank disk-gone` likewise heeds it only if no replica answers.

**Test.** `other_users::a_stranger_at_one_address_fails_no_client`.

**Cost.** With several addresses, wrong credentials or a wrong version are reported after about 3 s and not at once.
