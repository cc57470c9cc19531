# Keys travelled with a shipped folder

**Found by** a review of f82361c.

**What happened.** A `node.key` in the shipped folder itself, or a link to one, became part of a table that every client and worker can read.

**The cause.** Only inner folders were looked at for credentials.

**The fix.** Keys and links to them are left out wherever they lie. Shipping a key, or a cluster's own folder, is refused.

**The test.** `no_key_travels_from_the_folder_itself_or_through_a_link`.

**What it cost.** A program cannot have a file called `node.key` or `ca.key`.

**A copy under another name,** such as `node.key.bak`, still travelled. Any file in PEM that has a private key is now left out, the user's own too. The test is `no_key_travels_under_another_name`.

**One inside an archive** travelled too, as the author of that fix noted. A zip or tar file that lists a `node.key` or `ca.key` is now refused, which costs a run of `tar` for each of the latter. Other private keys
are not looked for there, since libraries come with some for their tests. The test is `an_archive_with_a_key_is_refused`.
