# A repair drew broken disks for ever

In the check's `archive-broken-disks`, a pinned table kept two copies for 60 s after its home bank's third disk had broken, though three sound disks of another bank had room.

Home cannot tell which end of a failed repair was at fault, so it shuns both. The sources of eight tables covered all the sound disks. With every disk shunned, the draw preferred home's own bank, which had only the broken ones. Each failure then shunned the sources again.

Now a draw among shunned disks prefers no bank. We found the cause by reading the code against the record. A unit test in `disk_list.rs` holds the rule.
