# An element of one of sympy's rings could be neither spawned nor returned

**What happened.** A sound job failed with pickle's error.

**What found it.** A model that tested the fix for sympy's objects.

**The cause.** Children and results are first pickled in the usual way, which raises for these before their own way is tried.

**The fix.** Any error there leads to the long way, which raises it again if it must.

**Regression tests.** `test_an_element_of_a_ring_can_be_spawned_and_returned`.
