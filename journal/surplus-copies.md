# Surplus copies

**The problem.** A worker that comes back after its copies were replaced adds to them. One rolling restart made six of three. We had [decided](fewer-domains.md) that only a free deletes a sound copy, but had reckoned only with a fourth.

**The rule.** A disk that has refused a copy for lack of room offers its own to their homes. A home takes it off a record, through the log, if the other disks that stay and answer are all that the table needs. Then it says so.
The disk deletes the copy unless anybody may have told home of it since: an audit ends the offer, and a copy that was confirmed within the last 5 to 14 s is left out.

## Options

These were weighed on paper.

| | |
|---|---|
| Home deletes every surplus copy as its sweep finds it. | Its order may cross an audit that puts the copy back on record, and a leaving worker is then released on a copy that has gone. It also throws away what the next restart would copy again. |
| Copies are ranked, and go only for better ones. | No race can then delete the best three. But a full disk may have just those, and it does nothing for the race with a release. |
| A record keeps the disks that are deleting. | A new stored field, and a late audit can still come after its end. |
| **The disk asks, when it needs the room.** | Only it knows what it has told others. A cluster with room deletes nothing. |

## What the model showed

[It](../models/src/surplus.rs) has three disks that audit, copy, offer and leave, and elections. Each of these loses the table:

- Home answers before its change is applied.
- A leaving disk counts.
- An offer outlasts an audit, or a copy that the disk confirms.
- A disk offers a copy while its sender's word is on the way. The real disk cannot know that, so it waits for two leases or more. A word that is later still puts a copy on record that has gone, until the disk answers home's `Expect`, one round trip later.

## What went wrong

- **We first meant to take the disk off the record whatever else had happened.** Six full disks would then all have gone off it on each other's strength, and readers would have waited for their audits. The change now names the disks that must still be there.
- **A file cannot be deleted as a free does it,** since its table may come to the disk again meanwhile. It is forgotten at once, and deleted only if no new copy has taken its name.
