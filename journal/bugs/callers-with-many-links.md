# A client or a watcher could take gigabytes of a leader's memory

**Found by** a tester of the operator's tools, after [an earlier fix](callers-filled-a-bank.md).

| How it showed | Cause | Fix | Test, in `caller_stories.rs` |
|---|---|---|---|
| One frame took 1.8 GiB and 1.5 s. | Any message was decoded before its sender's role was looked at. | A client's frame of over 2 MiB must be a commit. | `a_clients_large_frame_is_decoded_only_if_it_is_a_commit` |
| One commit stalled each replica for 0.3 s. | Its dropped tables had no limit. | They have that of the kept ones. | `a_client_that_drops_more_tables_than_any_could_is_fenced` |
| 150 identities' commits of 14 MiB took 1.7 GiB, and held up the workers'. | Nothing weighed what gathered for the log. | Beyond 64 MiB of clients' commits, the link of another large one is closed, and its client sends it again. | `clients_large_commits_wait_for_the_log_at_their_senders` |
| A watcher's 400 links were answered with 3.5 GiB at once. | The allowance was for each link. | Each role has one too, and links take turns. | `all_watchers_share_one_allowance_of_answers_and_take_turns` |

**Cost.** The readers of one role get at most 64 MiB in 50 ms. A crowd of clients with large submits may have to call twice.
