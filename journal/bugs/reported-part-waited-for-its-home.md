# A bank that lost a job's home while a copy was written ran none of the job

**Found by** a model that tested [the fix for pauses](pause-outlasted-its-home.md) under network cuts.

**How it showed.** A `suspend` was killed while it wrote, and the link between two banks was cut. One of them ran nothing of the job for as long as that lasted.

**Cause.** To report a part was also the promise to stand until the home had decided, and a client may take an hour to write the copy in between.

**Fix.** That promise is now a step of its own. Once the copy is whole, the home asks every other bank for it, and ends the job when all are **bound**. A bank that is not bound, and has been without the home for 10 s, spoils its part and goes on.
To go on at once would let a short outage cost a copy that is half written.

**Cost.** `suspend` takes one more round trip between banks and one more poll of 20 ms. It starts over after a longer cut between banks. If a bank is written off just as the copy is whole, the job fails where it used to end as `suspended`; the copy is as good. There are two new messages and three fields with defaults.

**What is left.** A bank that is cut off between its promise and the home's word waits. [No timeout can be right there](../cuts-without-waits.md#the-wait-that-stays).

**Test.** The story `a_reported_part_waits_for_its_home_only_for_a_while_unless_it_is_bound`, and the simulator's `--suspensions`.
