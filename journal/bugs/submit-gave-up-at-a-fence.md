# `submit --program` gave up at a fence

**Found by** a tester of the clients.

**How it showed.** Paused for 4 s at the wrong moment, it exited with "this node was fenced", though its job had sometimes started.

**Cause.** A fence between the put of the program and the reply voids the program's table, and the command passed that on.

**Fix.** It puts the program anew and tries again under the same call, as Python does.

**Test.** `slow_links::a_submit_that_is_fenced_once_it_has_put_its_program_puts_that_anew`.

**Cost.** None.
