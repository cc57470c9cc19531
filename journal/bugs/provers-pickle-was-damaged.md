# A shipped prover's pickle was damaged

**Found by** a model that tested our fix for [provers' paths](../two-paths-of-a-file.md). A `done` job had a result that could not be read.

**Cause.** The prover's folder was replaced in every line, also inside a pickle, which has the lengths of its texts.

**Fix.** A line with a pickle stays as it is. The cost is that a path in one still leads into that worker's copy.

**Test.** `a_folder_is_taken_out_of_json_and_left_in_a_pickle`.
