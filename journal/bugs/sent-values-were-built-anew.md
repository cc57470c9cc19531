# Some values changed on their way to a task

**What happened.** Subclasses of `OrderedDict`, `deque` and `Decimal` ran their constructors twice. A typed `memoryview` became bytes, a `WeakSet` was empty, and `np.nan` and `argparse.SUPPRESS` lost their identity. Each process drew alike from one `SeedSequence`. A hash of an address in a `cached_property` passed. Two keys with their own `__eq__` were one goal.

**What found it.** A model that tested the clients.

**The cause.** These took pickle's usual way, or were missing from a list.

**The fix.** The first are sent past the user's methods, with their format, kept alive or by name. Their digests stay the same, since saved jobs have those. The last three are refused.

**Cost.** A goal's key with its own `__eq__` raises `TypeError`.

**Regression tests.** `test_whole_scripts.py`.
