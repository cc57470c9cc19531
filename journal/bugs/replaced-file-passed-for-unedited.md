# A file that was moved into place passed for unedited

**Who found it.** A model that tested the check for edits without a reload.

**What happened.** After `mv theory.next theory.py`, the workers ran the new top, and the job had unsat for sat. So it had after an edit that came before `import allback`.

**Why.** The check went by a file's time of writing, which `mv` keeps, and began with this package's import.

**The fix.** It goes by the time of the last change of any kind. A module that came before this package counts from its process's start, or from its bytecode if that is younger.
A `touch` or a `chmod` counts as an edit. Without bytecode, so does writing a module and then importing it before allback. Either matters only if its top uses an unknown package, and a reload cures it.

**Test.** "an older file in its place", and `test_an_edit_counts_that_came_before_this_package`, in `python/tests/test_other_imports.py`.
