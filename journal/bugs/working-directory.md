# A task that changed the working directory made workers delete pinned tables

**Found by** a review of f82361c.

**How it showed.** Workers had a relative `--dir`, as in the docs, and a task worked in a scratch folder for a moment. Of 60 copies of pinned tables none was left.

**Cause.** The store resolved its paths at each call. A pack that was not found was taken for lost with all its copies, and was then deleted as empty, by which time the path led to it again.

**Fix.** The data folder, the cache folder and the temporary folder are made absolute when the store starts. And nothing is deleted because it was not found: it is
[set aside](passing-read-errors.md). Credentials are read, and the command for a restart and the folder for programs are fixed, before any task runs. Replicas and the commands run no tasks.

**Test.** `keeping::a_change_of_the_working_directory_moves_no_folder` in `crates/store/tests/tables`. **Cost:** none.
