# A task in JSON read another table than it was given

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** Python passed a part of a Rust result to a `json_task`, beside a table of its own. The checker read the formula in the model's place.

**Why.** [The reference had become a dict](python-lost-a-rust-results-table.md), and in the new payload its index named the new task's first table. Results were checked for that, and tasks in JSON were not.

**The fix.** Python now has the reference itself. A task in JSON that has tables is also refused if it has more mentions than tables, which covers Rust's `DynamicTask::json`. For that, such a task is parsed into a value once.

**Test.** `a_task_in_json_takes_no_reference_that_was_read_as_plain_data` in `payload/tests.rs`.
