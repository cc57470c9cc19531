# A protected job's place moved, or could never be used

**Found by** a model that tested backups, `suspend` and `resume` on real processes.

| how it showed | the cause | the fix |
|---|---|---|
| A script changed its working folder, and its job could not go back. | Each backup and rewind resolved a relative place anew. | It is made absolute as it is named. An S3 place keeps its server and region if the variables later name others, but takes new keys for the same server. |
| `submit` accepted a place where another job's first backup had been killed, and no backup ever succeeded. | It looked only for a manifest, while a backup also refuses another job's claim. | Both make the same check. |
| Two fresh clusters drew the same era. By the code, each would go back to the other's backup of a job that both had resumed. | An era was a hash of the job's id and the log's position. | It also has the numbers that the bank and the cluster drew at random. |

**Tests.** `a_place_stays_where_it_was_when_it_was_named`, the end of `a_failed_backup_is_told_of…`, and the story `two_clusters_with_one_history_draw_different_eras`.
