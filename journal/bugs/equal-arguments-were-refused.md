# Equal arguments were refused as a repeat

**Who found it.** A model that tested the clients, by sending a goal through JSON.

**What happened.** A list with one text twice was another job than the same list with two equal texts.

**Why.** A pickle shows which objects are one.

**The fix.** `submit` writes equal texts and bytes as one object. Lists and tuples are left alone, since a task can tell one from two. The first version joined tuples too, and a model that tested it had a subterm that was found by `is` replaced everywhere. Each `submit` now takes the slow pickler, at some microseconds for each object. `run` does not.

**Test.** `test_equal_arguments_have_the_same_bytes_whichever_texts_they_share` in `python/tests/test_repeats.py`.
