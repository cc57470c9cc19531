# A table was freed under a live task, and stubs of unknown contents stopped all frees

**Found by** `allback-sim --outages`, seeds 5000376, 5002966 and 5019561 at f82361c, and then on real processes with one bank paused for half a second.

A line went through three workers and back to the first, and each wrapped the last one's table in a new one. A datagram listed only two levels of contents. So the first worker heard of the second's table
as a stub of unknown contents, from the third, and only then whole, in the second's return. It ignored that second word, and let go of what was inside, though the third worker's cover rested on it.

The same stubs kept their worker from clearing any epoch, which was the fix for [an earlier early free](unlisted-stub.md). That stopped frees in two ways. With no fault, a stub's save could wait for room on
the disks that only those frees would make. And with one bank down, a stub that could not be saved without it held up the circle of the others.

**Fix:** there are no such stubs any more. A table leaves its worker unsaved only with the list of all that it contains, through every unsaved level, and only if the receiver would be covered for each of those
tables. Otherwise its task is not lent, and a loan that would have to return it is claimed. Gone with them are the epochs that stubs held, the rule that a worker leaves 5 s after such a stub's saver, and
the circle's guess at what a stub might hide.

**Tests:** `nothing_is_freed_inside_a_table_that_comes_home_by_two_ways` in `sim/tests/stubs.rs` frees a table early without the fix. A new model has nested tables, and frees one early
when lists are cut short.

The circle could also hold late for another reason. A hold that waited for the bank that was down renewed the claims below it for 5 s, in their old epoch, and each claim that was confirmed began that anew.
Now no renewal keeps a claim for longer unless it is in the current epoch. `no_renewal_keeps_a_claim_for_longer_that_it_cannot_bring_into_the_current_epoch` in the worker tests that, and
`sim/tests/circles.rs` has a story of nested lines under which a bank stops. Such a claim's task runs again if it cannot get its shares within 3 s.

**Cost:** a stub on the wire always has its list, which changes the protocol. A line whose tables each contain the last carries up to 17 KB of lists on a hop, and its workers fetch shares of all that
is listed. Once it is about 110 tables ahead of its saves it waits for them, and goes through the banks. So does a task whose unsaved table has over 690 references.

## What the events still show

`allback events` can have an inner table freed seconds before one that was put around it. In the case that we traced, the outer one was never saved, and its home had neither copies nor a list of it. What
closed late was its reserved id, which is held back for an epoch like any table that a borrower has passed on. Whoever has a reference to such a table has handles to all that is in it, so no reader can meet
this. To order the two events, a bank would have to be told the contents of every unsaved table before it is used, which a putter that dies cannot do.

`known/tables/inner_table_event_first.sh` now shows it at will, with no fault. The simulator demands that nothing inside a table is freed while a live node holds that, and also that no live node comes by such a
table afterwards, as from a datagram or a queue. 2,500 seeds and 800 with `--outages` met neither. An exact order needs each `put_with` to wait for its home's log, which would take a nested line from a datagram
to a commit for each link, and would stop it while the home of any table inside is down. We did not pay that for the order of two events.

Two narrower ways were ruled out on paper. To list no event for a table that was never saved would only hide the late one, and the check times each table's free by its event. To have each worker keep
what is inside until it hears that the outer id has closed needs a new message from that id's home, and makes those frees wait for a bank that they do not need now. It would still fail when that worker dies.

We have paid it since: [no unsaved table is nested](../flat-unsaved-tables.md) any more, and that model and script are gone.
