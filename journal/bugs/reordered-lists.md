# A task got its list in another order

**Found by** the author of [the check that reads tasks back](misread-values.md), by reading.

**How it showed.** A hand-written `Deserialize` turned a list round. The task got `[2, 1]` for `[1, 2]`, and the job was `done`. So did one with a reordered text, if it also had a `HashSet` inside another text.

**Cause.** A sound `HashSet` comes back in another order too, so order counted in no list. And one text whose order was left to chance excused all of the task's.

**Fix.** Order counts in every list, unless it is known to be a hash table. Serde gives a collection's iterator to the serializer, and the name of its type shows those of the standard library and of `hashbrown`,
with any hasher, also behind `map`, `cloned` or `copied`. A list or a text that says nothing of what it is may still be a copy of one. It is excused if it has another order at another reading, and that now excuses only its own place in the task.
The same goes for a map whose iterator is given. One that hand-written code writes entry by entry is nearly always a hash map, so its order does not count, as in JSON.

**What no check can do.** Take a set with a fixed seed that its own code copies into a list or a text, and a list whose `Deserialize` puts it in the order of such a set. They make the same calls to serde, with the same bytes, at every reading.
They differ only in whether the task's code cares, so a check must refuse both or neither. Nor does it help to read back twice, and accept an order that settles: a `Deserialize` that sorts settles too, and a set of two that collide in its last
bucket turns round at each reading. We refuse both, since an error at the call is better than a wrong answer.

**Tests.** `a_task_is_refused_if_a_list_would_come_in_another_order` and `a_sound_task_is_accepted_whatever_the_order_of_its_hash_tables`, in `allback/src/payload/tests.rs`.

**Cost.** A set with a fixed seed that hand-written code copies into a `Vec`, or writes in a loop, used to be accepted and can now be refused. The error says what to do. So can a `Deserialize` that sorts on purpose.
A task with such a copy of a `HashSet` is read back five times or more, in place of once.
