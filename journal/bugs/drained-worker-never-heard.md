# A drained worker had never heard its notice

**Found by** a model that tested the operator's tools. It cut three machines off, and drained them at once.

**How it showed.** `drain --wait` said that they had left. They came back with the link and took copies, and the wipe that the command had allowed lost 8 and 13 of 200 pinned tables.

**Cause.** A notice counted as given once it was sent on an open link. The workers were fenced, and after 10 s the command took them for gone.

**Fix.** A worker answers its notice. If one is fenced while that answer is due, the command does all else, and then fails and names it. One whose link had closed has died, and holds nothing up.

| option that lost | why |
|---|---|
| The banks remember drained processes, and give notice to one that joins again | The command could then succeed. But that is a list in the membership of every bank, with no time at which an entry may go. |
| Fail for every worker that is fenced | Spot machines end in the midst of most drains. |
| Take a commit that says "draining" for the answer | A worker without slots makes none. |

The first version forgot a silent worker once any other on its host had answered, and looked for its fence only among a bank's last eight, at the end. A model that tested it lost tables in both ways.
The command now goes by disks, and looks in each round.

**Cost.** A machine that loses its power in the 2.5 s before the command makes that fail.

**What is left.** A worker that was cut off earlier, or during an election, has no open link either. If nothing else runs on its host the command refuses that host, but otherwise it passes for dead. [A script](../../known/operator/drain_takes_a_cut_off_worker_for_dead.py) lost 11 of 200 pinned tables that way.

**Test.** `drain_fails_for_a_worker_that_never_heard_its_notice_but_not_for_one_that_was_killed`.
