# Terms that keep their hashes were still found in no set

**What happened.** A later client found a result in no set if its class was a dataclass with slots, had a helper for its hash, or kept a number of over 63 bits. A child's argument whose hash was made of a class or of `None` was found in no set on another worker.

**What found it.** A model that tested the Python client.

**The cause.** A class counted only if one method both called `hash` and stored, and if it had no `__setstate__` or `__getnewargs__`. Pickles from a process with equal hashes of texts were not looked at.

**The fix.** Values decide. An attribute keeps a hash if it equals the object's, and a class has its own way only if a trial copy gets a new number. Every reader of arguments and results mends such objects by their constructors, so `submit` now accepts them too. A class's code, with its helpers, still decides whether one that cannot be mended is refused, and whether addresses are suspected: a mask of bits or a drawn key looks like a kept hash.

**The cost.** Arguments with objects take a call of Python for each class, and a look at each object if a class stores hashes. Those that need mending are read by Python's slow unpickler, and their constructors run again.

**Regression tests.** `python/tests/test_kept_hashes.py`.
