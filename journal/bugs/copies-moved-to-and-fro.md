# Copies moved to and fro for ever

**Found by** a model that tried to break [the moving of copies](../settling.md) on real processes, within half an hour of that change.

**How it showed.** Room was demanded for a table that could never fit, and all copies moved every 22 s.

**Cause.** A home learns that a domain is cramped only from its disks' offers. A disk whose copies had all moved away had nothing to offer, so after 20 s its domain took them back. The simulator's tables all have one size, so room that is made there is always used.

**Fix.** While room is demanded of a disk, it sends an empty offer to each home of which it has had a table that is still live.

**Cost.** One more message for each such home in a round. A disk forgets those tables when its worker restarts, so their copies may then come back once.

**Test.** `a_home_hears_of_a_demand_for_room_though_its_copies_have_all_moved_away`.
