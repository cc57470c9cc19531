# What testers found

Each tester was a model that had not written the code. It read the code behind the promises, and showed each find on unchanged programs, with a control.

## On bb87b84a

Ten testers had found about 90 bugs in that commit. Three more, in 35 to 45 minutes each, found 27.

| part | losses | wrong answers | hangs | others | the worst |
|---|---|---|---|---|---|
| Credit, scopes, goals and escrows | 0 | 3 | 0 | 1 | [A cancellation in an escrow was overtaken](bugs/cancel-waited-for-a-save.md), and its proof dropped. |
| Clients and provers | 2 | 11 | 1 | 2 | Python read a Rust result's reference as a dict, so its table was freed. |
| The operator's tools, under cuts | 1 | 1 | 3 | 2 | A worker left behind a cut between banks, and one copy remained. |

Their random faults showed nothing: 6.3 million tasks, 960 jobs with lemmas or objects, and 9,400 jobs through hand-overs, upgrades and restores. Every find came from a scene that was aimed at one rule.

## On the fixes

| what they tried to break | minutes | new bugs that the fixes had caused | older bugs that they had left | the worst |
|---|---|---|---|---|
| [One way in](one-way-in.md) | 15 | 9 | 0 | A job of the last release lost its paths when it was mended. |
| ["Saved"](saved.md) and [settling](settling.md) | 12 | 3 | 1 | A put was confirmed on a copy that was lost while its home was down. |
| [Escrows](bounding-escrows.md) and [rewinds](what-outlasts-a-rewind.md) | 13 | 2 | 2 | A kept reference to a lost table gave a wrong `done` after a rewind. |

**So the fixes had caused 14 new bugs, and their own tests had caught none of those.** Most lay where a change met something that its author had not run: an older release's job, an odd path, a slow link, a second job.

## On c7dc2e85, which has those fixes

Three more, in 30 to 40 minutes each, found 29. Sixteen were new since bb87b84a.

| part | losses | wrong answers | hangs | others | new since bb87b84a | the worst |
|---|---|---|---|---|---|---|
| Tables, escrows and the record | 1 | 2 | 1 | 3 | 3 | [A cancellation in an escrow still lost its proof](bugs/cancel-lost-in-an-escrow.md), by way of the first fix. |
| Clients and provers | 0 | 12 | 1 | 5 | 11 | A path that one `Program` job returned was dead in the next. |
| The operator's tools | 1 | 1 | 1 | 1 | 2 | [A restored job went back to an undone backup](bugs/restored-job-returned-to-an-undone-backup.md). |

The record of clients' calls broke no promise, in 910 jobs, 5.2 million tasks and 187 faults.

## On the fixes for those

| what they tried to break | minutes | new bugs that the fixes had caused | older bugs that they had left | the worst |
|---|---|---|---|---|
| [Served time](served-time.md), and what operators are told | 22 | 3 | 2 | [A drain forgot a worker that never heard](bugs/drained-worker-never-heard.md) if its neighbour had. |
| Escrows, puts, [power losses](power-loss.md) and suspends | 25 | 3 | 1 | [A backup deleted a suspended job](bugs/old-backup-deleted-a-suspended-job.md). The three new bugs are hangs under cuts and outages. |
| [Python and shipped programs](bugs/what-the-python-fixes-left.md) | 25 | 8 | 2 | Six new wrong answers, such as a `find` that passed over a folder which its job names. |

**So these fixes too had caused 14 new bugs.** Five of them are mended and one in part, and so are two of the five older ones. No tester has met those repairs.
