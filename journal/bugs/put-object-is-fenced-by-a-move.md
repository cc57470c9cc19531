# `put_object` was fenced by its client's move

**Found by** a model that tested the clients.

**How it showed.** With the first bank paused, a healthy client's `put_object` raised `Fenced` after 2 s, where `put` succeeded.

**Cause.** A client without references ends its identity to move to another bank, and this call cannot outlive one.
To repeat it would be wrong: if the first try was logged, its clean-up would run under the second's reference.

**Fix.** The call first has an empty request answered, through any move, and then keeps its client at that bank.

**Cost.** One more commit. If the bank goes down after that, the call waits for it, as a client with a reference does.

**Test.** `test_an_object_is_put_while_the_first_bank_is_down`.
