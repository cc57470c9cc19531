# A path that a shipped prover passed on led nowhere

**What happened.** A child got `$PWD/problems`, ran after its worker was lost, and counted no files.

**What found it.** The model that gave Python's copies one path, by reasoning.

**The cause.** Each worker has its own copy of a prover, since that may write among its files.

**The fix.** In what a prover says, the worker puts one text in place of its folder. A prover that gets this in arguments or results finds its own folder there. The bytes of a table are never changed.

**The cost.** A search of each line. A client reads `/.allback-own-folder` in such a result.

**Regression tests.** `test_a_prover_finds_its_files_by_a_path_that_it_has_passed_on`.
