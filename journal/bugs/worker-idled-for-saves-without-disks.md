# A worker stood idle for saves that had no disks

**Found by** a model that read the fix for rejoins without end.

**How it showed.** In a test of the worker's state. A worker that has kept a lost table joins anew, but first finishes its saves, or other workers would lose theirs in turn. It drained meanwhile.
The death that lost that table may also leave too few disks, and the saves then wait until one is back. In a cluster of three, no job would run at all.

| option | |
|---|---|
| Give the saves up after a time | Each loss would again cause further ones, for as long as the disks are too few. |
| Never drain | Tasks that need the lost table would be cancelled there again and again, even if the saves take a moment. |
| **Drain for 2 s, and then work until the saves have ended** | Chosen. |

From the first moment its puts wait, so no new save can keep it from leaving.

**Cost.** The runs that are under way as the last save ends begin again, without blame.

**Test.** `if_those_take_long_it_works_meanwhile_and_begins_no_more`.
