# `put_object` is fenced by its client's move

**Found by** a model that tested the clients. **It is open,** and no fix was tried.

**How it shows.** With the first bank paused, a healthy client's `put_object` raises `Fenced` after 2 s, where `put` succeeds.

**Cause.** A client without references ends its identity to move to another bank, and this call cannot outlive one.
To repeat it would be wrong: if the first try was logged, its clean-up would run under the second's reference. The client would have to move before it asks.

**Test.** `known/calls/put_object_is_fenced_by_a_move.py`.
