# After a power loss most workers joined one bank, which fenced them for minutes

**Found by** a model that cut the power of 4,020 workers and 16 banks on separate machines.

**How it showed.** The other banks got 5% and 26% of the workers. Bank 0 answered no `status`, and fenced 48,000 and 9,000 healthy ones. The job ran at 13% and 35%, and had not recovered after minutes.

**Cause.** A bank referred workers only to banks that trade, or else to itself, and after a power loss none trades at first. Its leader then read only 61 links between two turns, and took the rest for silent.
A worker could leave only by asking that same bank the way.

**Fix.** A worker notes its bank in its folder, and calls only that one. Referrals and joins are bounded, every link is read between two turns, and an order to move has the addresses. [The design](../power-loss.md) has the options and figures.

**Cost.** A worker whose last bank is down starts 0.5 to 1.5 s later. Beyond the first 256, a bank takes at most 640 workers a second. While most banks are down, some workers wait.

**Tests.** `crates/bank/src/server/crowd_stories.rs`, `every_link_is_read_between_two_turns`, and `after_a_power_loss_workers_go_back_to_the_bank_that_they_were_at` in `homes.rs`.
