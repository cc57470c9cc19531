# An escaped character in an object's location was changed

**Found by** a model that tested the clients.

**How it showed.** A prover escaped `é` in a location, and readers got U+FFFD.

**Cause.** The digits were read as a byte, like a tag's, and the bytes then as UTF-8.

**Fix.** They are read as a character, as the manual says.

**Cost.** None.

**Test.** `an_escape_in_a_location_stands_for_a_character`.
