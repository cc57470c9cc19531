# A later client gave a result another term's hash

**What happened.** `Term("a", "bool")` was read as equal to `Term("a")`. A set of such terms raised a bare `TypeError`.

**What found it.** A model that tested the fixes to shipping.

**The cause.** A parameter that was not named like its attribute got its default, and the check passed because `__eq__` compared the planted hash.

**The fix.** Where the hash must be planted, all other attributes must agree. The attributes that are left are also tried in order. A set of objects that cannot be made anew is still refused, now with its cause and cure.

**Regression tests.** `test_a_later_client_gives_no_result_the_hash_of_another`.
