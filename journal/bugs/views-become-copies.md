# A view of a changed dictionary arrives as a copy

**Found by** a model that tested the Python client.

**How it shows.** A task adds a key, and neither a `MappingProxyType` nor a `keys()` in a variable shows it. A row of an `np.matrix` was once seen to be detached too.

**Cause.** cloudpickle's reducers for views copy the items.

**Fix.** [A view's part is what it shows](../values.md#views).

**Regression tests.** `python/tests/test_as_it_was.py`.
