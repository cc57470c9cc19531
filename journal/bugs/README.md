# Bugs

Each says what happened, what found it, and what fixed it.

- [`Place::Away` tasks ran on their parent's worker](away-tasks-fed-back-to-their-parent.md).
- [A borrowed table was freed when the bank with all its credit was written off](borrowed-from-a-lost-bank.md).
- [Verdicts waited for the saves of many puts](late-verdict-after-puts.md).
- [A task crashed four workers, not three, if it was on loan](crash-on-loan.md).
- [A time limit ran out while its worker was crashing](limit-ran-out-during-a-crash.md).
- [Loans waited for names to be looked up](loans-waited-for-names.md).
- [A halt looked like a divergence](halt-looked-like-divergence.md).
- [A prover that was always killed was retried for ever, unseen](killed-prover-retried-unseen.md).
- [The newest job lost every tie for a slot](newest-job-lost-every-tie.md).
- [A chain of tables across banks was freed a round trip at a time](chain-freed-a-round-trip-at-a-time.md).
- [Callers could not find a leader that had been a spare](followers-kept-the-leader-secret.md).
- [A monitor halted a cluster that was restored from a backup](monitor-halted-a-restored-cluster.md).
- [A worker with one slot started two provers](one-prover-too-many.md).
- [Two workers with copies of one data folder fenced each other for ever](twins.md).
- [Every `submit --wait` ended as a fence](clients-never-said-goodbye.md).
- [Cancelling a job with millions of tables fenced its worker](cancel-fenced-its-worker.md).
- [A task that crashed other tasks' threads was never suspected](culprit-never-suspected.md).
- [A full log disk failed a job](full-log-failed-the-job.md).
- [One good task waited in a bank's surplus while every worker ran poor ones](good-task-starved-in-the-surplus.md).
- [A machine of 16 GB reported 29.7 GB of tables in memory](empty-index-passed-the-budget.md).
- [One hung disk blocked every put that met it](hung-disk-blocked-puts.md).
- [A table was lost before its repair began](lost-before-repair-began.md).
- [Each new leader restarted the grace before a repair](grace-restarted-by-each-leader.md).
- [A bank was lost because its spares tidied up before they listened](spare-swept-before-it-listened.md).
- [A worker that got notice while it restarted itself handed nothing over](notice-during-a-restart.md).
- [Running out of threads failed a job](no-thread-failed-the-job.md).
- [A pause made a task's context forget two things](pause-forgot-what-the-task-had-met.md).
- [A bank that was rolled back could return the same credit twice](second-history.md).
- [It could still close a job by way of a third bank](third-bank.md).
- [It could count a task as finished that nobody had run](renumbered-deliveries.md).
- [A table was freed because the home of the draft around it had been written off](draft-of-a-lost-bank.md).
- [A new job did not start while another kept the workers busy](new-job-never-started.md).
- [A commit or a batch that was too large was sent again for ever](refused-in-silence.md).
- [Tasks that each fitted in memory never finished](readers-livelocked.md).
- [A second job never started on a busy cluster](second-job-starved.md).
- [A leader crashed if it was deposed just as it would send a snapshot](snapshot-from-a-deposed-leader.md).
- [Nothing ran for seconds while a large ring of shared goals was told](no-task-while-a-ring-was-told.md).
- [A huge ring still took over 5 s on a busy machine](rings-waited-for-memory.md).
- [Nothing ran while one task's repeated waits crossed a link](repeated-waits.md).
- [A graph of goals was walked again for each ring in it](goals-walked-again-for-each-ring.md).
- [Each goal of a line copied the result that it passed on](each-goal-copied-its-result.md).
- [The search for rings stalled a leader by reading ahead](ring-search-read-too-far-ahead.md).
- [An offer waited behind its job's other work](offer-waited-behind-work.md).
- [A verdict waited for megabytes of results on a slow link between banks](results-on-a-slow-link.md).
- [A put asked for more workers when its table was saved already](no-copies-of-none.md).
- [A replica read all of its blobs before it served](start-read-every-blob.md).
- [A dead worker's tasks waited for late frames, a slow election and a whole lease](late-fences.md).
- [A bank without workers handed out its tasks at a trickle](trickle.md).
- [A split vote left a bank without a leader for over a second](split-vote.md).
- [Tasks ran twice in a new cluster, without any fault](strays-in-a-new-cluster.md).
- [A borrowed task ran anew, though nothing had failed](claim-to-a-bank-without-workers.md).
- [Tasks waited for ever on a worker that was cut off from other workers](tasks-waited-on-a-half-cut-worker.md).
- [A worker that was short of cores started a thread for every slot](threads-for-want-of-cores.md).
- [A line of nested tables crawled when the banks' disks were slow](ids-ran-out-on-slow-disks.md).
- [A table inside a kept stub was freed](unlisted-stub.md).
- [A replica that was restored from a snapshot diverged](restored-replica-diverged.md).
- [An explanation crashed the first bank's leaders in turn](explain-crashed-the-leader.md).
- [A table was freed under a live task, and stubs of unknown contents stopped all frees](stubs-of-unknown-contents.md).
- [A job was done, and a table in its results had no bytes anywhere](unsaved-taken-for-saved.md).
- [A flipped bit in `volumes` gave a wrong answer](damaged-blob.md).
- [A log that had lost its end was taken for whole](lost-end-of-the-log.md).
- [Damage to a record of the last 100 ms before a power loss was taken for a torn write](damage-before-a-power-loss.md).
- [Failed starts and failed snapshots filled a replica's disk](folder-grew-without-end.md).
- [A hold outgrew a commit, and wedged its worker](hold-outgrew-a-commit.md).
- [A healthy worker was shunned for a loan that it had passed on](forwarder-was-blamed.md).
- [Beside 32 long jobs, a new one never started](no-start-beside-32-jobs.md).
- [Turns began with the oldest job at each restart of a worker](turns-began-anew.md).
- [A job lost its turn whenever its only task could not be passed](turn-lost-to-a-pass.md).
- [A task that changed the working directory made workers delete pinned tables](working-directory.md).
- [A client could overwrite any table, and one table could have two contents](other-bytes.md).
- [One read error deleted a sound copy, and a dead disk was never repaired](passing-read-errors.md).
- [A save waited behind a repair, and its spares made it worse](starved-by-a-repair.md).
- [Tasks in memory filled a replica's disk](log-filled-the-disk.md).
- [Three waits that the rule for seated runs left out](waits-left-out.md).
- [A worker kept the memory of a million freed tables](memory-of-freed-tables.md).
- [A part of a cut outlived its suspension](overtaken-part-stayed.md).
- [A task of a partial job started when its home was written off](embargo-ended-with-its-home.md).
- [A slow repair began again for ever, and slow disks served nobody](slow-repair.md).
- [A job was taken for a repeat of one that had other tables](same-name-other-table.md).
- [Many small jobs that kept their lemmas crashed the first bank for good](a-mapping-for-each-small-job.md).
- [A rolled-back first bank took credit that came from a bank it had forgotten](forgotten-newcomer.md).
- [The tests of Ctrl-C failed in the background of a script](ignored-sigint-failed-tests.md).
- [Two tests failed now and then because of the tests beside them](tests-raced-each-other.md).
- [A test put its table before the bank knew of the third disk](test-put-before-the-third-disk.md).
- [The check ended its record before its census had seen the last files go](census-was-cut-off.md).
- [A folder that had just been closed was still in use](fork-kept-a-folders-lock.md).
- [A Python job ran old code, or another function of the same name](python-ran-other-code.md).
- [A Python job waited in silence for a worker that could not come](python-waited-for-no-worker.md).
- [Scopes that overlapped in a task's threads lost tasks](scopes-in-threads.md).
- [After a caught alarm, a shipped task was given another table's bytes](alarm-left-an-answer-unread.md).
- [Some calls ended otherwise in a shipped task](shipped-calls-differed.md).
- [Tags collided, results ended early, and a folder was left out](python-changed-values.md).
- [A prover's JSON ran code in whoever read it from Python](json-ran-code-in-its-reader.md).
- [Keys travelled with a shipped folder](keys-travelled-with-a-program.md).
- [A task's own processes hung its job](forked-children-of-a-task.md).
- [Python's `job.wait(1)` blocked while the first bank was away](wait-ignored-its-timeout.md).
- [A run that stopped because its put said so counted as finished](stopped-run-counted.md).
- [A suspended allocation held up its job](suspended-allocation.md).
- [Three allocations that Slurm ended failed a job whose task had child processes](signal-to-a-tasks-children.md).
- [A shipped Python job failed on a result of 300 KB](shipped-values-under-the-limit.md).
- [A worker that could not start a process for a moment failed a shipped job](shipped-prover-could-not-start.md).
- [A shipped Python task that had returned in time was replaced](shipped-run-in-time-was-replaced.md).
- [A Python worker restarted itself into an edited file](python-restarted-into-an-edit.md).
- [A Python task put other bytes than it had given](python-put-other-bytes.md).
- [A task's `multiprocessing` child ran a later edit](spawned-child-ran-an-edit.md).
- [Python's `run` deleted a job whose tables it had lost](run-deleted-what-it-had-lost.md).
- [Some results of a job that was done could not be read](results-that-could-not-be-read.md).
- [A script that ran again was refused its own job, if an argument was a set](repeated-submit-with-a-set.md).
- [An edited Python task ran its old code, in four more ways](edit-that-no-digest-showed.md).
- [Ctrl-C during `run`'s submission left the job running](ctrl-c-during-a-submission.md).
- [A caught panic in a scope swallowed other jobs' tasks](caught-panic-in-scope.md).
- [A resumed Slurm cluster did not find its allocations](slurm-folder-spelling.md).
- [Tasks and results arrived as other values](misread-values.md).
- [A task got its list in another order](reordered-lists.md).
- [A counter wrapped in silence](counter-overflow.md).
- [A worker ran the old build of a library](rebuilt-library.md).
- [A notebook's task got other values than the notebook had](notebook-values.md).
- [A module's state was taken for a cache, and stayed behind](notebook-state-stayed-behind.md).
- [A notebook's seed stayed behind](notebook-seeds.md).
- [What a notebook had changed before `import allback` stayed behind](changed-before-the-import.md).
- [Python's `results()` gave references that were void](results-read-ahead.md).
- [`explain` said that a running job had closed](explain-said-closed.md).
- [A task that killed its process group ended the restarts](guard-killed-with-its-group.md).
- [`revoke` cut off a healthy bank, or revoked nothing](revoke-took-the-wrong-credential.md).
- [Small ones in the commands](small-ones-in-the-commands.md).
- [`events` left out a bank without a word](events-left-out-a-bank.md).
- [Small ones in Python and provers](small-ones-in-python.md).
- [A prover's late line was credited to its next task](prover-late-line.md).
- [A prover that said `done` within its limit was replaced all the same](limit-ran-on-after-done.md).
- [Calls from async code hung for ever](calls-from-async-code.md).
- [A result with a long text could not be read by the type that emitted it](long-text-in-a-result.md).
- [A task that waited while it filled a scope left that scope empty](pause-left-its-scope.md).
- [A renamed field under `tag` or `flatten` was read as `None`](renamed-field-under-a-tag.md).
- [A client's made-up disks stopped the first bank for good](made-up-disks-stopped-a-bank.md).
- [A client or a watcher could take gigabytes of a leader's memory](callers-with-many-links.md).
- [A prover with an event loop lost most of its children](prover-output-did-not-block.md).
- [A claim that lapsed was counted nowhere](lapsed-claim-not-counted.md).
- [A stranger or a client could take what others need](callers-took-what-others-need.md).
- [`events --follow` missed events without a word](follower-missed-events.md).
- [A prover that died behind a filter hung its job](prover-died-behind-a-filter.md).
- [A prover that asked on without reading hung its job](prover-asked-without-reading.md).
- [A prover that was well within its memory was killed for it](prover-memory-counted-twice.md).
- [A job was `done` with easy goals given up](leak-was-charged-to-easy-tasks.md).
- [A Python `submit` kept its caller's tables](submit-kept-its-callers-frames.md).
- [A job that was half resumed claimed lemmas that it lacked](half-resumed-job-claimed-lemmas.md).
- [Three small ones in provers](small-ones-in-provers.md).
- [`submit --program` gave up at a fence](submit-gave-up-at-a-fence.md).
- [What a prover had started outlived its worker](prover-children.md).
- [Showing a task's arguments or error stopped its worker](user-code-beside-the-lease.md).
- [A spare gave one zone a majority of the seats](spare-made-a-majority.md).
- [`status` called an emptied replica healthy](emptied-replica-was-healthy.md).
- [Two sound replicas of three never elected a leader](majority-without-a-leader.md).
- [A replica that was stuck, replaying or without a disk looked well](useless-replica-looked-well.md).
- [A replaced replica never caught up under load](never-caught-up.md).
- [A bank whose disks were all slow elected no leader](no-leader-on-slow-disks.md).
- [Slow disks kept a bank without a leader, or a replica without its vote](slow-disks-after-two-syncs.md).
- [An entry never got through a slow link between replicas](slow-link-between-replicas.md).
- [A replica that was catching up could lose its vote, its progress or the bank's time](catching-up-was-fragile.md).
- [A worker that redialed while the log stood still was fenced](fenced-while-its-hello-waited.md).
- [A cancellation was never forgotten after two removals](stale-list-of-cancellations.md).
- [A cancel read a whole frontier from the disk](cancel-read-the-frontier.md).
- [The files of seen keys outlasted their 30 s](seen-keys-stayed.md).
- [Flushes, and the results that many jobs sent ahead, could fill a bank's memory](flushes-and-early-results-unbounded.md).
- [A table that was cached on disk was not checked when it was paged in](paged-in-unchecked.md).
- [A client kept 16 GiB of tables, whatever its container allowed](client-budget.md).
- [Mapped tables took every file descriptor](mapped-tables-took-every-descriptor.md).
- [The references inside tasks' tables had no limit](nested-without-limit.md).
- [On ext4 without a journal, a power loss could take confirmed copies](no-journal.md).
- [Jobs hung or failed for want of room that was there](room-for-tables.md).
- [Other users of a machine could read the data folders](folders-open-to-other-users.md).
- [A client's task could read the key that signs all credentials](task-read-the-authoritys-key.md).
- [Any user of the machine could run code in a `LocalCluster`](local-cluster-without-credentials.md).
- [One message from a client stopped a bank](one-message-stopped-a-bank.md).
- [A watcher stalled a bank, or filled its memory](watcher-stalled-a-bank.md).
- [A client kept a table from being freed, or a bank from retiring](client-blocked-a-free.md).
- [A stranger at one replica's address failed clients and starting workers](stranger-at-one-address.md).
- [A first task in JSON was rerun by another version after it had flushed](json-task-changes-version.md).
- [A table that was written off stayed so after its copies were back](written-off-table-stays-lost.md).
- [After a revocation, every worker needed the first bank](revocation-needs-the-first-bank.md).
- [A new bank that the workers could not reach took them all away](new-bank-swallows-workers.md).
- [With many tables, none was counted as short for 13 s after a worker had gone](short-count-is-stale.md).
- [A retired bank's tables were not counted as short, and an operator who went by that lost them](inherited-tables-not-short.md).
- [Just after a worker had left, none of its tables was counted as short](short-count-lagged-a-tick.md).
- [Two waits whose cause `status` and `explain` did not give](unnamed-waits.md).
- [A Python job that was submitted while its workers were away was shipped, and never ran](shipped-during-an-outage.md).
- [A folder of an earlier build was taken for damaged](versions-not-raised.md).
- [`up` never started again if it was killed while it made credentials](half-made-credentials.md).
- [`revoke` took the credential of a running replica whose bank had no leader](revoked-a-running-replica.md).
- [`status` counted no table as short though a failure domain was gone](short-tables-not-counted.md).
- [A disk that came back stayed written off](written-off-for-good.md).
- [`up` went on waiting for a bank that had been written off](up-waited-for-a-bank-that-was-written-off.md).
- [One address in `--join` that had passed to another bank shut callers out](address-of-another-bank.md).
- [While the first bank was down, healthy workers were sent away and arrived nowhere](evened-out-into-nothing.md).
- [A worker that restarted in place needed the first bank](restart-needed-the-first-bank.md).
- [Workers and clients never learnt that the first bank had moved](first-bank-moved.md).
- [One `unpin` deleted a pin that was made after it](unpin-applied-twice.md).
- [`suspend` kept a job paused for a table without a live copy](suspend-waited-for-a-table.md).
- [`resume --program` gave the old program's `done`](resume-gave-the-old-programs-done.md).
- [An earlier copy of a job could harm the next](earlier-copy-harmed-the-next.md).
- [A client's keys for S3 went to every worker](s3-keys-went-to-workers.md).
- [A cut between two banks kept a backup's job paused](backup-paused-by-a-cut-link.md).
- [A job whose `resume` was killed waited for ever](killed-resume-waited-for-ever.md).
- [A resume undid a new program, or a cancel](resume-undid-a-retry-or-a-cancel.md).
- [A resumed task did not wait for a larger worker](resumed-task-did-not-wait-for-a-larger-worker.md).
- [Another bank's outage failed a resume that was alive](outage-failed-a-live-resume.md).
- [A bit that flipped at a leader could change a lemma](lemmas-had-no-checksum.md).
- [A call took effect twice if its name had moved meanwhile](repeat-at-a-new-home.md).
- [`suspend` lost a checkpoint that had returned](suspend-lost-a-checkpoint.md).
- [Idle connections shut the status page](idle-connections-shut-the-page.md).
- [Other users' files in shared folders misled a worker](shared-folders.md).
- [Names and logs could forge lines on an operator's terminal](terminal-escapes.md).
- [`up` never returned if its worker was slow to fail](up-waited-for-a-slow-failure.md).
- [Puts that waited for a stopped bank stopped every job](puts-kept-their-slots.md).
- [More ways in which a Python job ran other code](python-ran-other-code-again.md).
- [A `tmpfs` that was mounted for one node was refused as its folder](own-tmpfs-refused.md).
- [Nothing ran while 50,000 nested scopes were lifted](deep-scopes-lifted-slowly.md).
- [A draining worker left under a running task](drain-left-under-a-run.md).
- [Nothing ran while the members of a huge scope went to the bank](huge-scope.md).
- [Nothing that was held back was freed while two banks were apart](two-banks-apart.md).
- [Cancellations piled up for a bank that was down](cancellations-piled-up.md).
- [A job hung for ever on a slow or shared link](slow-link-hung-a-job.md).
- [Wrong bytes of a cached table outlived the run that was voided for them](kept-wrong-bytes.md).
- [Puts held room on the disks while they waited for more](puts-held-room.md).
- [Runs that each put several tables crawled on disks with room for one run's](room-for-one-run.md).
- [Answers waited behind the list of all of a disk's tables](sweep-came-at-once.md).
- [Homes believed the last disk list of a bank that was down](disks-of-a-bank-that-is-down.md).
- [Holding disks to home's checksum made them need home](vetting-needed-home.md).
- [Tasks that asked a stopped bank for references stopped every job](references-kept-their-slots.md).
- [Runs that waited in their slots stopped every job, and starved the tasks that they waited for](waits-in-slots.md).
- [Callers got around their limits by having many of a thing](callers-filled-a-bank.md).
- [A revoked credential still got in, or learned a new secret](revocation-came-late.md).
- [A task could read a replica's folder that was made anew](new-folder-uncovered.md).
- [A bank could halt without anybody learning why](halt-told-to-nobody.md).
- [A bank that was added while another was down made keyed jobs hang](work-for-a-bank-in-doubt.md).
- [Results that came after a cancellation failed the job](late-results-failed-a-job.md).
- [Answers that overtook a cancellation failed the job](answers-overtook-a-cancellation.md).
- [A client's waiting threads spun, and heard no verdict](waiting-threads-spun.md).
- [A goal kept the proofs of all the ways that ended together](goals-kept-every-proof.md).
- [A premise that failed after a cancellation erased its results](cancellation-reached-the-graph-late.md).
- [Offers piled up while the first bank was down, and failed their job](offers-piled-up.md).
- [Waits piled up while the home of an outer scope was down, and failed their job](waits-piled-up.md).
- [The results of runs that never counted failed a job](uncounted-results-failed-a-job.md).
- [After a retirement, disks that had long been back counted as written off](disks-written-off-by-a-retirement.md).
- [A retirement failed a job, or made jobs wait for a bank that they had never been at](hand-over-without-looking.md).
- [Three things that misled an operator](misleading-figures.md).
- [A replica that was down as its bank was retired ran for ever](retired-replica-ran-on.md).
- [Clean-ups that were over a bank's limit were dropped](cleanups-were-dropped.md).
- [A bank that failed during the hand-over of another kept its scopes open](hand-over-held-up.md).
- [Tasks that moved to another queue filled a replica's memory](moved-tasks-stayed-in-memory.md).
- [Tasks that only another bank could run all went there at once](strays-went-all-at-once.md).
- [Tasks of many unknown types stopped a bank](many-unknown-kinds.md).
- [Readers piled up on their table's worker](readers-piled-up.md).
- [A restart of the workers failed a job that had tasks on disk](moving-tasks-counted-twice.md).
- [Tables that were put long into an outage waited for the bank that was down](old-ids-in-a-circle.md).
- [A bank that was down hid the disks of workers that had joined another](disk-hidden-by-a-down-bank.md).
- [`write-off bank` took a bank that was at work](healthy-bank-written-off.md).
- [Unique tasks of new jobs waited for a bank that was down and had never had a worker](keys-for-an-unused-bank.md).
- [A waiting spare lost its bank](spare-lost-its-bank.md).
- [A replica's new `--domain` was ignored](stale-seat-domain.md).
- [A lost bank's workers never joined another, if the first bank had moved since](stranded-after-write-off.md).
- [One SIGTERM to all of `worker --count` cut the drain short](echoed-signal.md).
- [A firewall between two banks held jobs, and `status` showed a healthy cluster](silent-cut.md).
- [A network that dropped IP fragments was far worse than one without UDP](fragments-dropped.md).
- [A worker that had been slow stayed out](recovered-worker-stayed-out.md).
- [The simulator excused any late run on a loan](orphans-excused.md).
- [A cancelled scope's frontier was dropped one task at a time](cancelled-frontier.md).
- [The members of many small scopes were read from disk only to be dropped](small-scopes-on-disk.md).
- [Millions of open scopes delayed the verdict after a cancellation](many-scopes-delayed-a-cancel.md).
- [A cancellation never caught up with a branch that went on opening scopes](cancel-never-caught-up.md).
- [Among many banks, a cancellation never caught up with a branch that forks](cancel-lost-to-a-tree.md).
- [One job's cancellations kept another job paused](pause-prolonged-by-another-job.md).
- [A wide task's scopes were opened only to be dropped](scopes-opened-to-be-dropped.md).
- [Nothing ran while a wide task's children were dropped](children-that-never-run.md).
- [The waits of a cancelled scope still crossed a slow link](waits-of-a-cancelled-scope.md).
- [Large tasks for a hungry bank were all copied in one entry](large-tasks-for-another-bank.md).
- [Slurm was not asked for nodes while tasks waited, or kept idle ones](slurm-stood-still.md).
- [A shipped task kept every table that it had put or mapped](shipped-task-never-let-go.md).
- [`submit --program` ran the worker's files](program-on-the-path.md).
- [A script with a dot in its name could not pass its own objects](scripts-odd-names.md).
- [Python's writers lost bytes](writers-lost-bytes.md).
- [A script's settings and command line did not reach its job](script-settings.md).
- [A notebook's subclasses, cleared caches and changes to a database stayed behind](changes-that-no-digest-showed.md).
- [A job ran old code, or a mix, depending on which workers were there](shipping-and-absent-workers.md).
- [An installed task lost `getcontext().prec = 50`](installed-task-lost-its-context.md).
- [A package on `PYTHONPATH` was taken for the user's own](package-on-pythonpath.md).
- [A worker's second script could not pass its own objects](second-script.md).
- [A backup panicked every replica, at every start](backup-of-lemmas-killed-the-bank.md).
- [No put succeeded while the third domain had only a dead disk](dead-disk-in-the-third-domain.md).
- [A run that was bound to fail still flushed, offered and took checkpoints](doomed-run-still-acted.md).
- [`drain --wait` called folders unneeded that had the only copies](drain-took-silence-for-yes.md).
- [Shipped files lost their times](files-lost-their-times.md).
- [`finish_put` confirmed a table that had no copy](finish-put-confirmed-lost-copies.md).
- [A hand-over wasted its notice on a dead, paused or slow disk](hand-over-wasted-its-notice.md).
- [A half-saved table kept a worker from leaving](kept-stub-blocked-a-drain.md).
- [Small tables were lost beside idle machines](no-repair-between-deaths.md).
- [Passwords and keys travelled with a job](passwords-travelled-with-a-job.md).
- [Paths that tasks passed on led into one worker's copy](paths-led-into-one-workers-copy.md).
- [Python jobs and results did not outlast an upgrade](python-jobs-changed-in-an-upgrade.md).
- [`ready` succeeded while one of the host's replicas was down](ready-with-a-replica-down.md).
- [A worker exited with 0 and had the last copies](released-on-a-dead-disk.md).
- [Workers left on the strength of a disk that hung](released-on-a-hung-disk.md).
- [Writers' files on different workers kept out each other's copies](writers-kept-out-each-others-copies.md).
- [A large put from Python or a prover needed its room twice](put-needed-its-room-twice.md).
- [Hand-overs and puts threw their copies away on a crowded link](hand-over-overran-a-link.md).
- [A hand-over missed its one sound successor, or crowded out its own first copies](hand-over-waited-for-cut-successors.md).
- [A worker that was drained before a `stop` did not end at SIGTERM](drained-worker-outlasted-a-stop.md).
- [With two failure domains, a damaged copy stayed after it was replaced](damaged-copy-stayed-with-two-domains.md).
- [A damaged copy that nobody had read ended a write-off](unread-copy-ended-a-write-off.md).
- [Clients' tables and pins were never refused for room](clients-filled-a-banks-disk.md).
- [Workers left on the strength of a disk whose sampled copy had just been repaired](failed-sample-was-mended.md).
- [Workers left on the strength of copies that were damaged where nobody had read](released-on-unread-damage.md).
- [The kernel's kill of another process was blamed on a task](neighbours-kill-was-blamed-on-a-task.md).
- [SIGKILL to a prover behind a shell cost its task a try](kill-behind-a-shell-cost-a-try.md).
- [A task that its prover's own limit killed was tried for ever](own-limit-was-excused.md).
- [The kernel's cache of names counted as used memory, and some of a task's did not](memory-was-miscounted.md).
- [A prover's shared memory counted twice while it forked](shared-memory-counted-twice.md).
- [A resume recorded copies whose disks had gone](import-recorded-lost-copies.md).
- [Idle copies in memory kept a large table from being mapped](idle-copies-kept-a-lock-out.md).
- [A lone large table was lost beside idle, quick successors](rescue-kept-to-a-slow-successor.md).
- [One rolling restart filled the disks](restarts-filled-the-disks.md).
- [A script's variables were lost to joblib, and its top to a late thread](script-had-another-name.md).
- [A cloudpickled object was of another class in the next task](cloudpickle-made-a-second-class.md).
- [A later client gave a result another term's hash](kept-hash-was-another-terms.md).
- [A function that a task looked up lost the main block's variables](looked-up-function-lost-its-variables.md).
- [Paths that were equal in the client differed in the job](equal-paths-differed.md).
- [A second client process turned "proved" into "no proof"](second-client-had-other-hashes.md).
- [`submit` emptied the user's log](submit-emptied-the-log.md).
- [Sweeps of idle tables filled the leader's link](sweeps-filled-a-link.md).
- [Tiny tables took twenty times the disk budget](tiny-tables-passed-the-budget.md).
- [`bench weather` did not say what it waited for, or never ended](weather-never-ended.md).
- [Runs counted in a copy that had been deleted](workers-deleted-each-others-copies.md).
- [Python rounded a `Fraction` that was offered to a bound](bound-was-rounded.md).
- [A confirmed job was "no such job" after a write-off](confirmed-job-was-unknown.md).
- [A dead client's pin replaced a later one](dead-clients-pin-won.md).
- [A goal kept the results of every tiny task that cancelled it](every-canceller-counted.md).
- [What a run did after `exceed_limit` counted beside its replacement](exceeded-run-counted.md).
- [A flush dropped children that it had acknowledged](flush-name-used-twice.md).
- [A first task that had flushed moved to another version](flushed-first-task-changed-version.md).
- [After a checkpoint, a continuation took its cancelled scope for finished](heir-forgot-the-cancel.md).
- [An interrupted `pin` undid the same program's next one](interrupted-pin-won.md).
- [Tasks saw a replica's new folder if the old one had been moved aside](moved-replica-folder-was-bare.md).
- [A bit that flipped at a leader changed a result for good](results-had-no-checksum.md).
- [Without namespaces, a client's task could read the authority's key](shield-only-warned.md).
- [`start_put` saved bytes that its file got later](start-put-read-later.md).
- [Other users of a login node could read the status page](status-page-open-to-other-users.md).
- [`worker --count` ignored `--drained-exit-code`](count-ignored-the-drained-exit-code.md).
- [Jobs waited beside drained workers, and `status` named no wait](drained-workers-hid-a-wait.md).
- [A cluster that was half stopped opened under no release](half-stopped-cluster-opened-under-no-release.md).
- [An entry that panicked locked a bank's data in for good](panic-locked-the-data-in.md).
- [A worker could not restart once its working folder was gone](restart-needed-the-working-folder.md).
- [No spare could start after an upgrade](spare-could-not-start-after-an-upgrade.md).
- [`stop` passed its check for room, and the next start had none](stop-filled-a-shared-disk.md).
- [`stop` with an address of bank 1 said that bank 0 did not answer](stop-through-a-second-bank.md).
- [`stop` waited for ever for one hung disk, with every bank frozen](stop-waited-for-a-hung-disk.md).
- [With two domains, two copies stayed on one machine](two-copies-on-one-machine.md).
- [With two domains, a put was confirmed on two machines of three](put-confirmed-on-two-machines.md).
- [A bank that could not start under a new release could not go back either](upgrade-without-a-majority-could-not-go-back.md).
- [A backup failed its job](backup-failed-its-job.md).
- [A copy was open to all users, and closed to its own](copy-was-open-to-all.md).
- [A suspend that was killed filled its place](dead-try-filled-its-place.md).
- [An edited copy hung or crashed a resume](edited-copy.md).
- [An edited copy with an abandoned part had no verdict](abandoned-part-in-a-copy.md).
- [Runs that erred kept a backup from ending](errors-kept-a-backup-from-ending.md).
- [A resume that failed deleted the suspended job](failed-resume-deleted-the-job.md).
- [An interrupted suspend went on](interrupted-suspend-went-on.md).
- [A cut's markers were queued for a bank that had been written off](marker-for-a-removed-bank.md).
- [Tasks counted in a program that had been replaced](old-program-came-back.md).
- [A repeated resume made two tables of one](one-table-became-two.md).
- [A resume changed the ids of tables](resume-changed-table-ids.md).
- [A resumed job forgot its age](resumed-job-forgot-its-age.md).
- [A silent place held up workers and commands](silent-place.md).
- [A suspend lost a new program](suspend-lost-a-new-program.md).
- [A suspend started over for ever](suspend-started-over-for-ever.md).
- [A job was suspended that its cluster could not resume](suspended-but-too-large.md).
- [A worker wrote where its client could not](worker-followed-a-link.md).
- [Workers vouched for an object in another folder](workers-vouched-for-another-folder.md).
- [Former seats and one old disk rolled a bank back](former-seats-rolled-a-bank-back.md).
- [After an upgrade, a released folder answered for its former seat](outdated-log-answered-for-a-seat.md).
- [A damaged log needed an operator after one more restart](damaged-log-needed-an-operator.md).
- [A copy from before a bank's first election founded it again](early-copy-founded-a-bank-again.md).
- [No link was made while the first name server was down](slow-name-server-stopped-every-dial.md).
- [A worker stayed out once the leader's name had led to a follower](stale-name-kept-a-worker-out.md).
- [Spares and lone replicas let revoked callers in](replicas-missed-revocations.md).
- [`stop` waited for ever if most of a bank's disks hung](stop-waited-for-hung-disks.md).
- [`restore` and `disk-gone` reported success for an operator's mistakes](restore-and-disk-gone-took-mistakes.md).
- [A client's task read the authority's key in a backup](task-read-the-key-in-a-backup.md).
- [A seat went to a spare on another seat's machine](spare-shared-a-seats-machine.md).
- [`ready` succeeded before a new machine's replica was up](ready-before-a-new-machines-replica.md).
- [`stop --bank` made `up` kill its other banks unstopped](up-ended-half-stopped.md).
- [Replicas with notice left in their seats, beside healthy spares](new-leader-saw-no-spare.md).
- [One task's children, or the results of failed jobs, filled a bank's disks](uncounted-state-filled-a-disk.md).
- [Jobs failed for room that was there, or could have been](jobs-failed-for-room-that-was-there.md).
- [A frontier that would have fitted on disk failed its job](frontier-stayed-in-memory.md).
- [Results that were sent ahead filled a replica's memory](early-results-filled-the-memory.md).
- [What was owed after an outage stalled a leader](sums-stalled-a-leader.md).
- [A retirement filled the first bank's disk](retirement-filled-a-disk.md).
- [A replica exited with 0 and kept its seat](replica-exited-with-0-in-its-seat.md).
- [A seat waited for a successor that was of no use](seat-waited-for-the-wrong-successor.md).
- [A name that was out of date left a bank without a leader](stale-name-between-replicas.md).
- [A dropped async generator swallowed its reader's children](async-generator-swallowed-children.md).
- [A task had another folder, path or module than its client](imports-in-a-task-found-other-modules.md).
- [Ctrl-C in a stream of results dropped one](interrupt-dropped-a-result.md).
- [Links became copies, and a shipped folder hid the files beside the code](links-became-copies.md).
- [`run` left its job after a fence](run-left-its-job-after-a-fence.md).
- [Some values changed on their way to a task](sent-values-were-built-anew.md).
- [Settings inside packages stayed behind](settings-of-packages-stayed-behind.md).
- [A worker's ignored signal and limit on files reached its programs](workers-settings-reached-programs.md).
- [A task was shed, and came back, a dozen times](task-shed-again-and-again.md).
- [A replica with an old log ignored `disk-gone`](old-log-ignored-disk-gone.md).
- [Workers of one machine discarded each other's copy of a program](workers-discarded-each-others-copy.md).
- [A written-off bank came back, and confirmed jobs](written-off-bank-confirms.md).
- [Two written-off banks let each other in](written-off-banks-vouched-for-each-other.md).
- [A bank that was paused or cut off missed its write-off](paused-bank-missed-its-write-off.md).
- [Two idle banks that restarted for a second waited for the first](short-restart-waited-for-the-first-bank.md).
- [A bank was written off at the moment that it came back](returning-bank-was-written-off.md).
- [A fleet that 6b514bc1 had stopped in part needed its backup](half-upgraded-fleet-needed-its-backup.md).
- [Damage to the ends of most logs could roll a bank back unnoticed](damaged-ends-rolled-a-bank-back.md).
- [A majority whose disks had recovered waited for one that stayed slow](recovered-majority-waited-for-a-slow-disk.md).
- [A spare that lagged never got the seat of a replica with notice](lagging-spare-outlasted-the-notice.md).
- [A replica was called healthy before it had checked its files](unchecked-replica-was-called-healthy.md).
- [A task that killed its process group killed the banks of its `up`](task-killed-the-banks-of-its-up.md).
- [A long `--join` file was cut in silence](long-join-file-was-cut.md).
- [An empty folder was not filled while the first bank was down](replacement-needed-the-first-bank.md).
- [A lone replica took its own word for who is revoked](replica-took-its-own-word.md).
- [A second restore under one name gave a client another job's verdict](second-restore-repeated-the-id.md).
- [A restarted worker was turned away as its own twin](restarted-worker-taken-for-a-twin.md).
- [A file's two paths did not match, and results led into copies that were gone](two-paths-did-not-match.md).
- [A path that a shipped prover passed on led nowhere](provers-path-led-nowhere.md).
- [As root in a container, no shipped Python task could map a table](root-could-not-map.md).
- [State that a call had set inside a package stayed behind](state-inside-a-package.md).
- [A lookup by name shipped a script's passwords](lookup-shipped-passwords.md).
- [`find` passed over a placeholder that was a link](find-passed-over-a-link.md).
- [A client in a child of `multiprocessing` was refused](client-in-a-spawned-child.md).
- [A sympy object arrived as another mathematical object](sympy-objects-arrived-changed.md).
- [Terms that keep their hashes were still found in no set](kept-hashes-were-overlooked.md).
- [Mending kept hashes changed sound objects](mending-changed-sound-objects.md).
- [What a task copied from its job's files was read-only too](copies-of-a-jobs-file-were-read-only.md).
- [The word `seed` in a task hid that the client's seed had stayed behind](word-seed-hid-the-seed.md).
- [A task's child program read the worker's variable](child-read-the-workers-variable.md).
- [An element of one of sympy's rings could be neither spawned nor returned](sympy-ring-could-not-be-spawned.md).
- [A forked child deleted its parent's `LocalCluster`](forked-child-deleted-the-cluster.md).
- [Threads that shared `job.results()` got a result twice](threads-got-a-result-twice.md).
- [A pool's `callback` spawned outside its scope](pools-callback-left-its-scope.md).
- [After a new program, paths and terms in a job's tables were useless](new-program-spoilt-tables.md).
- [`resume --program` dropped a client's variables](command-dropped-a-clients-variables.md).
- [`TablesFull` in a task's thread left its work undone](thread-lost-its-work-at-a-full-cache.md).
- [The store's tests failed on a busy disk](tests-waited-for-a-busy-disk.md).
- [A serde alias hid a changed enum](alias-kept-the-shape.md).
- [A task that could not be read was accepted](missing-variant-was-accepted.md).
- [A result with a `Score` under a tag could not be read](score-under-a-tag.md).
- [The retry of a refused flush dropped its children](retry-dropped-a-refused-flush.md).
- [A checkpoint just within 1 MiB got every worker fenced](wrapped-heir-fenced-its-worker.md).
- [A long task's sound work used up its tries](sound-work-used-up-the-tries.md).
- [`on_failure` ended at a checkpoint, and nothing said so](on-failure-ended-unsaid.md).
- [A wide task waited while another bank's worker was idle](wide-task-waited-beside-an-idle-bank.md).
- [Wide tasks starved a job whose home had no workers](wide-tasks-starved-another-home.md).
- [Wide goals ran though nobody wanted them](wide-goals-were-never-parked.md).
- [A task waited for a larger worker that had never existed](outgrown-task-waited-for-nobody.md).
- [A run that had been told to stop still flushed](stopped-run-flushed.md).
- [A checkpoint without effects ended a time limit](limit-ended-at-a-bare-checkpoint.md).
- [A task read its worker's variable, though the client had changed it](environment-guard-was-missed.md).
- [Settings of z3 and mpmath stayed behind](z3-settings-stayed-behind.md).
- [What the client had cloudpickled was of another class in a task](clients-cloudpickle-had-another-class.md).
- [A script whose top read a pickle of its own class was refused](scripts-top-could-not-unpickle.md).
- [A clock that was behind a task's file failed sound jobs](clock-behind-a-file.md).
- [A link still became a copy, and a changed one made no other job](links-still-became-copies.md).
- [A new program lacked what its job's arguments needed](retry-forgot-the-arguments.md).
- [After an upgrade, a Python job's paths led nowhere](upgraded-job-had-dead-paths.md).
- [Each `results()` that was dropped kept a thread](results-kept-their-threads.md).
- [Some values arrived changed in a Python job](odd-values-arrived-changed.md).
- [A neighbour's crash used up a task's span](neighbours-crash-used-up-the-span.md).
- [A full worker on trial passed for a barred one](worker-on-trial-looked-barred.md).
- [`drain --wait` never ended beside a slow disk](drain-never-ended-beside-a-slow-disk.md).
- [`up` held a backup's disk, and restarted no worker once that was gone](up-held-a-backups-disk.md).
- [An early copy that was put back in place founded its bank again](early-copy-was-put-back-in-place.md).
- [A shipped prover's pickle was damaged](provers-pickle-was-damaged.md).
- [Paths in a set stopped matching the folder in the arguments](keys-were-respelt.md).
- [A worker that was full of one job got no other](full-worker-starved-other-jobs.md).
- [A client that read results as they came learnt of the verdict 5 s late](a-commit-for-each-result.md).
- [A bank without workers was given keys for 3 s after it had failed](keys-for-a-bank-that-had-just-failed.md).
- [While a bank retired, a slow third bank held up jobs that had nothing there](slow-third-bank-held-up-jobs.md).
- [The suspension of one job put small jobs behind the backlog of all others](markers-sealed-every-backlog.md).
- [The lemmas of a suspended job looked whole](lemmas-of-a-suspended-job-looked-whole.md).
- [Healthy clients seemed to be fenced when the first bank came back](fence-of-an-abandoned-identity.md).
- [Origins kept a suspended job from resuming](origins-kept-a-job-from-resuming.md).
- [Runs waited for a dead home in their slots](runs-waited-for-a-dead-home-in-their-slots.md).
- [Under Slurm, a job stayed on its one sick node](slurm-kept-its-one-sick-node.md).
- [A prover's `put file` read the worker's own descriptor](put-file-read-the-workers-descriptor.md).
- [An escaped character in an object's location was changed](escaped-location-was-changed.md).
- [A `submit` with other slots got the old job](submit-with-other-slots.md).
- [Jobs stall while sixteen workers fill one link](stalls-on-a-shared-link.md).
- [A pin that was never confirmed was called lost](unconfirmed-pin-was-called-lost.md).
- [Four small bugs of the clients](four-small-ones-of-the-clients.md).
- [`put_object` is fenced by its client's move](put-object-is-fenced-by-a-move.md).
- [A full cache still ended work unnoticed](full-cache-ends-a-coroutine.md).
- [A lemma with a path in its statement was not found](lemma-of-a-path-was-not-found.md).
- [A script's class has another `__module__` in its job](scripts-module-name.md).
- [A view of a changed dictionary arrives as a copy](views-become-copies.md).
- [A recursive definition of z3 stays behind](z3-recursive-definition.md).
- [A function that is assigned inside a package stays behind](function-assigned-in-a-package.md).
- [A variable that differs at each import fails though it was replaced](overridden-default-is-poisoned.md).
- [A `LocalCluster` left read-only folders behind](local-cluster-left-read-only-folders.md).
- [A set fails a sound repeat of a flush](set-fails-a-repeated-flush.md).
- [`put_object` was fenced by its client's move](put-object-is-fenced-by-a-move.md).
- [A full cache still ends work unnoticed](full-cache-ends-a-coroutine.md).
- [A flush's digest lost other children, and failed equal ones](set-fails-a-repeated-flush.md).
- [`run` deleted its job after a fence that it had not heard of](run-was-fenced-unawares.md).
- [A `submit` started its job again after thousands of deletions](submit-outlasted-the-deletions.md).
- [A deleted job now and then kept its files](deleted-job-kept-its-files.md).
- [A disk that was full for a moment refused jobs](full-disk-refused-at-once.md).
- [A spare that died as it took a seat stopped its bank for good](spare-died-during-a-hand-over.md).
- [An untagged result became a later variant](untagged-result-became-a-later-variant.md).
- [`write-off` reported success for a mistyped id](write-off-took-any-id.md).
- [A resume made other jobs wait for a larger worker](resume-delayed-other-jobs.md).
- [A shipped job waited where `/dev/shm` had `noatime`](shared-memory-without-times.md).
- [`ready` counts a worker that has just died](ready-counts-a-dead-worker.md).
- [An error for a fixed limit was tried six times in full](fixed-limit-was-tried-in-full.md).
- [A client of the outside check did not finish](client-did-not-finish.md).
- [A leftover replica revokes credentials in a restored cluster](leftover-revoked-in-a-restored-cluster.md).
- [A short outage had a clean-up given up](outage-dropped-a-clean-up.md).
- [A repair drew broken disks for ever](repair-drew-broken-disks.md).
- [Another thread gathered the job](another-thread-gathered-the-job.md).
- [A protected job's place moved, or could never be used](backups-lost-their-place.md).
- [Busy disks multiplied their copies](busy-disks-multiplied-their-copies.md).
- [`cancel_scope` took effect only after a save](cancel-waited-for-a-save.md).
- [A changed folder misled the next task](changed-folder-misled-the-next-task.md).
- [A client from standard input failed its job](client-from-standard-input-failed.md).
- [The command dropped the arguments of a set-up](command-dropped-the-arguments-of-a-set-up.md).
- [A rewind undid what a user had been told was saved](confirmed-change-undone-by-a-rewind.md).
- [Copies moved to and fro for ever](copies-moved-to-and-fro.md).
- [A machine removed another's copy from a shared folder](copy-on-a-shared-folder.md).
- [A client that could not reach one bank kept a job's only cut for ever](cut-off-client-kept-its-cut.md).
- [A put that was cut off gave up only after 16 s](cut-off-put-stalled-late.md).
- [One unsaved table froze a whole job for its backup, and hung `suspend`](cut-waited-for-a-save.md).
- [A database lost the commits in its log](database-lost-its-log.md).
- [A default path beat the main block's](default-path-beat-the-main-blocks.md).
- [A protected job was `done` with a table that nobody could read](done-without-evidence.md).
- [A task was blamed for tables that waited for their saves](early-puts-counted-as-task-memory.md).
- [After an edit, a Python process outlived its failed runs](edit-kept-a-failed-runs-state.md).
- [An edited top ran on the workers](edited-top-ran-on-the-workers.md).
- [With two domains, `status` called every table short](every-table-was-short-in-two-domains.md).
- [`finish_put` returned before any disk had the table](finish-put-did-not-wait.md).
- [`get` outlasted its timeout](get-outlasted-its-timeout.md).
- [A Rust task that was held for memory got `EINTR`](held-task-got-eintr.md).
- [An import gave a package the worker's environment](import-gave-a-package-the-workers-environment.md).
- [A worker's import ran with other values](import-ran-with-other-values.md).
- [An installed prover got a shipped prover's path cut off](installed-prover-got-a-path-from-the-root.md).
- [With `ship=False`, an installed package's settings were ignored](installed-tasks-lost-their-settings.md).
- [A task in JSON read another table than it was given](json-task-got-another-table.md).
- [A protected job went back for ever, for a table in `cx.kept`](kept-table-rewound-for-ever.md).
- [An integer in a task in JSON was rounded](large-integer-in-json-was-rounded.md).
- [A module that a task imported was not compared](late-module-was-not-compared.md).
- [The list of jobs lacked one for each page](list-of-jobs-skipped-some.md).
- [A lookup by name hid a package](lookup-hid-a-package.md).
- [After a bank's write-off every backup failed, and the job ran on](lost-table-ended-all-backups.md).
- [A hold for memory started a waiting run's clock](memory-hold-restarted-a-limit.md).
- [A module that was loaded by its path kept its old code](module-loaded-by-path-ran-old-code.md).
- [A new program left a protected job with no way back](new-program-disowned-the-backups.md).
- [During one long save, a line opened thousands of escrows](nothing-bounded-escrows.md).
- [Callers that knew a job from before its rewind](old-id-after-a-rewind.md).
- [One error after an edit failed a sound job](one-error-after-an-edit-failed-a-job.md).
- [After one kill, workers joined anew without end](one-lost-table-led-to-the-next.md).
- [A job's own backup had its repeat refused](own-backup-refused-the-repeat.md).
- [A bank that lost a job's home during a pause ran none of the job](pause-outlasted-its-home.md).
- [A program found nothing above its folder](program-found-nothing-above-its-folder.md).
- [A program had its classes twice](program-had-its-classes-twice.md).
- [A program lost its set-up in joblib](program-lost-its-set-up-in-joblib.md).
- [A program passed a deadline to its task](program-passed-a-deadline-to-its-task.md).
- [A program returned a path of the system](program-returned-a-path-of-the-system.md).
- [A prover got garbage for a count beyond 64 bits](prover-got-garbage-for-a-large-count.md).
- [A new worker's put waited for the disks, where it lacked only news](put-waited-for-disks-instead-of-news.md).
- [Python lost the tables of a Rust result](python-lost-a-rust-results-table.md).
- [A Python task returned, and its worker then waited for the save](python-task-ended-before-its-save.md).
- [One read-only disk had every put refused](read-only-disk-refused-all-puts.md).
- [A registration for the user's class stayed behind](registration-for-own-class-stayed-behind.md).
- [A reinstalled library ran its old code](reinstalled-library-ran-old-code.md).
- [A drain gave up the last lasting copies](released-into-one-domain.md).
- [A repair tried only full disks](repair-tried-only-full-disks.md).
- [A repeated program answered another problem](repeated-program-answered-another-problem.md).
- [Rust's `run` freed the optimum's table](run-deleted-the-best-offers-table.md).
- [A job of one task waited for all of another job's saves](save-waited-behind-another-jobs.md).
- [A table counted as saved on disks that had gone](saved-on-disks-that-had-gone.md).
- [Second copies filled the lasting disks, and tables were lost with the spot machines](second-copies-filled-the-lasting-disks.md).
- [Small tables were repaired at 73 a second](small-tables-were-repaired-slowly.md).
- [A socket did not fit in a process's temporary folder](socket-under-a-long-tmpdir.md).
- [The solver of a prover's thread read damaged bytes](solver-of-a-thread-read-damage.md).
- [A tagged variant could not hold a table](tagged-variant-could-not-hold-a-table.md).
- [A protected job was `done` with "no proof" after a write-off](task-replaced-after-a-write-off.md).
- [A test of placeholders depended on the tests before it](test-saw-its-siblings.md).
- [With two domains, no worker left while others joined](two-domains-never-had-enough.md).
- [An upgrade of an installed package got into a job](upgraded-package-got-into-a-job.md).
- [A used generator started over](used-generator-started-over.md).
- [The tasks of a void escrow kept their job from its verdict](void-members-needed-a-worker.md).
- [`submit --wait` never got a protected job's verdict](waiter-that-had-left-never-confirmed.md).
- [A withdrawn filter returned](withdrawn-filter-returned.md).
- [A write to a package's cache stayed behind](write-to-a-cache-stayed-behind.md).
- [An early table that was written off passed for a saved one](written-off-table-passed-for-saved.md).
- [Saves that runs waited for choked a slow link](awaited-saves-choked-a-link.md).
- [A protected job was `done` though a task had met a lost table](done-after-a-lost-table.md).
- [A rewind cancelled a run of another job](rewind-cancelled-other-putters.md).
- [A paused home confirmed a copy whose disk had gone](paused-home-confirmed-a-lost-copy.md).
- [The simulator's judge took a replaced load for a lost job](judge-missed-a-failed-load.md).
- [A result overtook its run's cost](result-overtook-its-cost.md).
- [Silence was answered with advice that cannot be undone](advice-without-evidence.md).
- [A task that had erred four times waited for good](aimed-task-waited-for-good.md).
- [The fifth coroutine's job had the sixth one's variables](async-submit-read-a-later-value.md).
- [`wait_async` warned of nothing](async-wait-never-warned.md).
- [Workers gave up a busy S3 after 3 s](busy-s3-was-given-up.md).
- [A cancellation from inside an escrow lost its proof](cancel-lost-in-an-escrow.md).
- [A cancelled future restarted its worker](cancelled-future-restarted-its-worker.md).
- [A client that was cut off kept all others from a rewind](cut-off-keeper-blocked-all-rewinds.md).
- [`drain --wait` waited for the disk of another host](drain-waited-for-another-hosts-disk.md).
- [A drained worker had never heard its notice](drained-worker-never-heard.md).
- [An ended job kept its device](ended-job-kept-its-device.md).
- [Equal arguments were refused as a repeat](equal-arguments-were-refused.md).
- [Four rare ends of escrows](escrows-that-failed-or-held-a-job.md).
- [A solver lacked the flags that the client had added](extended-variable-hid-a-change.md).
- [A script's `find` passed over a large folder](find-passed-over-a-mentioned-folder.md).
- [`finish_put` returned on a copy that it knew to be lost](finish-put-counted-a-lost-copy.md).
- [A flipped bit was blamed on a later release](flipped-bit-blamed-a-later-release.md).
- [Small jobs took every slot, by becoming heavy one after another](former-light-jobs-took-every-slot.md).
- [An import gave z3 another definition, through a function](import-read-a-setting-in-a-function.md).
- [An import gave z3 what only the client's environment had](import-read-the-environment-unseen.md).
- [Installed tasks failed if the client's environment lay elsewhere](installed-tasks-in-another-place.md).
- [A `run` went on after Ctrl-C while no bank answered](interrupted-run-went-on.md).
- [With `ship=False`, a job got a variable as another had left it](job-got-anothers-variables.md).
- [joblib failed on a `Program`'s solver, or got a second copy of its classes](joblib-got-a-programs-code-by-value.md).
- [`json` wrote null for a path](json-passed-over-poison.md).
- [A shipped small job lost the slot that was kept for it](kept-slot-lost-in-a-fetch.md).
- [A restored bank that lacked a backup waited for an operator after one kill](kill-in-a-restores-first-roll-call.md).
- [A late report of copies saved a table that had lost one](late-report-saved-a-table.md).
- [Only the task that imported a module was in that module's folder](later-task-lost-an-imports-folder.md).
- [Live disks passed for lost](live-disks-passed-for-lost.md).
- [Workers of one slot kept none if their pools differed](mixed-pools-kept-no-slot.md).
- [The new layout of a copy broke four sound programs](new-layout-broke-sound-programs.md).
- [New workers failed a job whose sticky tasks were on disk](newcomers-failed-a-sticky-backlog.md).
- [An old backup that had run elsewhere could delete a suspended job](old-backup-deleted-a-suspended-job.md).
- [A job from before an upgrade found no proof](old-job-kept-a-stale-hash.md).
- [Old sticky keys stalled a leader at each join](old-sticky-keys-stalled-a-leader.md).
- [The only slot stayed vacant beside a worker that drained](only-slot-stayed-vacant.md).
- [A task's own end was excused for ever](own-ends-were-excused-for-ever.md).
- [A worker ran other code of a package in the same version](package-under-another-name.md).
- [Results in a pen delayed the verdict](pen-delayed-the-verdict.md).
- [A `Program` found no problems in the folder that it was given](program-got-a-path-that-was-not-there.md).
- [A prover waited for the locks of its earlier tables](prover-waited-for-its-earlier-locks.md).
- [Python's `resume` with a program could not be repeated](python-resume-could-not-be-repeated.md).
- [A Python task passed on a kept table, and ended before its save](python-spawn-of-a-kept-table.md).
- [Reading its own files failed a job](reading-own-files-failed-a-job.md).
- [A job's new program could not read its tasks under another file name](renamed-program-lost-its-classes.md).
- [A script could not repeat its `submit` after an upgrade](repeat-after-an-upgrade.md).
- [A repeated `submit` answered for data that had since changed](repeat-ignored-its-data.md).
- [A file that was moved into place passed for unedited](replaced-file-passed-for-unedited.md).
- [A bank that lost a job's home while a copy was written ran none of the job](reported-part-waited-for-its-home.md).
- [After a power loss most workers joined one bank, which fenced them for minutes](restarted-fleet-crowded-into-one-bank.md).
- [A restored job went back to a backup that the restore had undone](restored-job-returned-to-an-undone-backup.md).
- [A resumed job ran before its place had a backup](resumed-job-had-no-way-back.md).
- [A mended job lost a set-up that was in another module](retry-dropped-a-set-up-elsewhere.md).
- [An owner's wide or small jobs starved its other jobs](runs-out-of-turn-starved-their-owner.md).
- [A scanner failed a long task](scanner-failed-a-long-task.md).
- [A second checkpoint lost its pool](second-checkpoint-lost-its-pool.md).
- [A shipped task mended a job's set-up away](shipped-task-mended-a-set-up-away.md).
- [Shipped tasks overran their slots](shipped-tasks-overran-their-slots.md).
- [A slow metadata service hid a cloud's notice](slow-metadata-hid-a-notice.md).
- [A put on a slow link threw its own copies away](slow-put-threw-its-copies-away.md).
- [A name forged a line, a watcher read cuts, and a byte order mark hid an address](small-holes-in-commands.md).
- [Workers that were only short of cores were fenced](starved-workers-were-fenced.md).
- [Sticky backlogs starved each other](sticky-backlogs-starved-each-other.md).
- [Sticky keys strayed in an election, and their backlogs stayed behind](sticky-keys-strayed-between-banks.md).
- [A task waited for ever on a hung machine](task-waited-on-a-hung-machine.md).
- [A bank that was written off while its VM was frozen confirmed jobs once it was resumed](thawed-bank-confirmed-jobs.md).
- [A protected job's verdict waited behind any backup](verdict-waited-behind-a-backup.md).
- [Jobs that came and went starved one that stayed](visitors-starved-a-job.md).
- [`status` did not name the pool that tasks waited for](wait-named-no-pool.md).
- [Waiting workers kept a bank's replicas from finding each other](waiting-workers-kept-replicas-apart.md).
- [Runs that waited for saves took every slot, and large saves stalled a held job](waits-for-saves-took-every-slot.md).
- [Wide tasks starved sticky ones, and were shared by count](wide-tasks-had-turns-of-their-own.md).
- [A worker stood idle for saves that had no disks](worker-idled-for-saves-without-disks.md).
- [A worker panicked in an async `main`](worker-panicked-in-an-async-main.md).
- [`wait` with a worker's credential got no verdict](workers-credential-got-no-verdict.md).
- [A put waited for a disk whose bank could not call the table's home](put-waited-for-a-bank-that-could-not-call.md).
- [`suspend` waited for a bank that was lost after it had given its part](suspend-waited-for-a-lost-bank.md).
- [A restarted worker returned to a bank that was cut off from the first](restarted-worker-returned-behind-a-cut.md).
