# Runs that each put several tables crawled on disks with room for one run's

**Found by** a tester of [an earlier fix](puts-held-room.md).

**How it showed.** Twelve runs each put 2 MB inside 2.4 MB, on disks of 4.5 MB. Three ended in 90 s. Before [large puts waited for their saves](late-verdict-after-puts.md) none of those tables reached a disk.

**Cause.** Two runs each had their first table, and gave it back after 5 s. The room then went to whoever asked next, which was nearly always another run's first table.

**Fix.** The rule of the cache, on each disk (`store/src/precedence.rs`). A task's put says when its run first waited for one, and whether that has other tables. The oldest such run that has been refused goes first, until
its copy is saved or it stops asking. A younger one is refused meanwhile, and gives back what it has: at once, or once it has waited for as long as it had worked.

The oldest may want what never fits. So it still gives up after 5 s, or as long as it had worked, and it holds up only tasks of a job and type that have lacked room on that disk in the last 10 s. Clients, repairs and
unsaved tables take no turn, and a worker on which a run has given way leaves no table unsaved for a minute.

**Tests.** `runs_take_turns_at_disks…` in the end-to-end tests' `saving.rs`, and one beside the rule.

**Cost.** A request to save is longer, which changes the protocol. A run whose tables never fit delays its job's other puts of the same type, each time for as long as it waits.
The runs still save what they used to drop unsaved, one after another.
