# One `unpin` deleted a pin that was made after it

**Found by** a tester of the clients.

**How it showed.** A client was cut off while its `unpin` was under way. Another saw that the pin was gone, and pinned a new table under that name. When the first came back, that pin was gone too, and its table with it.

**Cause.** A request whose reply is lost to a fence is sent again under the next identity. That is harmless for those that name an id, but `Unpin` had only a name.

**Fix.** The call first asks for the bank's position, and removes only a pin that was made by then. Each pin keeps its position. One that is made while the call is under way counts as made after it.

**Test.** `limit_stories::an_unpin_that_is_repeated_spares_a_pin_that_was_made_since`.

**Cost.** A second round trip for each `unpin`, and changes to the protocol and the snapshots. A `submit` that is repeated in this way still starts its job anew, if another client has deleted that meanwhile.
