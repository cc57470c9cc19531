# Settings inside packages stayed behind

**What happened.** `mp.dps = 40` in a main block was lost. So was a precision that a script's top took from the environment, and a variable of the user's compiled module. Each job was `done` with other numbers.

**What found it.** A model that tested the clients. The first case was a stated rule.

**The cause.** Only the user's own Python modules were compared.

**The fix.** A setting is what the user's texts assign inside a package, what a plain setter that they call stores, or what one of a few known getters gives. Its value at `submit` is set in each process, when that imports the package. Other changes to the environment travel as short digests, since they may be secrets, and fail a task that reads them. We had planned to compare all of packages' scalars and refuse any difference. But `logging.basicConfig` in a main block and each package's own flags would then fail sound jobs. State that neither an assignment nor a known getter shows is [still lost](../../docs/known-issues.md).

**Cost.** Each of the user's files is parsed once in each client.

**Regression tests.** `test_a_task_agrees_with_its_script` and `test_a_task_that_cannot_agree_with_its_script_says_why`.
