# Plain names

## The problem

The glossary had grown to 85 words, most of them coined where the field has its own, and `Run` was the name of six types.

## What we did

Everything was renamed in one commit, by a script, so that unfinished work could be put through the same script and meet no conflict. The glossary now has only the words that cross from one crate to
another. Older pages of this journal keep the words of their time, and this is the key to them.

| then | now | then | now |
|---|---|---|---|
| books | state, except in a ledger | blank | reserved id |
| teller, lead, desk | server, leader, server state | draft | unsaved table |
| librarian; keeper; roster | placer; disk owner; disk list | branch; stray | speculation; orphan |
| seating | configuration | appetite; shelf | demand; queue summary |
| mark, of a replica; of a goal | restart token; seen key | heir; bequest; census | successor; transferred account; recount |
| surplus; backlog; brood | ready queue; unplaced children; child batch | twin; namesake | duplicate disk; duplicate bank |
| arrears, chore; allowance | deferred work; budget | habits | read statistics |
| parcel; errand; letter, notice | task report; remote call; message | volume; footprint | blob; memory size |

*Seat* stayed, since it is a place and a voter is who holds it. *Stub* is the field's word. A volume did not become a segment, because the log has those.
What operators and programs see kept its name: `tasks_surplus`, the folder `volumes`, and `/dev/shm/allback-marks-UID`.

## What went wrong

Code that compiles can still be misnamed: the flag of a run that keeps its slot became `is_voter`. Comparing all string literals before and after found the one change that would have mattered, in the name of
a half-written file.
