# A seat went to a spare on another seat's machine

**What happened.** Five seats were on five machines in three zones. One died, and its seat went to a spare on another seat's machine, though a free machine had one too. The loss of two machines then took the bank along. A model that checked a record of requests found it.

**The cause.** The choice of a spare looked only at domains.

**The fix.** The same two rules hold for machines: no fewer of them, and no majority on one. Not chosen: only to prefer a free machine, since a seat does not move again when one comes.

**The test.** `no_seat_goes_to_a_spare_on_the_machine_of_another`.

**What it cost.** A seat stays vacant if every spare is on another seat's machine.
