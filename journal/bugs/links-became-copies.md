# Links became copies, and a shipped folder hid the files beside the code

**What happened.** `os.walk` counted 8 of 5 problems. With two links upwards, `submit` had no end. With `ship=FOLDER`, a task found 0 of 3 problems.

**What found it.** A model that tested the clients.

**The cause.** Every link was followed. And the shipped folder marked the code's own as complete.

**The fix.** Links wait until their folder has been added, and stay links if their targets have travelled. The shipped folder is laid over the code's.

**Cost.** With `ship=FOLDER`, the code's folder travels by the usual rule too.

**Regression tests.** `links_in_a_circle_end_and_stay_links`, `test_a_task_agrees_with_its_script` and `test_a_folder_that_is_shipped_hides_no_file_beside_the_code`.
