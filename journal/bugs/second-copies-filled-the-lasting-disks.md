# Second copies filled the lasting disks, and tables were lost with the spot machines

**Found by** a model that tested copies, repair and leaving on real processes, in the guide's layout for spot machines.

**How it showed.** Spot machines were replaced with notice, until three lasting disks had 54 copies of 30 tables. One of those died, and 3 tables never got a lasting copy again. They went with the spot domain.
In another run all spot machines were away for 8 s, and no put ever succeeded again. Both times the disks had the size that the guide asks for.

**Cause.** A third copy went to any machine. One on a spot machine is drawn anew at each replacement, and one on a lasting machine stays, so all ended there. One of three copies is never surplus, and nothing moved it.
The simulator's disks had no size.

**Fix.** A second copy goes to the larger domain, and [a full domain moves its second copies](../settling.md) when a table lacks it. That page has the costs.

**Tests.** `allback-sim --small-disks`, which catches the planted `copies-never-move`. In the placer's tests, `a_small_domain_gets_a_second_copy_only_if…`, `room_is_demanded_only…` and `a_copy_makes_room_only_once…`.
`small_disks::a_full_domain_moves_its_second_copies…` has real stores.
