# An early copy that was put back in place founded its bank again

**Found by** a model that tested [an earlier fix](early-copy-founded-a-bank-again.md).

**How it showed.** As then, but the copy was written over the folder with `cp -a`. The bank answered without a confirmed job.

**Cause.** The file `founded` outlived the first election, so it was overwritten, and kept its time of birth.

**Fix.** It was then deleted at the first election. [A right in the machine's memory](../first-start.md) has since replaced that file.
