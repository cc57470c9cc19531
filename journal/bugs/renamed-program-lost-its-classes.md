# A job's new program could not read its tasks under another file name

**Who found it.** A model that tested `retry --program`.

**What happened.** `old.py` was mended as `new.py`. Each parked task then failed with `No module named 'old'`.

**Why.** A pickle names a class by its module.

**The fix.** In a job's new program, a class of a module that does not exist is taken from the program's file, if that defines it. A module that does exist is still imported, so the old file must not lie beside the new.

**Test.** `test_a_new_program_under_another_name_reads_the_objects_of_the_old` in `python/tests/test_programs.py`.
