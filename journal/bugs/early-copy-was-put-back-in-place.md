# An early copy that was put back in place founded its bank again

**Found by** a model that tested [an earlier fix](early-copy-founded-a-bank-again.md).

**How it showed.** As then, but the copy was written over the folder with `cp -a`. The bank answered without a confirmed job.

**Cause.** The file `founded` outlived the first election, so it was overwritten, and kept its time of birth.

**Fix.** It is deleted as soon as an election is on disk, and at any start after that. A copy then has to make it anew.

**Cost.** One more sync in a folder's life.

**Test.** `an_election_leaves_no_note_for_a_copy_to_be_written_over`.
