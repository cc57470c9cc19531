# A prover got garbage for a count beyond 64 bits

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** For a Rust result of 2^64, a prover was told `{"@@TAGGED@@":[2,[1,0,..]]}`, which awk reads as 0.

**Why.** The provers' conversion to JSON had no case for CBOR's tags, so the library's private form came out.

**The fix.** Tags go through the conversion that `allback wait` uses, which gives the digits as a string. Floats keep their own case, since a prover is refused an infinity.

**Test.** `a_prover_is_told_an_integer_beyond_64_bits_by_its_digits` in `prover/src/run.rs`.
