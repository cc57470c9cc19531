# No link was made while the first name server was down

**What happened.** With one of two name servers off, no worker, client or restarted replica connected. A model that tested outside faults found it. It also reasoned that such lookups could take the threads of a worker's disk, and that a name's silent first address hides the rest.

**The cause.** The C library asks the second server after 5 s. Each dial made a lookup of its own, and was given up after 1.5 s.

**The fix.** A node has one lookup for each name at a time, on a thread of its own, which outlasts the dial. If it fails or takes over 200 ms, the last answer is used. A name's addresses are tried side by side, each with a head start.
Not chosen: a resolver of our own, which would ignore the machine's `nsswitch.conf`, and a cache with a time to live, which would delay every move of a name.

**The tests.** `a_lookup_outlasts_its_dial_and_serves_while_the_next_hangs_or_fails` and `a_silent_first_address_does_not_hide_the_second`.

**What it cost.** A running node goes on dialing the last address of a name that has been deleted. A new process still waits for its first answer.
