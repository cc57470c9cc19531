# Sweeps of idle tables filled the leader's link

**Found by** a model that tested the tables.

**How it showed.** Beside 192,000 idle tables, on a link of 2.2 MB/s, a job of one short task took 12 s.

**Cause.** Every sweep told each disk the digest of each of its copies again, at 3.3 MB/s.

**Fix.** With over 8,192 tables, a sweep names them all, but gives the digests of only one in seven. They take turns. A new copy's digest is still sent at once.

**Test.** `sweeps_of_idle_tables_leave_half_of_a_slow_link_and_tell_every_digest_in_the_end`.

**Cost.** At a home with that many tables, a restarted worker may have to ask before it first reads an old copy for up to seven sweeps, where it was one.
