# Idle connections shut the status page

**Found by** a review of f82361c.

**What happened.** 1,100 connections without the password took all of the monitor's descriptors.

**Why.** Nothing closed a connection.

**The fix.** A new connection ends the one that came 128 before it.

**Test.** `other_users::idle_connections_to_the_status_page_make_room_for_new_ones`.

**Cost.** A browser or scraper that keeps its connection open must now and then dial again.
