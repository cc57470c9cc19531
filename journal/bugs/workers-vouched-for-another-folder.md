# Workers vouched for an object in another folder

**Found by** a model that tested suspending and resuming.

**How it showed.** A job ended as `suspended` with a damaged copy, where the workers had a replica of the place under the same path.

**Cause.** An errand that wrote looked for the edition's claim first, but one that checked an object for reuse did not.

**Fix.** Both look for it.

**Test.** `workers_with_a_replica_of_the_place_do_not_vouch_for_its_objects`.

**Cost.** One more request for each object that is checked.
