# A program passed a deadline to its task

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** `client.run(program.solve, 1, deadline=60)` failed with an unexpected keyword.

**Cause.** The client asked the signature of a stand-in, which takes any keyword.

**Fix.** Each kind of task says which keywords it has, or that it cannot tell, and then the call is refused. A `Program` reads them from the `def` in its file. To refuse always would have broken each sound program whose task has a `weight`.

**Test.** `test_a_keyword_is_the_jobs_unless_the_task_takes_it`.
