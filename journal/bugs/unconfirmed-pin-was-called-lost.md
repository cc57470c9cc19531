# A pin that was never confirmed was called lost

**Found by** the outside check, in `write-off-everything`.

**How it showed.** A `pin` that was under way when its home went gave `Refusal::Lost`. One that had not been answered yet was made at the next home.

**Cause.** A client waits until a write-off would list a new name. If the home was written off during that wait, it reported a loss, though nothing had been confirmed.

**Fix.** It makes the request anew, as it does when the answer itself is lost. The same holds for `submit`.

**Cost.** None.

**Test.** `a_pin_whose_home_is_lost_between_its_reply_and_its_confirmation_is_made_anew`, which runs two banks in turns. Two earlier ones passed without the fix: twenty threads that submit while the home is killed, and one `submit` while the first bank is paused.
