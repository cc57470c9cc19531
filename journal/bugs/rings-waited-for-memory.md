# A huge ring still took over 5 s on a busy machine

**How it showed.** No task ran for 5.9 to 8.2 s while a plain ring of 1.5 million goals was found and told, at a load of about 100 on 32 cores. A ring with 15 million waits took up to 8 s, and a million goals that wait
for each other at random up to 10 s. That broke P5.

**Found by** the black-box check, and the review of f82361c.

**Cause.** The work was linear, but nearly every step of it waited for memory, one miss after another.

1. For each wait the search read the goal that it leads to, and then its own stack.
2. To remove a wait touched that goal and two other waits, which may be anywhere.
3. Each goal that then finished was written to the lemmas before the continuation could start. For a plain ring that was half of the time.

**Fix.**

1. The search keeps four bytes for each goal in an array of its own, follows up to eight waits in a step, and reads ahead on its way back. Only a goal that has lost a wait gets a long probe.
2. A ring that has a sixteenth of its graph's waits is told in one pass over those, in the order of their memory.
3. A goal without results becomes a lemma when the graph takes its next step or is idle, and never if the job ends first. A job that keeps its lemmas still writes each at once.

With real processes in the tests' build, at a load of 40 to 55 on 32 cores:

| | before | after |
|---|---|---|
| 1.5 million goals with 3 waits each | 2.3 s | 1.0 s |
| 115,000 goals with 150 waits each | 8.0 s | 1.6 s |
| a million goals with 5 waits each, at random | 9.1 and 10.1 s | 2.5 to 4.0 s, at a load of up to 80 |

**Tests.** `a_plain_ring_takes_a_fifth_of_that_however_many_waits_its_goals_have` counts work and entries, and `a_goal_is_not_expanded_again_however_soon_after_its_ring_it_is_asked_for` checks the third part. Both are in
`crates/bank/src/bank/shared/stories.rs`. `needs_and_rings_are_those_of_a_plain_search` holds both ways of telling against a plain search.

**What it broke.** One entry then told up to a million waits, which took 50 ms on a busy machine. `a_huge_ring_is_found_told_and_forgotten_a_part_at_a_time` failed for that, and was given smaller entries.
A tester of the fix has put that test back as it was, and an entry now frees under 16 MiB of the graphs. So a ring at the limit needs 128 entries at least, and the new test, which allowed 100, now allows the work of 100.

It also allows 228 entries, which is looser than it was. No code can pass both the old test and 100 entries while a ring is freed before its verdict: 1.9 GB are 117 times 16 MiB.
A reviewer of that change has kept the limit of 100 for all entries but those that free all that one may. Of 144, 92 and 191 in the test, those others are 42, 24 and 70.
The further entries do little more work. At full size (`SCALE=1`), once each on a busy machine, without a task:

| ring | freeing without a bound | with it |
|---|---|---|
| 2.5 million goals | 74 entries, 0.9 s of a core | 152, 1.1 s |
| a million with 5 waits each | 38, 2.5 s | 92, 2.4 s |
| 115,000 with 150 waits each | 85, 1.2 s | 189, 1.8 s |

Each entry is also a round of Raft, which these figures leave out.

**Cost.** A graph's state in a snapshot has changed.

**What is left.** The search of a random ring still waits for memory two or three times for each goal. Waits that are answered, and not told, are removed one by one: that is a known issue.
Reading ahead for 32 answers at a time gained nothing there (20 s before, 20 and 22 s after, at a load of 70 to 200), since the walk along a goal's list of waiters still waits for each in turn. Those would have to lie side by side.
To answer the waiters of several goals in turn, and read ahead for all of them, gained nothing: 14 s either way for 15 million.
