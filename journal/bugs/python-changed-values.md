# Tags collided, results ended early, and a folder was left out

**Found by** a review of f82361c.

**What happened.** The tags `1` and `b"\xff1"` were one. After Ctrl-C, `results()` ended without the rest. A shipped folder lacked each folder in it that had a `layout.json`.

**The cause.** An integer's key was 0xff and its digits, which bytes may be too. An exception ends a generator. A local cluster's folder was known by that file's name alone.

**The fix.** Such keys have a long prefix, and bytes that begin with it are written out in the same way. `results()` is an iterator that keeps a result whose unpickling was
interrupted, and raises if it has given fewer than the job has. A cluster's folder is known by what its layout says, and credentials by their key.

**The test.** `test_tags_that_differ_do_not_collide`, `test_results_go_on_after_ctrl_c`, `a_folder_is_not_left_out_for_a_file_with_a_common_name`.

**What it cost.** Integers and tuples have other keys than before.
