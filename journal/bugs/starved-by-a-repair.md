# A save waited behind a repair, and its spares made it worse

**Found by** the black-box check, in `archive-slow-repair` with seed 775410.

**How it showed.** On links of 40 Mbit/s a verdict came 10.3 s after its last task. A table's third copy was done only when a repair of 100 MB from the same worker was. Five spares were begun meanwhile.

**Cause.** We left it to TCP to share the link. It does not: with plain sockets, BBR and the same queue, 2 MB took 0.6 to 2.8 s beside one older stream, and 8.2 s beside the three that a repair has.
A put then took its copy for one on a slow disk, and kept up to four such copies going, which split what they got.

**Fix.** A node [ranks](../../crates/store/src/uplink.rs) what it sends: saves and reads of up to 8 MiB, larger ones, and repairs. One that has lasted half a second rests while one of a better rank has too, but
never for more than 3 s in 4. And a put gives up a slow copy once others that are further, and will be done sooner, can complete it.

**Tests.** `sharing.rs` in the store's tests, whose link is as unfair and which counts bytes, and a unit test in `uplink.rs`.

**Cost.** A large transfer or a repair has a quarter of its speed for as long as better ones from its node keep taking over half a second, even if the link is not why.
Transfers of one rank, and those that different nodes send to one, still share as TCP has it.
