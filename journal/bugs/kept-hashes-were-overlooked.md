# Terms that keep their hashes were still found in no set

**What happened.** A later client found a result in no set if its class was a dataclass with slots, had a helper for its hash, or kept a number of over 63 bits. A child's argument whose hash was made of a class or of `None` was found in no set on another worker.

**What found it.** A model that tested the Python client.

**The cause.** A class counts only if one method both calls `hash` and stores, and if it has no `__setstate__` or `__getnewargs__`. Pickles from a process with equal hashes of texts are not looked at.

**The fix.** [Every reader checks the number](../kept-hashes.md), and refuses what it cannot work out. An earlier fix took each attribute that equals its object's hash for a kept one, and had every reader of arguments and results mend it by the constructor. That [changed sound objects](mending-changed-sound-objects.md), which is worse, and was undone. So was [a second](../kept-hashes.md), which ran no constructor. Neither a value nor the names in a class's code prove that a number is a kept hash.

**Regression tests.** `python/tests/test_kept_hashes.py`.
