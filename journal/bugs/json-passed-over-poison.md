# `json` wrote null for a path

**Who found it.** A model that tested the clients, by writing an ordinary program that broke a rule of the manual.

**What happened.** `json.dumps(SETTINGS, default=lambda _: None)` gave null for an absolute path, and the job was done.

**Why.** That text cannot travel, and has poison in its place. The compiled encoder asks a value only for its type.

**The fix.** In a job, `json` fails where it would hand poison to `default`. No hook serves other compiled code, so a job with pandas or an unknown package loses the whole variable that has such a text. z3 takes no dictionary, and is exempt.
We did not lose it in every job: one absolute path on a command line would take all its other options along. Nor did we make the poison a text, since compiled code would then open the client's path on another machine.
A package's compiled code can still pass over a module's poisoned variable, if it is given `vars(module)` itself.

**Test.** The three cases that "would pass over", of `test_a_task_agrees_with_its_client_or_is_refused` in `python/tests/test_other_imports.py`.
