# Callers that knew a job from before its rewind

**Found by** a model that tested backups, `suspend` and `resume` on real processes. A model that read the code had foreseen the first.

| how it showed | the cause | the fix |
|---|---|---|
| A protected `run` failed 5 minutes after a rewind, for a client that was there. | Each reader of a query had to look the job's present id up, on 16 lines, and the one for absent clients did not. | Requests and queries are led to the present id [in one place](../../crates/bank/src/bank/rewind/ids.rs), waiting ones after each entry. |
| A job of `run` outlived its client once its home was written off. | The stand-in had no patience, and a job whose account had closed was not watched. | It has, and a job is watched for as long as it may go back. |
| A reader got `NotFound` in the middle of results from before the protection. | Its page named the old accounts of their tables. | It fetches the page again, once for all results of it. A lemma is fetched again by its key. |
| A stranded job did not fail for its deadline while its place could not be read. | Only the making of an understudy looked. | The home keeps a stranded job's deadline. One that is only unconfirmed may have been done in time, so it fails when a client tries to take it back. |

**Cost.** A reader that must fetch again waits for the verdict, like any reader of a protected job.

**Tests.** In the simulator, `a_job_that_ends_with_its_client_outlasts_its_patience_after_a_rewind`. The stories `a_job_that_ends_with_its_client_still_does…` and `a_stranded_job_fails_for_its_deadline…`, and `results_that_were_fetched_before_a_rewind…`.
