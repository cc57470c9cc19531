# An interrupted `pin` undid the same program's next one

**Found by** a model that tested the Python API.

**Showed as** the old table under a name, in 7 of 10 tries. Ctrl-C had interrupted its `pin` while the bank was away, and the program had then pinned another, or unpinned the name.

**Cause.** An interrupted call goes on in its thread. Both calls reached the bank when it came back, in any order. The [home's own check](dead-clients-pin-won.md) cannot help, since the older call has not begun there.

**Fix.** A client makes its calls for one pin, or one job's program, in the order in which they began. To withdraw the interrupted call would have needed a way to stop each of its waits.

**Cost.** Threads of one client that pin one name take turns.

**Test.** `a_clients_calls_for_one_pin_take_effect_in_the_order_in_which_they_began` in `crates/cli/tests/end_to_end/api.rs`.
