# The pause of an upgrade

`allback stop` under a live job should pause it for under 10 s. [bench/upgrade.py](../bench/upgrade.py) times that, from the command until a task counts again.

## The worst gap

With 5 million waiting tasks it took 17 s. Every task on disk is written with its field names and read again, and one thread did both.

| | |
|---|---|
| Leave the files of tasks where they are, and freeze their encoding | The pause would not grow with the frontier. But a task gets new fields often, and each would need an old copy of its type for ever. |
| The same, with a schema beside the files | It needs a reader of our own, and the state would no longer be one file with its own checksums. It is the way to go further. |
| Write the files before the barrier, since they never change | That shortens only the stop, which is a third of the pause. |
| **Give each blob a frame of its own, and convert them on every core** | chosen: an older file is just one with no further frames |

A frame is also parsed from memory and not from a stream, and each thread syncs its own blobs. Those two were not measured apart.

## Figures

Each is one run, with a warm page cache, on four cores of a busy machine. The replicas and three workers shared those. "Now" is the test profile, and 6d647472 a release build.

| state | replicas | 6d647472 | now |
|---|---|---|---|
| 5 million tasks, 20,000 tables | 1 | 16.9 s | 6.1 s |
| the same on a busier machine, before and after in the test profile | 1 | 25.3 s | 10.3 s |
| 2 million tasks, 20,000 tables | 3 | | 4.7 s |
| 1 million open scopes | 1 | | 8.3 s |
| 1.75 million open scopes, which count for 1.2 GB | 1 | | 12.8 s |
| the same | 3 | | 18.4 s |

So 10 s is met up to about 2 million tasks for each core of a replica, or a million scopes. A state that an earlier release wrote is still read by one thread.

Scopes are part of the one value that is the bank. Of the 12.8 s, about 3.5 went to writing it, 6 to reading it, 1 to encoding the snapshot and 2 to decoding that again. No one step would bring it far under 10 s.

## A restart

Serving again after all replicas are killed should take 2 s with 1.2 GB. With 1.75 million small scopes and three replicas it takes 4.5 s, and with 100,000 scopes of 12 kB and one replica 2.3 s. Nothing was changed for that.

We had guessed that reading the snapshot was the cost. With small scopes the folder has only 244 MB, and a profile of one run showed mostly the replay of the log, which may be twice as long as the snapshot.
More frequent snapshots would shorten that, but fork a busy leader every second or two. That was not tried.
