# A silent place held up workers and commands

**Found by** a model that tested faults outside the cluster.

**How it showed.** Workers that could not reach S3 spent their whole notice on trying. A mount that hung for them held up a resume for 21 minutes, and after some tries no large table of any job could be saved. One request that met silence, or status 400, failed a backup.

**Cause.** The only bounds were the library's and a minute for each object, at each of three workers. Files were opened on the threads that move all tables. The library repeats neither of those requests.

**Fix.** A worker has 3 s to reach a place and 30 s for a file, on up to 32 threads that do nothing else. The client bounds each call too, and tries a request to S3 three times, with growing patience.

**Test.** `one_bad_request_is_tried_again`, `a_worker_soon_gives_up_on_a_server_that_it_cannot_reach` and `a_hung_mount_takes_a_bounded_number_of_threads_and_none_of_the_runtime`.

**Cost.** One more request for each errand. On a line that takes over 42 s for the objects under way, the first are sent twice.
