# A prover's JSON ran code in whoever read it from Python

**Found by** a review of f82361c.

**What happened.** A prover echoed its arguments, `{"$pickle": …}`, and the client that read the result unpickled that. No worker allowed programs.

**The cause.** A shipped Python task sent its pickles as JSON of that form, so the reader could not tell them from data.

**The fix.** A prover says `emit pickle`, and the worker stores that as bytes, which no JSON has. Only bytes are unpickled.

**The test.** `test_no_json_is_taken_for_a_pickle`.

**What it cost.** A word in the provers' protocol. A shipped task's pickled result is no longer limited to 768 KiB.
