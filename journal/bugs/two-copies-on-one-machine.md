# With two domains, two copies stayed on one machine

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Three machines in two zones had two workers each. When two machines went, 2 or 3 of 24 large tables were lost, and all 24 that had been put before the third machine came.

**Cause.** Only the draw of a disk knew of machines. The putter's and the readers' disks were taken without one, and repairs and releases counted two copies on one machine as two.

**Fix.** Copies that share a machine for want of domains are too few while disks stay on another. Puts, repairs, releases and the deletion of surplus copies all ask that.

**Tests.** `readers_get_no_copy_on_the_putters_machine_while_another_has_none` and `copies_that_share_a_machine_spread_to_one_that_comes`.

**Cost.** A fourth copy of such tables. A put whose third machine is full or slow [still ended](put-confirmed-on-two-machines.md) with two copies on one.
