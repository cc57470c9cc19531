# A way out of an entry that panics

A backup of lemmas once panicked every replica at every start. Only the same sources may replay a log, and only a live bank wrote a portable
state. So any such bug locked the data in for good, even from the release that fixed it.

| option | |
|---|---|
| Skip the entry, or go on after the panic | Tasks are named by counting, so a different replay gives wrong verdicts. |
| Let a fixed build replay the log | The same, if the fix changes anything before that entry. |
| Record the position at the panic | Bad memory would leave such a note too. A replay offline finds the entry, and shows that the panic repeats. |
| Salvage one folder by itself | The others may have gone on, and its later era would overrule them. |
| Ask for every seat | One dead disk would close the way out. |
| **A barrier in the entry's place, with proofs from a majority** | Taken. |

It is safe because a leader says nothing until a majority has its state. If most seats hold the entry and panic at it, no majority has applied it,
or any other in its place. A later move of a seat would change who the majority is, so a log with one gives no proof.

**Limits.** It does not help if the snapshot panics, or the saving. The saved state may hold the cause, so a fix must also bear what the bug has written.
Releases up to 6b514bc1 lack the command.

**Tests.** `end_to_end/salvage.rs`, with an entry that cannot be decoded, and `no_barrier_goes_before_the_move_of_a_seat`.
