# A retirement filled the first bank's disk

**Found by** a model that checked a record of clients' requests.

**How it showed.** The first bank had 600 MiB free, and a bank with 690 MB of results was retired. The first bank's replica ended for lack of space, and again at each start.

**Cause.** What a retiring bank has was held only against the first bank's limits. Its leader did not know how much the disks had free.

**Fix.** Each replica tells what it has beyond its reserve. The retirement waits unless all fits in half of the least of those.

**Test.** `a_retirement_waits_until_its_results_fit_on_the_disk_of_the_first_bank`.

**Cost.** A replica's presence and status have one more field. A seat that is silent at the time is not counted.
