# A task that killed its process group ended the restarts

**Found by** a tester of the operator's tools.

**How it showed.** A task ended a subprocess with `killpg`, though that had no group of its own. Afterwards `up` and `worker --count` either started nothing ever again, or left all their processes behind when they were killed.
Nor did `up` restart anything once its `logs` folder had been deleted.

**Cause.** The nodes share a group with a guard, which kills them when the supervisor has gone. Nothing noticed the guard's own end, and an empty group cannot be joined.

**Fix.** The guard is restarted too, in a new group if the old one is empty. The folder of a log is made anew.

**Test.** `starts::up_restarts_and_guards_its_processes_after_their_group_is_killed_and_their_logs_are_deleted`.

**Cost.** None. Such a task still kills all of its supervisor's nodes, which is like a power loss.

**The first fix had a race,** and its test failed once on a busy machine. By reading, the nodes were restarted while the killed guard had yet to end. Now every restart begins with a new guard.
