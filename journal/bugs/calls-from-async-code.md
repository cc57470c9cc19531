# Calls from async code hung for ever

**Found by** a tester of the clients.

**How it showed.** Under `#[tokio::main]`, a loop of `submit` and `wait` hung at its 43rd job. A task that called `flush` inside a runtime of its own hung at the 129th call, and its job never ended.

**Cause.** A call polls Tokio's channels on its caller's thread. Inside a task of Tokio that spends a budget of 128, which is renewed only when the task yields.

**Fix.** Every call waits outside that budget.

**Test.** `api::calls_work_from_async_code`.

**Cost.** None. A call still blocks its thread.
