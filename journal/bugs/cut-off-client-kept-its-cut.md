# A client that could not reach one bank kept a job's only cut for ever

**Found by** a model that tested the operator's commands under network cuts.

**How it showed.** A `suspend` whose machine had no link to one bank stopped the job at every bank of a healthy cluster, for as long as the command ran.
A client that kept a protected job's backups did the same to all other clients' backups and suspends.

**The cause.** The client waited for a page without a limit, and meanwhile renewed the cut at the job's home, which it could reach.

**The fix.** A client calls for a cut only once every bank answers it, and until then says which does not. It lets go of a cut once the bank of a page has been silent for 10 s in all.
A limit on the time of a page would have been simpler, but a page has 1 MiB, and that fails a slow link. Bytes that arrive count as an answer.

**Cost.** One pause of up to about 10 s if the link breaks after the cut has begun. `status` still does not name the wait of such a client.

**Tests.** `end_to_end/cut_off_clients.rs`.
