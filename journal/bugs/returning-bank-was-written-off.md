# A bank was written off at the moment that it came back

**Found by** a model that tested [the fix that caused it](../written-off-banks.md).

**How it showed.** `write-off bank` was given within 0.7 s of a pause. The bank went on 7 s later, and the command then wrote it off.

**Cause.** The wait ended in the same way after 12 s of silence and when the bank traded. So the first wait took a bank that had just failed for a live one, and the second let the order follow its return.

**Fix.** A bank counts as live only after a second of trading, and one that returns during the wait is an error.

**Cost.** The refusal of a live bank takes a second.

**Test.** `a_bank_that_returns_while_its_write_off_waits_is_kept`.
