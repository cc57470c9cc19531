# State that a call had set inside a package stayed behind

**What happened.** After `mimetypes.add_type`, `locale.setlocale`, `-W error` or `random.seed`, a job was `done` with another answer than its script.

**What found it.** A model that tested the clients.

**The cause.** Only assignments, plain setters and a few packages' settings were looked at.

**The fix.** More settings travel, and `submit` [refuses the rest](../known-packages.md).

**The cost.** A job fails after such a call even if its answer would not depend on it. After an unused seed, each task compares the generator's state.

**Regression tests.** `test_package_state.py`.
