# A bank could halt without anybody learning why

**What happened.** `a_new_bank_whose_number_is_taken_and_one_that_has_halted_are_shown_as_waits` failed once, and its output was not kept. Reading found a race that fails it, so this is the likely cause and not a proven one.

**Why.** The reason went only to the links that were open in the moment of the halt. A worker could bring that about while the first bank was between two dials. And the leader's own frames waited at its gate, which never opened, since it slept and then exited.

**The fix.** A halted replica goes on with its loop for a second, and tells every caller.

**Test.** `a_caller_that_comes_just_after_a_halt_is_told_of_it`. A bank that is cut off for all of that second still hears nothing, and `status` then says only that no replica answers.
