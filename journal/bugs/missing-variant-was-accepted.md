# A task that could not be read was accepted

**Found by** a model that tested the Rust client. The last variant after a `#[serde(skip)]` one passed `submit`, and failed its job with no cause named.

**Cause.** A task that its type refuses to read is let through, since a worker may have what the client lacks. Postcard drops an error's text, so "no such variant" looked like such a refusal.

**Fix.** The comparison with the shape now tells "unknown" from "disproven". Only the first gets the benefit of the doubt.

**Cost.** One comparison for each enum and struct that is written.

**Test.** `a_task_is_refused_if_it_would_get_a_variant_that_does_not_exist`.
