# A network that dropped IP fragments was far worse than one without UDP

**How it showed.** 1,000 keyed hops of 3 KB took 27 s where a firewall dropped fragments, against 0.4 s.

**Cause.** A loan of over 1,400 bytes was one UDP datagram, which the kernel split. Pings are small and got through, so each worker went on lending, and each such loan cost its line a second.

**Fix.** A worker splits a datagram itself, into sealed packets of at most 1,200 bytes. The nonce has each packet's index and their count, so a forged packet cannot spoil a datagram. A reader keeps the packets that it has when it asks for a repeat.
Pings as large as a loan would only have turned loans off on such a network, and sending large tasks through the log would have slowed them on all.

On three hosts with that firewall, `line --depth 1000 --table-bytes 3KB` had not ended after 45 s. It now takes 1.0 s, as it does without the firewall (one run each, on busy cores).
On idle cores, a prover's 1,000 keyed hops of 3 KB take 0.38 s with the firewall, and 0.35 without.

**Tests.** `tasks_of_several_kilobytes_are_lent_without_an_ip_fragment` reads the kernel's count in a network of its own. `datagram.rs` has one that reorders and repeats packets.

**Cost.** A system call on each side for every 1,200 bytes. Most loans are one packet, as before.
