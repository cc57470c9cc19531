# An installed prover got a shipped prover's path cut off

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A shipped prover passed on `$PWD/problems`. An installed one got `/problems`, and found none of the three.

**Why.** The text that stands for a prover's folder was replaced by the reader's folder, and an installed prover's is empty.

**The fix.** The task fails, and the error says to pass the file as a table. To leave the text in would have been as silent as before.

**Test.** `a_prover_without_a_folder_is_given_no_path_into_one` in `own_folder.rs`.
