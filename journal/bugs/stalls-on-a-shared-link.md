# Jobs stall while sixteen workers fill one link

**Found by** the outside check, in `links-shared-faults` at 304a1137. **It is open.**

**How it showed.** Two jobs ran nothing for 6.0 and 6.9 s. Fourteen more runs at once on 32 cores all passed, with longest stalls of 1.1 to 4.8 s. One on three cores had 1.3 s. The next whole run, at 33aabc14, failed again with 6.0 and 7.3 s, and job 108347261272 was hit both times.

**What we know.** In the worst of those fourteen, a job of tiny tasks ran on one worker, and then waited for 4.8 s. The last fault had ended over 20 s before, so none is needed.

**A wrong guess** was TCP, which doubles its wait after each loss in a row: five make 6.2 s. At e709eb23 on a busy machine, five runs of nine failed. In six of those nine we read every socket's state with `ss` about twice a second,
and found one that had backed off, once. During two stalls, four and eight workers' links to their banks were busy nearly throughout, and each carried 1.7 to 6.2 MB. So the link is full of other jobs' children and tables.

**A fix that failed.** A small job's report shares a commit of up to 4 MiB with those, and no task starts while the next is full. With commits of 1 MiB, six runs of eight still failed, with stalls of up to 7.4 s. We did not keep that.
We have not shown what the stalled jobs wait for. They may wait for a table's save, since a client's `put` takes up to 13 s there.

Each worker's share is 0.6 MB/s, which is below P5's floor. The check holds it to 5 s all the same, and we have left that so.

**Test.** `known/outside/narrow_links_stall_jobs.sh`.
