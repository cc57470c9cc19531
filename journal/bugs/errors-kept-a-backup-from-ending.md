# Runs that erred kept a backup from ending

**Found by** a model that tested suspending and resuming.

**How it showed.** A job of a million tasks stood for 60 s in place of 0.9 s, while five runs a second erred.

**Cause.** A frozen worker kept the runs that ended well, but handed in errors. Each made the cut begin anew.

**Fix.** It keeps errors too.

**Test.** `nor_for_them_to_stop_erring`.

**Cost.** An error is reported only after the pause.
