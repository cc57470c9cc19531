# One SIGTERM to all of `worker --count` cut the drain short

**Found by** a tester of the operator's tools.

**How it showed.** systemd and Slurm signal every process of a group. The workers ended after 0.1 s, and their running tasks ran again.

**Cause.** Each got the system's signal and then its supervisor's, and took that for the second one, which ends a drain.

**Fix.** Signals within a second of the first count as that one.

**Test.** `come_and_go::a_worker_drains_on_sigterm`, which now sends two, and `a_later_second_signal_cuts_a_drain_short`.

**Cost.** A second Ctrl-C ends the drain only if it comes a second after the first.
