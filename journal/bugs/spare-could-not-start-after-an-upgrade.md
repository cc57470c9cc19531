# No spare could start after an upgrade

**Found by** a model that tested the operator's tools. Each exited with 1 every 10 s.

**Cause.** A spare saves no portable state, so its log names the old build. Such a replica gave up unless it got something to write within 10 s, and a spare gets nothing.

**Fix.** It waits for as long as it takes once it has heard a leader. Its log stays as it is until it gets a seat.

**Test.** `a_spare_whose_folder_needs_another_release_stays`.
