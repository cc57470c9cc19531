# A hold for memory started a waiting run's clock

**Found by** a model that read the code behind the promise that no run is stopped before it has had its time, and then showed it on real processes, with no fault.

**How it showed.** A run with a limit of 3 s allocated a megabyte while a neighbour had nearly all of the memory, and then mapped a table over a slow link. It had worked for under a millisecond,
but was replaced during that wait. The job was `done` without its work.

**Cause.** A wait in a call and a hold for memory each stop the run's clock, and shared one flag. The hold ended first, and started the clock. A wait inside another wait did the same.

**Fix.** The stopwatch counts the waits, and keeps the hold apart. The clock goes on when none is left. One counter for both would not do, since every reading of memory repeats its hold.

**Test.** `a_limit_stands_still_until_the_last_of_its_holds_has_ended`.
