# A Python job that was submitted while its workers were away was shipped, and never ran

**Found by** a tester of the operator's tools.

**How it showed.** In a fleet with some `--tables-only` workers, the Python workers were restarted, or their bank was down for 8 s. A job of that moment waited for ever for a worker that allows programs.

**Cause.** The client took a cluster that has only workers without task types for one under Slurm, and shipped.

**Fix.** Such workers tell it nothing, so it does as it does when there are none: it waits for the first that runs tasks. `ALLBACK_SHIP`, which `up --slurm` sets, still answers at once.

**Test.** `test_a_job_is_not_shipped_because_its_workers_are_away_for_a_moment`.

**Cost.** A client of a cluster under Slurm that has not read `cluster/env` waits for its `timeout`, warns, and does not ship. If the workers that come only allow programs, `run` starts over, and a submitted job's `wait` raises.
