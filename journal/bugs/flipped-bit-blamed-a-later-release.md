# A flipped bit was blamed on a later release

**Found by** a model that flipped bits in a stopped replica's folder.

**How it showed.** The replica said at every start that a later release had written its state, and after a reboot its bank waited for it.

**Cause.** No checksum covers the file's first line, and a 4 there is one bit from a 5.

**Fix.** The line is believed only if the head behind it does not name a known format. Otherwise the file is damaged, and is set aside like any other.

**Test.** `a_state_whose_first_line_is_damaged_does_not_pass_for_a_later_releases`.
