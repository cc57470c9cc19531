# What protection does not cover, and what we tried

The manual and the journal listed several ways in which a [protected](rewinds.md) or suspended job can still lose something, or wait. A model went through each, to see which are bugs with a cure.

## A table that is lost just after `done`

A job's results' tables are read once before its verdict. If all three disks of one go after that, the result cannot be read, and a verdict never changes.

| option | |
|---|---|
| A last backup before the verdict | The place would have the tables, but nothing reads a table from a place. The user would have to `resume` it under another name. And a plain `wait`, which has no place, could give no verdict. |
| Go back after `done` | Results have been read by then, and a rerun may give others. |
| Have a reader fall back on the place | It would cure this, and is a new feature: the home would have to keep a place and its keys. |

None was built. From its verdict on, a result's table is as safe as any other.

The outside check had stopped looking: all its protected journeys outlasted its faults, since clients had hung on such tables. Half of them now end when they will. Their counts and results must be exact in any case.
If a table cannot be read within 30 s, the record says so, and the judge allows that only if disks were emptied after the journey's last recorded run. The search for tables begins later than that, so the rule is as strict as an outsider can be without seeing that search.

## No first backup

- **The client dies before it.** The job starts after a minute, with no way back. To hold it longer would trade a risk for a sure hang, in a job that needs no client otherwise. We left that. A resumed job did not even wait, [which is fixed](bugs/resumed-job-had-no-way-back.md).
- **The job has an object with a clean-up.** The cluster would run the clean-up while a copy still names the object. A cure needs a backup that holds a share in its cluster until it is replaced, which is a feature. The backup fails and says why, and the verdict still waits for the results' tables.
- **It has over a million tables.** The client that resumes it holds a reference to each. To import in stretches is a redesign of loads. The backup fails and says why.

## An old backup in place of a suspended job

[Fixed](bugs/old-backup-deleted-a-suspended-job.md) for a backup that has since run elsewhere. A job that a release before bb87b84a has suspended has no note of its last copy, so nothing tells its own copy from an older one. Its results are still in its own place.

## No client

| | |
|---|---|
| A `resume` is killed | Its job [fails after a minute](bugs/killed-resume-waited-for-ever.md), and a suspended job that it was to replace stays. |
| A stranded job's deadline passes | It fails without a client, as the story `a_stranded_job_fails_for_its_deadline_without_a_client` shows. |
| A job's results have tables | Any client that waits gives it its verdict, [now also with a worker's credential](bugs/workers-credential-got-no-verdict.md). A verdict can only be seen through a client. |
| A job has lost something | It waits for a client with its place. Banks have no keys for places, and to give them some is a feature. |

## Still open

- **A new program whose table is lost before a backup has it.** Only its user has those bytes. `retry --program` could wait for the next backup, but would then hang when no client makes any, and a job that has lost a table can make none.
- **A lost table inside one in `cx.kept`.** [The cure](bugs/done-after-a-lost-table.md) is a second kind of doubt in every handle, on the path of each spawn. We did not try it.
- **A `wait` that begins during a `resume` which is then fenced.** The first job's id would have to lead to the second, as after a rewind. But the first has a verdict by then, which must be hidden for as long as its client may come back. We did not try it.
