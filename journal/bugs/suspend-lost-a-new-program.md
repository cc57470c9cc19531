# A suspend lost a new program

**Found by** a model that checked a record of clients' requests.

**How it showed.** `retry --program` succeeded while `suspend` wrote the tables. The resumed job was `done` in the old program.

**Cause.** A part of a cut that is copied no longer watches for changes, since the job is paused. But a user can still change it.

**Fix.** A `retry` or a new program spoils a cut that is to end the job, and is refused once the job is ending as suspended.

**Test.** `a_retry_or_a_new_program_is_either_in_the_cut_that_ends_a_job_or_refused`.

**Cost.** A new refusal. `suspend` starts over.
