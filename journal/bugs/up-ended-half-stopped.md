# `stop --bank` made `up` kill its other banks unstopped

**What happened.** After `allback stop --bank 1`, `up` exited with 0 and said nothing, but only the same build could open bank 0. A model that tested the operator's tools found it.

**The cause.** `up` took the exit of one stopped replica for a stop of the whole cluster.

**The fix.** It stops each bank that still runs 3 s later.

**The test.** `up_stops_its_other_banks_once_one_is_stopped`.

**What it cost.** Nothing.
