# Terms that keep their hashes were still found in no set

**What happened.** A later client found a result in no set if its class was a dataclass with slots, had a helper for its hash, or kept a number of over 63 bits. A child's argument whose hash was made of a class or of `None` was found in no set on another worker.

**What found it.** A model that tested the Python client.

**The cause.** A class counts only if one method both calls `hash` and stores, and if it has no `__setstate__` or `__getnewargs__`. Pickles from a process with equal hashes of texts are not looked at.

**The fix.** The statements that made the hash [run again where it arrives](../kept-hashes.md), once the writer has seen that they give its very number. An earlier fix ran constructors, [changed sound objects](mending-changed-sound-objects.md), and was undone.

**What remains.** A hash that no such statements make: `known/calls/kept_hashes_are_overlooked.py`.

**Regression tests.** `python/tests/test_kept_hashes.py`.
