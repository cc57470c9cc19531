# Passwords and keys travelled with a job

**What happened.** Every client and worker could read a password of the script's main block that only another function named, one in the cell that defined a task, keys in PEM after attributes or in JSON, a zipped package's `.env`, and the cluster's own key in a notebook's saved output.

**What found it.** A model that tested the clients.

**The cause.** All of a script's functions shared one queue of what they name. A function was sent with its whole cell. A key counted only at a file's start, and a zip travelled as it was.

**The fix.** What travels is worked out from the tasks and the other modules. If the script's code looks names up, as by `globals()`, all its functions count. A function takes only its own lines. A whole key counts anywhere in a text that is not code. A zipped package's hidden members and keys are blanked, so that to read one is an error: without them a task would take them for missing.

**Cost.** A script's function that a task reaches only through a package's registry no longer brings the main block's variables. A use of those fails and names them.

**Regression tests.** `test_secrets.py`, `test_a_zipped_package_travels_with_its_data_unless_it_has_a_key` and `a_key_is_known_anywhere_in_a_text_but_a_mention_of_one_is_not`.
