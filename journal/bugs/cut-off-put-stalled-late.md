# A put that was cut off gave up only after 16 s

**Found by** a model that cut a worker off from all other disks, but not from its bank. Its task ran elsewhere only after 16.7 s.

**Cause.** [Our own fix](hand-over-overran-a-link.md) for poor links: a copy bears 10 s of silence. The 4 s after which a put stalls were counted from its first failed copy.

| option | |
|---|---|
| Count those 4 s from the start of the silence. | It would still take 10 s. |
| Stall once any copy that it needs has been silent for 4 s. | Five lost packets in a row do that, so puts on a poor link would be thrown away again. |
| **Stall once home answers, no other disk does, and two have been silent for 4 s.** | Chosen. A link that is so poor would also cost the worker its lease of 2.5 s. |

**What is left.** A put that has only one other disk to try cannot tell a cut from a poor link, and is as patient as before. So is a client's, which has nowhere else to go. Puts at 30% loss were not measured again.

**Test.** `a_put_that_hears_no_other_disk_stalls_before_any_copy_has_failed`.
