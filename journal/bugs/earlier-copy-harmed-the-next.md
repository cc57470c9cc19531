# An earlier copy of a job could harm the next

**Found by** a model that tested outside systems, by reading and with a mock.

**How it showed.** A new copy reused old objects, so a purge by age could damage one that was an hour old. And an old object that could not be read, as in an archive, failed every new `suspend` at that place.
The same model saw that with virtual hosts, objects went to `//prefix`.

**Cause.** A reused object kept its date. Only a missing or wrong one was written anew. The endpoint got a last slash.

**Fix.** A reused file gets the present time, and an object in S3 is uploaded again once it is an hour old. If anything of the earlier copy cannot be read, none of it is reused. The slash is dropped.

**Cost.** Regular backups to S3 upload each table once an hour. They downloaded it each time already. A place that hangs takes one more timeout to fail.

**Tests.** `an_object_that_is_reused_is_as_young_as_its_new_copy`, `an_earlier_copy_that_cannot_be_read_is_not_reused` and `a_virtual_host_gets_its_objects_under_the_prefix`.
