# A view of a changed dictionary arrives as a copy

**Found by** a model that tested the Python client. **It is open,** and no fix was tried.

**How it shows.** A task adds a key, and neither a `MappingProxyType` nor a `keys()` in a variable shows it. A row of an `np.matrix` was once seen to be detached too.

**Cause.** cloudpickle's reducers for views copy the items.

**Test.** `known/programs/views_become_copies.sh`.
