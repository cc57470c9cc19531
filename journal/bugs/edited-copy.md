# An edited copy hung or crashed a resume

**Found by** a model that tested the guards.

**How it showed.** With a first task of 40 MB, `resume` sent it for ever. With a position in the index that pointed nowhere, it panicked.

**Cause.** Checksums that fit were taken to mean that the copy was sound.

**Fix.** The index is checked as it is read, and each order's size before it is sent.

**Test.** `an_index_that_points_nowhere_is_damage` and `a_copy_with_a_record_that_no_link_would_carry_is_refused`.

**Cost.** Each page is encoded once more.
