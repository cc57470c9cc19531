# Mending kept hashes changed sound objects

**What happened.** After a fix for [overlooked hashes](kept-hashes-were-overlooked.md), in children's arguments and in results:

- Objects that store `hash(self.id)` arrived with other ids.
- A set of bits arrived empty.
- Reading a result ran a constructor, which replaced an entry in the client's table of symbols.
- A clause with an attribute `id` could not be read.
- A part that has no hash failed the job with `TypeError`.

**What found it.** A model that tested that fix.

**The cause.** `hash(n) == n`, so an id or a mask looked like a kept hash. An attribute named `id` or `type` looked like the builtin, and so like an address. The new instance got the old numbers before it was compared, and so was always equal. A pickle with a path to respell was mended even if its maker had hashed texts alike.

**The fix.** That fix is undone. Narrower guesses would still have run constructors in every task. A path no longer causes mending. If two attributes equal the hash, the new instance must be equal as it is, so a later client gets an error and not other ids.

A later client still mended by the constructor, with all its effects. Now [it refuses the number](../kept-hashes.md), unless the class has a `__reduce__`.

**Regression tests.** `python/tests/test_kept_hashes.py`.
