# A script that ran again was refused its own job, if an argument was a set

**What happened.** A bank compares first tasks by their bytes. A pickle has a set in its order of iteration, which for strings differs in each process.

**What found it.** A tester of the clients.

**The fix.** A first task's sets are pickled in the order of their members' own pickles.

**What the first fix broke,** as a tester of the fix found. It uses Python's slow pickler, which takes an empty array's buffer for `b""`: two of them raised `AssertionError`, and `b""` beside one
arrived as a `bytearray`. And 5,000 members that shared a text of 300 KB took 1.5 GB to order. Buffers are now copied first, the work is bounded by the task's size, and `run` orders nothing, since its name is new each time.
That bound began at 200,000 steps, so a repeat with 1,000 members that shared 500 numbers was refused again, as a tester of the fix found. It begins at 2 million, as before.

**In Rust,** a serializer [sees a collection's type](reordered-lists.md). A first task with a hash table is written again, with the members in the order of their hashes, and a map's in that of its keys'.
So its tables have the same order too. The test is `a_first_task_has_the_same_bytes_whatever_the_order_of_its_hash_tables`.
A tester of the fix got a wrong answer from that: a map that was written as a column of keys and a column of values had each sorted by itself. Now a task is sorted only if a repeated member changes nothing in any of its hash tables.
The test is `a_first_task_keeps_a_maps_keys_in_step_with_its_values`.
A tester of that fix found two more. A map's values had the map's own place, so a `HashMap<String, String>` was taken for a text and not sorted, and a copied one with a fixed seed was refused. They now have their own.
And a position in a hash table, written beside it, arrived as another member if it was 0, which a repeat does not move. The sorted task is now read back too, and used only if it is the same.
The tests are `a_map_of_texts_is_known_for_a_map` and `a_first_task_keeps_what_a_place_in_its_hash_table_stands_for`.

**In Python,** testers of the fix found four more. A subclass of `set` is now ordered too, and so is a set among a notebook's definitions. Tables are ordered by a hash of what they hold, which costs a question to the home of each that is in a set.
And a `submit` that is refused for its name tries the other forms of the same job, shipped or not, which may put its program in vain.
The tests are `test_a_submit_can_be_repeated_with_any_set_whether_or_not_it_is_shipped` and `test_a_notebook_that_runs_again_gets_its_job_whatever_the_order_of_its_sets`.

**A cell that ran again** was refused too, as a tester of the Python client found: its code had the cell's number, and `marshal` notes which objects have other references. A cell is now named by its text, and marshalled without those notes.
The test is `test_a_cell_that_runs_again_gets_its_job`.

**What is left.** A Rust hash table that hand-written code has copied into a list or a text, that is not read as one, or that is in a task over 2,048 levels deep or with so many kinds of them that trying each would read 64 MiB. In Python, a subclass of `set` that pickles itself or is among a notebook's definitions, and sets whose members refer to each other or share so much that it takes over 2 million steps to order them, and four more for each byte of the task.

**Regression tests.** `test_a_script_that_runs_again_gets_its_job_whatever_the_order_of_its_sets`, `test_an_empty_buffer_beside_a_set_changes_no_argument`, `test_a_submit_can_be_repeated_with_a_set_whose_members_share_their_axioms` and `test_members_of_a_set_that_share_much_take_little_memory`.

**Cost.** A `submit` whose task has a set takes some microseconds for each of its objects.
