# The newest job lost every tie for a slot

On three workers with one slot each and a dozen jobs, a task of 1 ms waited 3.7 s while dozens of others started. The simulator's hostile seed 27 found it,
once its workloads had a few more jobs.

A slot goes to the job that has had the least time, and no job is owed time from before it competed. A job whose tasks come one at a time is forgotten
in between, so it is always back at the least. Ties went to the lowest id, which is the oldest job. They now go to the one that has waited longest.
