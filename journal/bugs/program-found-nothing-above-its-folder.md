# A program found nothing above its folder

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A `Program` in `src/` listed `../data`, and was `done` with 0 of 3 problems. `data` refused that folder. A prover's folder had the same gap.

**Cause.** Such a copy had the program's folder at its top. So `..` was the worker's own folder around the copy, which nothing watches.

**Fix.** Each file lies under its whole path, with placeholders around it, as for a shipped task: [one way in](../one-way-in.md). `data` may name any path. It costs the outline of the project at each `submit`, and a prover can no longer write in `..`.

The outline then listed the doors of other copies that lay near by, and a unit test of walks failed. An outline now keeps out of every copy.

**Test.** `test_a_folder_above_the_code_is_not_taken_for_empty`, `test_a_prover_does_not_take_a_folder_above_its_own_for_missing` and `nothing_in_another_jobs_copy_is_outlined`.

**That cost was large in a large project.** A prover of one file, in a checkout whose build had 33,000 names, took 8 s from `submit` to its verdict on an overloaded machine, where it had taken 0.14 s. Each worker makes those placeholders for each job.
Two end-to-end tests found that out by running out of time, and now each test's folder is a project of its own. To outline only the nearest names would be quick, but `find ../data` would then pass over a large folder in silence. So it now has the nearest names and [the folders that it mentions](../mentioned-folders.md).
