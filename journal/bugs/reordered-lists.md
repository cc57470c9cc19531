# A task got its list in another order

[A later design](../serde.md) has replaced the reading back of every task and the tries of results, and ended what this page calls open.

**Found by** the author of [the check that reads tasks back](misread-values.md), by reading.

**How it showed.** A hand-written `Deserialize` turned a list round. The task got `[2, 1]` for `[1, 2]`, and the job was `done`. So did one with a reordered text, if it also had a `HashSet` inside another text.

**Cause.** A sound `HashSet` comes back in another order too, so order counted in no list. And one text whose order was left to chance excused all of the task's.

**Fix.** Order counts in every list, unless it is known to be a hash table. Serde gives a collection's iterator to the serializer, and the name of its type shows those of the standard library and of `hashbrown`,
with any hasher, also behind `map`, `cloned` or `copied`. A list or a text that says nothing of what it is may still be a copy of one. It is excused if it has another order at another reading, and that now excuses only its own place in the task.
The same goes for a map.

**A tester of the fix** found that it refused sound tasks: a set with a fixed seed that its own code copies into a `Vec` or writes in a loop, and any copied set whose members differ only in their own order, such as permutations.
And a map that was written in a loop could still be read in another order. Now, where the order has changed, the task is written again with one member twice. If no more members arrive, that place is a set or a map, and its order does not count.
The same is assumed of a map that then cannot be read, and never of an `IndexMap` or `IndexSet` whose iterator is given.

**A list that a task keeps** was then excused too, if its `Deserialize` passed it through a set. But a copy is made only to be written, so a `Vec` or `VecDeque` that lies in the task's own memory is none, and the task's code sees its order.
Such a field is now never excused: `a_task_is_refused_if_a_list_that_it_keeps_would_be_reordered_by_a_set`. The same goes for a field that points straight to a list or a slice, by a `Box`, `Arc`, `Rc` or `Cow`: `a_task_is_refused_if_a_list_that_it_points_to_would_be_reordered_by_a_set`.
One in a struct behind a pointer or in a collection, or that hand-written code writes, cannot be seen to be the task's by its address.
To write the task again from inside, and compare addresses, would show those, but would deadlock on a field under a `Mutex`.
A tester of the fix found that it refused a sound task now and then: equal sets in such a list may swap their orders, which shows only at the list. So it is read on, until those are seen to move themselves. Any other list whose members differ in more than such sets had been refused in that way before.
The test is `a_list_of_equal_sets_is_accepted_though_they_may_swap_their_orders`.

**What no check can do.** Take a set that its own code copies into a list, and any other list whose `Deserialize` passes it through such a set. They make the same calls to serde, with the same bytes, at every reading.
They differ only in whether the task's code cares, so a check must refuse both or neither. We accept both, since that `Deserialize` has asked for a set: see `known/programs/list_read_through_a_set.sh`.
A text has no members to repeat, and a bag keeps its repeats, as does a `Deserialize` that sorts. Those are refused. It does not help to read back twice, and accept an order that settles: a `Deserialize` that sorts settles too, and a set of two that collide in its last
bucket turns round at each reading. Nor can a type's own equality be had, since a task need not have one.

**Tests.** `a_task_is_refused_if_a_list_would_come_in_another_order`, `a_sound_task_is_accepted_whatever_the_order_of_its_hash_tables` and the three that follow it, in `allback/src/payload/tests.rs`.

**Cost.** A bag or a multimap with a fixed seed that hand-written code writes out flat used to be accepted, and can now be refused. The error says what to do. So can a `Deserialize` that sorts on purpose, also by way of a set.
A task with a copy of a hash table is read back five times or more, in place of once.
