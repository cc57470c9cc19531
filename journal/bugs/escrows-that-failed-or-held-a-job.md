# Four rare ends of escrows

**Found by** models that read the code. Each then showed in a story of the bank.

| how it showed | cause | fix |
|---|---|---|
| A write-off failed a job that had lost nothing. | Every bank forgot that the lost bank's escrows were firm, since nobody would say when they closed. A member that was still queued then had no known fate. | They stay firm. Each bank tells the first of those that it knows, and that one answers for them, tells the others, and says when they close. |
| A scope with too many results failed its job, though it was in an escrow that then became void. | The failure went straight home. | It goes through the pen of the continuation's escrow, like any member's report. |
| A cancellation did not count while a bank with one member was down, though the table was saved. A timer's cancellation could come first, and take the proof away. | A [curtailed](cancel-waited-for-a-save.md) escrow was never firm, and cannot be paid without that member. | It becomes firm at its home alone. Other banks go on sending their reports there, so the warnings of dropped members are still left out. |
| After a write-off, a curtailed escrow of that bank read as void. | Its mark was removed, and its cancellation stayed. | It reads as lost, so its job fails. A retirement keeps the mark too. |

The last was harmless by itself: such an escrow was open, so its job had lost credit and failed anyway. With the third fix it would have dropped counts from a job that is `done`.

**What is left.** A job still fails if no bank that is left had heard that its escrow was firm, since nobody can tell that from a void one. It also does if a member reports during the write-off, at a bank that had not heard.

**Cost.** One message to the first bank for each firm escrow of a lost one, and its answer to all. A scope that has overflowed in an escrow runs on until that is firm or paid.

**Tests.** `an_escrow_that_any_bank_knows_to_be_firm_outlasts_its_home`, `a_scope_with_too_many_results_fails_its_job_only_if_its_escrow_counts`, `a_cancellation_counts_once_its_table_is_saved_though_a_member_is_out_of_reach`
and `the_reports_of_a_curtailed_escrow_are_not_dropped_in_silence_if_its_home_is_written_off`.
