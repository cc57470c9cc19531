# Homes believed the last disk list of a bank that was down

**Found by** a tester of the operator's tools.

A bank that is down fences nobody, so its list of workers stays as it was. That also [hid disks that had moved](disk-hidden-by-a-down-bank.md).

| how it showed | fix | test |
|---|---|---|
| Its workers were restarted without `--bank`. They were sent back to that bank, and joined none. | A bank that is outside the circle gets no worker back. | `a_worker_that_restarts_is_not_sent_back…` in the simulator |
| Its workers were replaced one by one, each once no table was short of copies. That count stayed at zero, and a pinned table of a healthy bank was lost. | Their copies count as missing in that figure. | `a_copy_at_a_bank_that_is_away…` |

**Cost.** `status` shows tables as short during an outage, though their copies are probably there. They are still not made anew until the bank is back or written off.
