# A module that a task imported was not compared

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** The client had depth 9 from its environment, and the worker ran with 3.

**Why.** A late module was exempt if it shared any object with an earlier one, since tasks may have changed that. `from __future__ import annotations` was enough.

**The fix.** No module is exempt. A second digest takes each shared object as it was first digested, and either may match. To drop the exemption alone would have failed any task that fills a cache and then imports a module which names that cache. A worker now keeps those objects alive.

**Test.** `test_a_late_module_is_compared_whatever_it_shares_with_an_earlier_one` in `python/tests/test_long_lived_workers.py`.
