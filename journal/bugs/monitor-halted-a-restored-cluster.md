# A monitor halted a cluster that was restored from a backup

Every caller tells a bank the furthest position that it has seen, and a bank that is behind that halts. That is right for a worker,
whose tasks could otherwise count twice. It was also applied to callers that only ask questions.

- **Found by** an outside check, which left a monitor running over a restore.
- **Fix:** a reader's position proves nothing to the bank. The reader sees for itself that the bank has gone back, and its calls fail.
  A [restore](../restoring.md) now shuts out everybody else.
- **Regression test:** `a_monitor_that_is_left_running_does_not_halt_banks_that_were_copied_back`, in `end_to_end/replicas.rs`.
