# With two domains, two copies stayed on one machine

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Three machines in two zones had two workers each. When two machines went, 2 or 3 of 24 large tables were lost, and all 24 that had been put before the third machine came.

**Cause.** Only the draw of a disk knew of machines. The putter's and the readers' disks were taken without one, and repairs and releases counted two copies on one machine as two.

**Fix.** Copies that share a machine for want of domains are too few while disks stay on another. Puts, repairs, releases and the deletion of surplus copies all ask that.

**Tests.** `readers_get_no_copy_on_the_putters_machine_while_another_has_none` and `copies_that_share_a_machine_spread_to_one_that_comes`.

**Cost.** A fourth copy of such tables. A put whose third machine is full or slow still ends with two copies on one, and the repair follows it.

**Still open.** If that machine is full, the repair has no room either, and [the table is lost](../../known/operator/put_confirmed_on_two_machines.py) with the other two. A model that checked a record of requests found that.
A trial gave `Redundancy` a count of machines for puts, so that such a put waits or is refused. It cured that scene and passed the tests of tables, but came too late for a tester, and is not in the code.
To change only the disks that home offers would not do: a copy that lags and its spare on the same machine could both arrive, and count as two.
