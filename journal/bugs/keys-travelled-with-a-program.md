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

**One under another name, in an archive of another kind or within another,** still travelled. Every file is now searched for the text of a key as `allback credentials` writes them, which hardly any library's has, and so is whatever in it is
compressed by zip, gzip, bzip2, xz or zstd, eight deep. That costs the unpacking of up to 64 MiB for each file, and a new dependency for zip. The test is `a_key_is_found_under_any_name_and_in_an_archive_within_another`.
A tester of the fix found that a folder of 3,000 small gzip files then took 14 s to submit, since each started a command, and that a key after 256 of them in one file was missed. Gzip is now unpacked in the process, like zip.
Each file of the other three kinds still costs a command.
No search can find every key, since an archive may be encrypted. [The docs](../../docs/programs.md) say how far this one goes.
