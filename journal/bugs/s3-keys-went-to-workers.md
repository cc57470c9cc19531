# A client's keys for S3 went to every worker

**Found by** models that tested the guards and the operator's tools.

**How it showed.** Long after a backup, another client's task found the secret key in its worker's memory. A password in `AWS_ENDPOINT_URL` was in the worker's debug log too.

**Cause.** Each errand carried the keys and all settings.

**Fix.** The client signs each request, and workers get only those and the settings that are no secret. An object is named by its hash, so a worker first tells the client that name. The endpoint loses its password, for which S3 has no use.

| option | |
|---|---|
| Wipe the keys after use | Copies stay in the buffers of TLS and the library, and a task can look meanwhile. |
| Temporary keys for the prefix | Not every server or role can make them. |
| All bytes through the client | Too slow for a notice. |
| **Signed requests** | Chosen. A task that steals one can read or spoil that one object until it expires. `resume` would notice the latter. |

**Cost.** For S3, a worker reads and hashes each piece twice, with three more round trips. With encryption that the client asks for, or S3 Express, tables go through the client. Neither was measured.

**Tests.** `a_worker_is_told_no_secret_and_can_write_only_what_its_pass_names` and the one after it.
