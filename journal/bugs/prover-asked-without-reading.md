# A prover that asked on without reading hung its job

**Found by** the author of [an earlier fix](small-ones-in-provers.md), by reading.

**How it showed.** A prover left over 64 MiB of answers unread, and went on writing. Its job never ended, and nothing said why.

**Cause.** The worker keeps no more answers than that, so it stopped listening. Each side then waited to write.

**Fix.** If the prover has said more, and takes no byte for 10 s, the run fails with an error that names the limit. One that reads slowly, or has said no more, is waited for as before.

**Test.** `provers::a_prover_that_asks_on_with_too_many_answers_unread_is_told_so`.

**Cost.** A prover that asks for over 64 MiB, writes another line, and computes for over 10 s before it reads, now fails too. That is beyond the documented limit.
