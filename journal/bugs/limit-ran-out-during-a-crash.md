# A time limit ran out while its worker was crashing

A crash halts every thread, and the process stays up to 1.5 s to tell its bank. Its stopwatch went on, so a run beside the culprit could be replaced
without having had its time, and that went into the last commit. One simulator seed in some thousands found it. A worker that is leaving now enforces no limits.
