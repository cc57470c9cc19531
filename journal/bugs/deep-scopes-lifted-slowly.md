# Nothing ran while 50,000 nested scopes were lifted

**How it showed.** Scopes nested 50,000 deep over two banks, and the innermost waited for a goal. No task ran for 12 to 17 s.

**Found by** the review of f82361c.

**Cause.** A wait [lifts](../shared-results.md) its scope and all those around it, and its goal starts only then. A scope knows only the next one, so that took a hop between banks wherever two levels had different homes.

**Fix.** One scope in 256 is a landmark. When it is opened, a scout walks outwards to the next landmark, while the job's tasks run. A landmark that is lifted has that one lifted at once, so all stretches are lifted side by side.
To lift all of the job's scopes would have been simpler, but those that never wait would then count against the limit on shared goals.

**Test.** `scopes_that_nest_deeply_over_two_banks_are_lifted_in_few_hops`, in `two_bank_stories.rs`. The simulator's seeds with small entries have a landmark in every 2 or 12 scopes.

**Cost.** Deeply nested scopes take about one more lookup each, and one more small message where two levels have different homes, even if they never wait. A scope has one more field in snapshots, and banks one more message.

**That was not enough.** A tester of the fix saw 8.7 s without a task on three banks of three replicas, where a level took 5.5 ms on a busy machine. The longest stretch had well over a thousand levels, and more where banks took turns, since they chose the same serial numbers.
Now the choice depends on the bank too, one scope in 32 is a landmark, and landmarks have ranks as in a skip list. The test's line of 20,000 takes 436 hops instead of 2,170, and its limit is 500.
One nested scope in 32 now sends a scout, so shallow nests send eight times as many. A deep line sends about as many messages as before.
