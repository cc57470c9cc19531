# Reading its own files failed a job

**Found by** a model that ran real searches, and paused their workers for 0.4 s at a time.

**How it showed.** A task that kept opening its lemmas failed its job, and another owner's task on that worker was charged too.

**Cause.** The openings overflowed the worker's one inotify queue, which counted as a change to every copy.

**Fix.** An overflow is charged to nobody, and from then on openings have [a queue of their own](../floods-and-scans.md#a-flood-of-openings). That takes a second instance of inotify, and a second watch for each shipped file.

**Test.** `a_flood_of_openings_is_no_damage_and_costs_a_run_only_once`.
