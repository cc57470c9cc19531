# A worker ran other code of a package in the same version

**Who found it.** A model that tested the clients.

**What happened.** The distribution `acme-logic` has the module `logic`. A worker with an older build gave "no proof".

**Why.** Its files were compared only if the distribution's own name had been imported.

**The fix.** A distribution counts if its record has a module that the client has loaded or that the job imports. A client reads each record once.

**Test.** `test_a_package_of_the_same_version_must_have_the_same_code` in `python/tests/test_other_imports.py`.
