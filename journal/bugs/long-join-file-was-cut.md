# A long `--join` file was cut in silence

**Found by** a model that read the code.

**How it showed.** After 64 KiB of comments, an address was cut in two, and `status` could not connect.

**Cause.** The limit that guards against a wrong file only ended the reading.

**Fix.** Comments no longer count toward it, and a file that passes it, or 16 MiB in all, is refused by name.

**Cost.** A list of over 64 KiB of addresses is not used at all.

**Test.** `a_file_is_read_whole_or_not_at_all`.
