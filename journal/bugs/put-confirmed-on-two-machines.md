# With two domains, a put was confirmed on two machines of three

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Three machines in two zones had two workers each, and the third one's disks were full. A put was confirmed, and the loss of the other two machines lost it, against P7.

**Cause.** [An earlier fix](two-copies-on-one-machine.md) left such a put to the repair, which had no room either. The putter counted only domains.

**Fix.** Home tells it how many machines it needs too, and offers no disk that would not count. To change only the offer would not do: a copy that lags and its spare on the same machine could both arrive, and count as two.

**Cost.** As with three domains, a put is refused while the third machine is full, and waits for one that is slow. The messages have changed.
If one machine's workers name different domains, no choice of disks may satisfy both rules, so only domains count then.

**Test.** `a_put_does_not_end_on_two_machines_because_the_third_is_full_or_slow`.
