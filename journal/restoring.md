# Restoring a backup

**The problem.** A restore is a rollback that was meant, and the banks are built to halt on a rollback. It showed when a
[monitor halted](bugs/monitor-halted-a-restored-cluster.md) a restored cluster. But everything that outlives a backup is a danger,
because the restored cluster uses the same ids again:

- a worker or client halts its bank;
- a client that waits for job 0.7 may be given the verdict of another job 0.7;
- a worker's folder has a copy of another table 0.9, which its audit would have recorded as a saved copy;
- one replica whose folder was forgotten has the best log, wins the roll call, and takes its bank forward again alone.

**The options.**

| | why not |
|---|---|
| Only stop readers from halting a bank | It leaves all four dangers. |
| Turn away whoever has seen a later position | The restored log soon passes that position, and then nothing shows. |
| A flag at the first start, "this is a restore" | It stays in service files, and a replica that lacks it may be the one that leads. |
| A backup of a running cluster | It needs one cut through all banks and a hold on every free. Not built. |
| **A new cluster id, written into each folder as it is restored** | Chosen. Every check that tells two clusters apart was there already. |

The machines cannot agree on a random id while they are stopped, so the operator gives a name, and each folder's id is moved on by a hash
of it. A replica's tool need not understand the bank's books: it moves the log's lineage, and the first leader logs the same step for the
cluster's id before it talks to anyone. `restore` copies and never changes a backup, so the step cannot be taken twice by mistake.

**A name that is used twice** on one backup gave the same id twice, and so [another job's verdict](bugs/second-restore-repeated-the-id.md).

| | why not |
|---|---|
| Refuse a name that was used | A backup is only read, and one machine's restore may rightly be repeated. |
| Draw an id if one command restores every bank | Workers elsewhere could not join. |
| **The name gives a provisional id, and the first bank's leader draws 32 more bits** | Chosen. A restored folder takes the id that it first hears, and no caller is told a provisional one. |

Replicas elect a leader before there is such an id. [The emblems of their folders](first-start.md#the-emblems) keep two restores of one name apart until then.
