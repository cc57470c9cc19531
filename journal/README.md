# The journal

One page for each decision: the problem, the options with their numbers, and what failed. The figures are those of the
time; [docs/performance.md](../docs/performance.md) has the current ones.

## Credit

- [One mechanism](one-mechanism.md): how garbage collection becomes termination detection.
- [Credit that cannot be split](unsplittable-credit.md): pledges against the known ways, and what exact fractions taught us.
- [The collector](collector.md): how an account's home keeps up with the returns of a whole fleet.
- [Marks](marks.md): a second witness for `done`, what it catches alone, and what it misses.
- [Crashes](crashes.md): why workers hold no credit.
- [Scopes](scopes.md): scopes, nested tables and outside objects as accounts.
- [Shared results](shared-results.md): one graph of waits for each job, rings, parked goals, and priorities that follow need.
- [Shared lemmas](lemmas.md): on disk at the job's home, recalled when nobody wants them, and how near a best-first search comes to the ideal.

## Banks

- [Which Raft library](raft-library.md), and what we do about its faults.
- [A replica that comes back](replica-restart.md): a new id at every start, and the roll call.
- [A replica that only lost its process](resuming.md): a mark in shared memory, and a disk that is declared gone.
- [Data that always opens](portable-state.md): a barrier in each log, and a state with field names.
- [Replicas that must agree](agreement.md): a hash of the sources, a running checksum, and recorded encodings.
- [A cut of a running job](cuts.md): copied where it stands, and begun anew if anything stirs it.
- [Restoring a backup](restoring.md): why a restored cluster is another cluster.
- [The pause of an upgrade](upgrade-pause.md), and of a restart with many scopes.
- [Handing over seats](handing-over-seats.md) at a notice, and finding a cluster whose machines are all new.
- [Containers](containers.md), and a gauge of waiting tasks by type.
- [Spreading the leaders](spreading-leaders.md) over the banks' machines.
- [Limits](limits.md): where each is enforced, and every message that a job could make too large.
- [Sharing a channel](channels.md): jobs take turns, and large results go home before their run ends.
- [One window](window.md) for each worker and job holds producers back, in place of six rules.
- [The replica's log](replica-log.md): our own segments, against the libraries.
- [One sync for a write](one-sync.md), and the floor under P5.
- [Results in files](results-in-files.md): quick starts, few mappings, and memory that stays flat.
- [A home at any bank](homes.md): shelves of names, joining without the first bank, and reads without the log.
- [Removing a bank](removing-banks.md): an heir for its accounts, and a count that finds what was lost.
- [Getting `scatter` over a million tasks a second](bank-speed.md): the allocator, and how far ahead workers are fed.
- [A fan-out of ten million](fan-out.md): tasks that wait for long stay encoded.
- [A frontier on disk](spill.md): sorted runs, and credit that goes home unread.
- [Holdings](holdings.md): one sum and a count for all that waits, so that a cancellation reads no task.
- [The parts of a bank](bank-parts.md), and one budget for deferred work.
- [Plain names](names.md), with a key to the older words of this journal.
- [What a commit costs a bank](bank-cpu.md): mostly wake-ups, so commits share entries.
- [Telling workers what changed](feeds.md): one feed, and cancellations only to those who hold the scope.
- [Evening out the workers](evening-out.md) among the banks.
- [Stalls](stalls.md): snapshots in a forked child, work spread over entries, and a limit on the frontier.

## Tasks and tables

- [A place for a suspended job](places.md): errands in place of tasks, objects that never change, and two writers without a lock.
- [Tasks that wait without a thread](waiting-without-a-thread.md): why a slot is no longer a thread.
- [Task shapes](task-shapes.md): why no worker can misread a task, and where one waits that none can run.
- [Serde](serde.md): tasks are checked against their shape as they are written, and results by writing them again.
- [A task that crashes its process](poison-tasks.md): the dying worker names it in a last commit.
- [A bad machine or a bad task](standing.md): tries that span places and time, and a standing for each worker and type.
- [Going on without a task](parking.md): parked at its job's home, or replaced in one last run.
- [Checkpoints](checkpoints.md): a task finishes inside a cut, and leaves its run and its history to the one that it names.
- [New code for a running job](new-code.md): it is stored and told as a bound, and no waiting task is rewritten.
- [A prover's task](provers-that-follow.md): it costs 16 µs, and follows its table if a new prover is cheaper than the fetch.
- [Time limits](time-limits.md): a run sets its own, and a process that cannot take a thread back replaces itself.
- [Wide tasks](wide-tasks.md): they wait at the bank by size, a worker keeps room in rounds that double, and a suspect is one that needs it all.
- [Tasks' memory](task-memory.md): learnt and not declared, told apart by page faults, and held before it is stopped.
- [Shared bounds](bounds.md): an offer is a result that leaves at once, and only the job's home says what is best.
- [Goals that run once](goals.md): one owner for each key, and marks in volumes that snapshots only name.
- [The critical path](critical-path.md): the main job is bound by its chains.
- [Recognising chains](chains.md), which helped only our own benchmark.
- [Loans](loans.md): tasks go straight from worker to worker, and the log follows in strides.
- [Small tables that need no disk](drafts.md): they travel with their tasks, and are saved only if a commit names them.
- [Loans within a bank](local-loans.md): what that costs, and why it replaced [circles](circles.md).
- [Stubs](stubs.md): a task is lent at once, though its new table fits in no datagram.
- [Unsaved tables that are never nested](flat-unsaved-tables.md): much less to go wrong, and slower chains.
- [One put](one-put.md) for a table of any size: only the run that needs it is held until it is saved.
- [Slowing down without collapse](overload.md): eight ways in which a shortage of cores made more work.
- [When cores are the limit](when-cores-are-the-limit.md): what a blocking task costs, and twelve attempts to make it less.
- [Threads and a worker's state](threads.md): why no thread owns it, runs that start ahead, and three needless wake-ups.
- [One scheduler](scheduler.md), outside the safety code, and why 4,000 slots stood idle.
- [The customer's slice](slice.md) with tables of their real size, and what still holds it back.
- [The slice on 118 and 1,000 machines](slice-on-a-fleet.md): where its chains' time goes, and seven attempts. [Earlier fleets](earlier-fleets.md).
- [Pacing commits](pacing.md), and how large a bank should be.
- [Stealing against pushing](stealing-and-locality.md), and running tasks where their tables are.
- [A fair share, and priorities](fair-share.md), on a cluster where no worker is ever idle.
- [What a tiny task costs](tiny-tasks.md), and how `uts` reached half of rayon.
- [Why a worker's memory rose](flat-memory.md): no leak, but threads that never ended.
- [Where table bytes live](table-storage.md): a checked copy in memory, not a mapped file.
- [Saving and repairing tables](saving-tables.md): spares for slow copies, repair without a rate, and erasure coding against three copies.
- [Workers that leave](leaving.md): a copy that can be read but does not count, and what exit code 0 promises.
- [Fewer domains than copies](fewer-domains.md): one way to count copies for puts, repairs and leaving.
- [Saving in parallel](saving-in-parallel.md): two disks swap halves, and why a table has no pieces.
- [Large tables, against plain threads](table-floors.md): one copy where the readers go, runs of chunks, and memory that is reused.
- [Small copies share files](packs.md): holes or compaction, whichever is less work, and why no library.
- [One cache for each machine](machine-cache.md): sealed files in memory, then unnamed ones on disk.
- [Rent, buy and evict](renting.md): blocks with proofs, copies that would stay, and transfers that end.
- [Unlocked mappings](unlocked-mappings.md): a table is mapped from a disk only while it is locked, and otherwise waits for memory.
- [Keeping readers where their table is](readers.md), and spreading them once that pays for a fetch.
- [One table, read everywhere at once](hot-tables.md): the readers form a tree.
- [Table traffic of other shapes](other-traffic.md), and a table that is larger than memory.

## People and other languages

- [Python](python.md): how thin a layer can be.
- [A warm parent](warm-parent.md): fork before the user's imports, and let few import at once.
- [A job's process](jobs-process.md): one context for all Python tasks, and a hand-over that wakes nobody.
- [Processes that tasks leave behind](leftover-processes.md): a mark in a dead resource limit, and orphans in a container.
- [A worker's own output](own-output.md): a relay that drops, and logs that are cut.
- [Provers](provers.md): a process for each slot, lines of text, and sealed files.
- [Numbered lines](numbered-lines.md): why each of a prover's lines names its task, after five tries to do without.
- [Cube-and-conquer](cube-and-conquer.md): what the SAT example splits on.
- [Workers from Slurm](slurm.md): where tables live when every worker leaves.
- [Roles and revocation](roles.md): where each is enforced, and whom a bank believes when it is told that it has forgotten.
- [Ready to publish](publishing.md): a manylinux wheel without a container.
- [A Python job's state](python-state.md): compare each variable with a clean import, and send or poison the rest.
- [Placeholders](placeholders.md): the kernel tells whether a task has used a file that stayed behind.
- [Shipping a program](shipping.md): a table that each task refers to, and a version that follows the source.
- [Output](output.md): why a leader keeps it in memory, and time that is sampled.
- [The status page](status-page.md), and how it costs the banks next to nothing.

## Checking and measuring

- [A model of credit](credit-model.md), with commits and fencing, on every schedule.
- [The black-box check](black-box-check.md): the promises from outside, and where the check itself was wrong.
- [Past runs of that check](past-checks.md), with every failure.
- [Mutants](mutants.md): what the tests of `credit` missed.
- [The shape of `search`](search-workload.md), the main benchmark.
- [A benchmark that cannot be fitted](shapes.md): how `shapes` is scaled and bounded, and its first figures.
- [The headline figures up to fac8da89](figures-before-the-bridge.md), and the targets that they missed.
- [A fleet that is never healthy](weather.md): how `weather` is drawn and bounded, and what surviving it costs elsewhere.
- [Building a job from its copy](resuming.md): a load holds shares, and why its tasks wait all the same.
- [The baseline](baseline.md): the first version that ran every workload, and its figures.
- [What the fixes cost](cost-of-fixes.md), against the last version without them.
- [Rates since fac8da89](rates.md): the main job's shape held, and lines of hops got far slower.

## Bugs

Each says what happened, what found it, and what fixed it.

- [`Place::Away` tasks ran on their parent's worker](bugs/away-tasks-fed-back-to-their-parent.md).
- [A borrowed table was freed when the bank with all its credit was written off](bugs/borrowed-from-a-lost-bank.md).
- [Verdicts waited for the saves of many puts](bugs/late-verdict-after-puts.md).
- [A task crashed four workers, not three, if it was on loan](bugs/crash-on-loan.md).
- [A time limit ran out while its worker was crashing](bugs/limit-ran-out-during-a-crash.md).
- [Loans waited for names to be looked up](bugs/loans-waited-for-names.md).
- [A halt looked like a divergence](bugs/halt-looked-like-divergence.md).
- [A prover that was always killed was retried for ever, unseen](bugs/killed-prover-retried-unseen.md).
- [The newest job lost every tie for a slot](bugs/newest-job-lost-every-tie.md).
- [A chain of tables across banks was freed a round trip at a time](bugs/chain-freed-a-round-trip-at-a-time.md).
- [Callers could not find a leader that had been a spare](bugs/followers-kept-the-leader-secret.md).
- [A monitor halted a cluster that was restored from a backup](bugs/monitor-halted-a-restored-cluster.md).
- [A worker with one slot started two provers](bugs/one-prover-too-many.md).
- [Two workers with copies of one data folder fenced each other for ever](bugs/twins.md).
- [Every `submit --wait` ended as a fence](bugs/clients-never-said-goodbye.md).
- [Cancelling a job with millions of tables fenced its worker](bugs/cancel-fenced-its-worker.md).
- [A task that crashed other tasks' threads was never suspected](bugs/culprit-never-suspected.md).
- [A full log disk failed a job](bugs/full-log-failed-the-job.md).
- [One good task waited in a bank's surplus while every worker ran poor ones](bugs/good-task-starved-in-the-surplus.md).
- [A machine of 16 GB reported 29.7 GB of tables in memory](bugs/empty-index-passed-the-budget.md).
- [One hung disk blocked every put that met it](bugs/hung-disk-blocked-puts.md).
- [A table was lost before its repair began](bugs/lost-before-repair-began.md).
- [Each new leader restarted the grace before a repair](bugs/grace-restarted-by-each-leader.md).
- [Running out of threads failed a job](bugs/no-thread-failed-the-job.md).
- [A pause made a task's context forget two things](bugs/pause-forgot-what-the-task-had-met.md).
- [A bank that was rolled back could return the same credit twice](bugs/second-history.md).
- [It could still close a job by way of a third bank](bugs/third-bank.md).
- [It could count a task as finished that nobody had run](bugs/renumbered-deliveries.md).
- [A table was freed because the home of the draft around it had been written off](bugs/draft-of-a-lost-bank.md).
- [A new job did not start while another kept the workers busy](bugs/new-job-never-started.md).
- [A commit or a batch that was too large was sent again for ever](bugs/refused-in-silence.md).
- [Tasks that each fitted in memory never finished](bugs/readers-livelocked.md).
- [A second job never started on a busy cluster](bugs/second-job-starved.md).
- [A leader crashed if it was deposed just as it would send a snapshot](bugs/snapshot-from-a-deposed-leader.md).
- [Nothing ran for seconds while a large ring of shared goals was told](bugs/no-task-while-a-ring-was-told.md).
- [A huge ring still took over 5 s on a busy machine](bugs/rings-waited-for-memory.md).
- [Nothing ran while one task's repeated waits crossed a link](bugs/repeated-waits.md).
- [A graph of goals was walked again for each ring in it](bugs/goals-walked-again-for-each-ring.md).
- [Each goal of a line copied the result that it passed on](bugs/each-goal-copied-its-result.md).
- [The search for rings stalled a leader by reading ahead](bugs/ring-search-read-too-far-ahead.md).
- [An offer waited behind its job's other work](bugs/offer-waited-behind-work.md).
- [A verdict waited for megabytes of results on a slow link between banks](bugs/results-on-a-slow-link.md).
- [A put asked for more workers when its table was saved already](bugs/no-copies-of-none.md).
- [A replica read all of its blobs before it served](bugs/start-read-every-blob.md).
- [A dead worker's tasks waited for late frames, a slow election and a whole lease](bugs/late-fences.md).
- [A bank without workers handed out its tasks at a trickle](bugs/trickle.md).
- [A split vote left a bank without a leader for over a second](bugs/split-vote.md).
- [Tasks ran twice in a new cluster, without any fault](bugs/strays-in-a-new-cluster.md).
- [A borrowed task ran anew, though nothing had failed](bugs/claim-to-a-bank-without-workers.md).
- [Tasks waited for ever on a worker that was cut off from other workers](bugs/tasks-waited-on-a-half-cut-worker.md).
- [A worker that was short of cores started a thread for every slot](bugs/threads-for-want-of-cores.md).
- [A line of nested tables crawled when the banks' disks were slow](bugs/ids-ran-out-on-slow-disks.md).
- [A table inside a kept stub was freed](bugs/unlisted-stub.md).
- [A replica that was restored from a snapshot diverged](bugs/restored-replica-diverged.md).
- [An explanation crashed the first bank's leaders in turn](bugs/explain-crashed-the-leader.md).
- [A table was freed under a live task, and stubs of unknown contents stopped all frees](bugs/stubs-of-unknown-contents.md).
- [A job was done, and a table in its results had no bytes anywhere](bugs/unsaved-taken-for-saved.md).
- [A flipped bit in `volumes` gave a wrong answer](bugs/damaged-blob.md).
- [A log that had lost its end was taken for whole](bugs/lost-end-of-the-log.md).
- [Damage to a record of the last 100 ms before a power loss was taken for a torn write](bugs/damage-before-a-power-loss.md).
- [Failed starts and failed snapshots filled a replica's disk](bugs/folder-grew-without-end.md).
- [A hold outgrew a commit, and wedged its worker](bugs/hold-outgrew-a-commit.md).
- [A healthy worker was shunned for a loan that it had passed on](bugs/forwarder-was-blamed.md).
- [Beside 32 long jobs, a new one never started](bugs/no-start-beside-32-jobs.md).
- [Turns began with the oldest job at each restart of a worker](bugs/turns-began-anew.md).
- [A task that changed the working directory made workers delete pinned tables](bugs/working-directory.md).
- [A client could overwrite any table, and one table could have two contents](bugs/other-bytes.md).
- [One read error deleted a sound copy, and a dead disk was never repaired](bugs/passing-read-errors.md).
- [A save waited behind a repair, and its spares made it worse](bugs/starved-by-a-repair.md).
- [Tasks in memory filled a replica's disk](bugs/log-filled-the-disk.md).
- [Three waits that the rule for seated runs left out](bugs/waits-left-out.md).
- [A worker kept the memory of a million freed tables](bugs/memory-of-freed-tables.md).
- [A slow repair began again for ever, and slow disks served nobody](bugs/slow-repair.md).
- [A job was taken for a repeat of one that had other tables](bugs/same-name-other-table.md).
- [Many small jobs that kept their lemmas crashed the first bank for good](bugs/a-mapping-for-each-small-job.md).
- [A rolled-back first bank took credit that came from a bank it had forgotten](bugs/forgotten-newcomer.md).
- [The tests of Ctrl-C failed in the background of a script](bugs/ignored-sigint-failed-tests.md).
- [Two tests failed now and then because of the tests beside them](bugs/tests-raced-each-other.md).
- [A test put its table before the bank knew of the third disk](bugs/test-put-before-the-third-disk.md).
- [The check ended its record before its census had seen the last files go](bugs/census-was-cut-off.md).
- [A folder that had just been closed was still in use](bugs/fork-kept-a-folders-lock.md).
- [A Python job ran old code, or another function of the same name](bugs/python-ran-other-code.md).
- [A Python job waited in silence for a worker that could not come](bugs/python-waited-for-no-worker.md).
- [Scopes that overlapped in a task's threads lost tasks](bugs/scopes-in-threads.md).
- [After a caught alarm, a shipped task was given another table's bytes](bugs/alarm-left-an-answer-unread.md).
- [Some calls ended otherwise in a shipped task](bugs/shipped-calls-differed.md).
- [Tags collided, results ended early, and a folder was left out](bugs/python-changed-values.md).
- [A prover's JSON ran code in whoever read it from Python](bugs/json-ran-code-in-its-reader.md).
- [Keys travelled with a shipped folder](bugs/keys-travelled-with-a-program.md).
- [A task's own processes hung its job](bugs/forked-children-of-a-task.md).
- [Python's `job.wait(1)` blocked while the first bank was away](bugs/wait-ignored-its-timeout.md).
- [A run that stopped because its put said so counted as finished](bugs/stopped-run-counted.md).
- [A suspended allocation held up its job](bugs/suspended-allocation.md).
- [Three allocations that Slurm ended failed a job whose task had child processes](bugs/signal-to-a-tasks-children.md).
- [A shipped Python job failed on a result of 300 KB](bugs/shipped-values-under-the-limit.md).
- [A worker that could not start a process for a moment failed a shipped job](bugs/shipped-prover-could-not-start.md).
- [A shipped Python task that had returned in time was replaced](bugs/shipped-run-in-time-was-replaced.md).
- [A Python worker restarted itself into an edited file](bugs/python-restarted-into-an-edit.md).
- [A Python task put other bytes than it had given](bugs/python-put-other-bytes.md).
- [A task's `multiprocessing` child ran a later edit](bugs/spawned-child-ran-an-edit.md).
- [Python's `run` deleted a job whose tables it had lost](bugs/run-deleted-what-it-had-lost.md).
- [Some results of a job that was done could not be read](bugs/results-that-could-not-be-read.md).
- [A script that ran again was refused its own job, if an argument was a set](bugs/repeated-submit-with-a-set.md).
- [An edited Python task ran its old code, in four more ways](bugs/edit-that-no-digest-showed.md).
- [Ctrl-C during `run`'s submission left the job running](bugs/ctrl-c-during-a-submission.md).
- [A caught panic in a scope swallowed other jobs' tasks](bugs/caught-panic-in-scope.md).
- [A resumed Slurm cluster did not find its allocations](bugs/slurm-folder-spelling.md).
- [Tasks and results arrived as other values](bugs/misread-values.md).
- [A task got its list in another order](bugs/reordered-lists.md).
- [A counter wrapped in silence](bugs/counter-overflow.md).
- [A worker ran the old build of a library](bugs/rebuilt-library.md).
- [A notebook's task got other values than the notebook had](bugs/notebook-values.md).
- [A module's state was taken for a cache, and stayed behind](bugs/notebook-state-stayed-behind.md).
- [A notebook's seed stayed behind](bugs/notebook-seeds.md).
- [What a notebook had changed before `import allback` stayed behind](bugs/changed-before-the-import.md).
- [Python's `results()` gave references that were void](bugs/results-read-ahead.md).
- [`explain` said that a running job had closed](bugs/explain-said-closed.md).
- [A task that killed its process group ended the restarts](bugs/guard-killed-with-its-group.md).
- [`revoke` cut off a healthy bank, or revoked nothing](bugs/revoke-took-the-wrong-credential.md).
- [Small ones in the commands](bugs/small-ones-in-the-commands.md).
- [`events` left out a bank without a word](bugs/events-left-out-a-bank.md).
- [Small ones in Python and provers](bugs/small-ones-in-python.md).
- [A prover's late line was credited to its next task](bugs/prover-late-line.md).
- [A prover that said `done` within its limit was replaced all the same](bugs/limit-ran-on-after-done.md).
- [Calls from async code hung for ever](bugs/calls-from-async-code.md).
- [A result with a long text could not be read by the type that emitted it](bugs/long-text-in-a-result.md).
- [A task that waited while it filled a scope left that scope empty](bugs/pause-left-its-scope.md).
- [A renamed field under `tag` or `flatten` was read as `None`](bugs/renamed-field-under-a-tag.md).
- [A client's made-up disks stopped the first bank for good](bugs/made-up-disks-stopped-a-bank.md).
- [A client or a watcher could take gigabytes of a leader's memory](bugs/callers-with-many-links.md).
- [A prover with an event loop lost most of its children](bugs/prover-output-did-not-block.md).
- [A claim that lapsed was counted nowhere](bugs/lapsed-claim-not-counted.md).
- [A stranger or a client could take what others need](bugs/callers-took-what-others-need.md).
- [`events --follow` missed events without a word](bugs/follower-missed-events.md).
- [A prover that died behind a filter hung its job](bugs/prover-died-behind-a-filter.md).
- [A prover that asked on without reading hung its job](bugs/prover-asked-without-reading.md).
- [A prover that was well within its memory was killed for it](bugs/prover-memory-counted-twice.md).
- [Three small ones in provers](bugs/small-ones-in-provers.md).
- [`submit --program` gave up at a fence](bugs/submit-gave-up-at-a-fence.md).
- [What a prover had started outlived its worker](bugs/prover-children.md).
- [Showing a task's arguments or error stopped its worker](bugs/user-code-beside-the-lease.md).
- [A spare gave one zone a majority of the seats](bugs/spare-made-a-majority.md).
- [`status` called an emptied replica healthy](bugs/emptied-replica-was-healthy.md).
- [Two sound replicas of three never elected a leader](bugs/majority-without-a-leader.md).
- [A replica that was stuck, replaying or without a disk looked well](bugs/useless-replica-looked-well.md).
- [A replaced replica never caught up under load](bugs/never-caught-up.md).
- [A bank whose disks were all slow elected no leader](bugs/no-leader-on-slow-disks.md).
- [Slow disks kept a bank without a leader, or a replica without its vote](bugs/slow-disks-after-two-syncs.md).
- [An entry never got through a slow link between replicas](bugs/slow-link-between-replicas.md).
- [A replica that was catching up could lose its vote, its progress or the bank's time](bugs/catching-up-was-fragile.md).
- [A worker that redialed while the log stood still was fenced](bugs/fenced-while-its-hello-waited.md).
- [A cancellation was never forgotten after two removals](bugs/stale-list-of-cancellations.md).
- [A cancel read a whole frontier from the disk](bugs/cancel-read-the-frontier.md).
- [The files of seen keys outlasted their 30 s](bugs/seen-keys-stayed.md).
- [Flushes, and the results that many jobs sent ahead, could fill a bank's memory](bugs/flushes-and-early-results-unbounded.md).
- [A table that was cached on disk was not checked when it was paged in](bugs/paged-in-unchecked.md).
- [A client kept 16 GiB of tables, whatever its container allowed](bugs/client-budget.md).
- [Mapped tables took every file descriptor](bugs/mapped-tables-took-every-descriptor.md).
- [The references inside tasks' tables had no limit](bugs/nested-without-limit.md).
- [On ext4 without a journal, a power loss could take confirmed copies](bugs/no-journal.md).
- [Jobs hung or failed for want of room that was there](bugs/room-for-tables.md).
- [Other users of a machine could read the data folders](bugs/folders-open-to-other-users.md).
- [A client's task could read the key that signs all credentials](bugs/task-read-the-authoritys-key.md).
- [Any user of the machine could run code in a `LocalCluster`](bugs/local-cluster-without-credentials.md).
- [One message from a client stopped a bank](bugs/one-message-stopped-a-bank.md).
- [A watcher stalled a bank, or filled its memory](bugs/watcher-stalled-a-bank.md).
- [A client kept a table from being freed, or a bank from retiring](bugs/client-blocked-a-free.md).
- [A stranger at one replica's address failed clients and starting workers](bugs/stranger-at-one-address.md).
- [A first task in JSON was rerun by another version after it had flushed](bugs/json-task-changes-version.md).
- [A table that was written off stayed so after its copies were back](bugs/written-off-table-stays-lost.md).
- [After a revocation, every worker needed the first bank](bugs/revocation-needs-the-first-bank.md).
- [A new bank that the workers could not reach took them all away](bugs/new-bank-swallows-workers.md).
- [With many tables, none was counted as short for 13 s after a worker had gone](bugs/short-count-is-stale.md).
- [A retired bank's tables were not counted as short, and an operator who went by that lost them](bugs/inherited-tables-not-short.md).
- [Just after a worker had left, none of its tables was counted as short](bugs/short-count-lagged-a-tick.md).
- [Two waits whose cause `status` and `explain` did not give](bugs/unnamed-waits.md).
- [A Python job that was submitted while its workers were away was shipped, and never ran](bugs/shipped-during-an-outage.md).
- [A folder of an earlier build was taken for damaged](bugs/versions-not-raised.md).
- [`up` never started again if it was killed while it made credentials](bugs/half-made-credentials.md).
- [`revoke` took the credential of a running replica whose bank had no leader](bugs/revoked-a-running-replica.md).
- [`status` counted no table as short though a failure domain was gone](bugs/short-tables-not-counted.md).
- [A disk that came back stayed written off](bugs/written-off-for-good.md).
- [`up` went on waiting for a bank that had been written off](bugs/up-waited-for-a-bank-that-was-written-off.md).
- [One address in `--join` that had passed to another bank shut callers out](bugs/address-of-another-bank.md).
- [While the first bank was down, healthy workers were sent away and arrived nowhere](bugs/evened-out-into-nothing.md).
- [A worker that restarted in place needed the first bank](bugs/restart-needed-the-first-bank.md).
- [Workers and clients never learnt that the first bank had moved](bugs/first-bank-moved.md).
- [One `unpin` deleted a pin that was made after it](bugs/unpin-applied-twice.md).
- [Idle connections shut the status page](bugs/idle-connections-shut-the-page.md).
- [Other users' files in shared folders misled a worker](bugs/shared-folders.md).
- [Names and logs could forge lines on an operator's terminal](bugs/terminal-escapes.md).
- [`up` never returned if its worker was slow to fail](bugs/up-waited-for-a-slow-failure.md).
- [Puts that waited for a stopped bank stopped every job](bugs/puts-kept-their-slots.md).
- [More ways in which a Python job ran other code](bugs/python-ran-other-code-again.md).
- [A `tmpfs` that was mounted for one node was refused as its folder](bugs/own-tmpfs-refused.md).
- [Nothing ran while 50,000 nested scopes were lifted](bugs/deep-scopes-lifted-slowly.md).
- [A draining worker left under a running task](bugs/drain-left-under-a-run.md).
- [Nothing ran while the members of a huge scope went to the bank](bugs/huge-scope.md).
- [Nothing that was held back was freed while two banks were apart](bugs/two-banks-apart.md).
- [Cancellations piled up for a bank that was down](bugs/cancellations-piled-up.md).
- [A job hung for ever on a slow or shared link](bugs/slow-link-hung-a-job.md).
- [Wrong bytes of a cached table outlived the run that was voided for them](bugs/kept-wrong-bytes.md).
- [Puts held room on the disks while they waited for more](bugs/puts-held-room.md).
- [Runs that each put several tables crawled on disks with room for one run's](bugs/room-for-one-run.md).
- [Answers waited behind the list of all of a disk's tables](bugs/sweep-came-at-once.md).
- [Homes believed the last disk list of a bank that was down](bugs/disks-of-a-bank-that-is-down.md).
- [Holding disks to home's checksum made them need home](bugs/vetting-needed-home.md).
- [Tasks that asked a stopped bank for references stopped every job](bugs/references-kept-their-slots.md).
- [Runs that waited in their slots stopped every job, and starved the tasks that they waited for](bugs/waits-in-slots.md).
- [Callers got around their limits by having many of a thing](bugs/callers-filled-a-bank.md).
- [A revoked credential still got in, or learned a new secret](bugs/revocation-came-late.md).
- [A task could read a replica's folder that was made anew](bugs/new-folder-uncovered.md).
- [A bank could halt without anybody learning why](bugs/halt-told-to-nobody.md).
- [A bank that was added while another was down made keyed jobs hang](bugs/work-for-a-bank-in-doubt.md).
- [Results that came after a cancellation failed the job](bugs/late-results-failed-a-job.md).
- [Answers that overtook a cancellation failed the job](bugs/answers-overtook-a-cancellation.md).
- [A goal kept the proofs of all the ways that ended together](bugs/goals-kept-every-proof.md).
- [A premise that failed after a cancellation erased its results](bugs/cancellation-reached-the-graph-late.md).
- [Offers piled up while the first bank was down, and failed their job](bugs/offers-piled-up.md).
- [Waits piled up while the home of an outer scope was down, and failed their job](bugs/waits-piled-up.md).
- [The results of runs that never counted failed a job](bugs/uncounted-results-failed-a-job.md).
- [After a retirement, disks that had long been back counted as written off](bugs/disks-written-off-by-a-retirement.md).
- [A retirement failed a job, or made jobs wait for a bank that they had never been at](bugs/hand-over-without-looking.md).
- [Three things that misled an operator](bugs/misleading-figures.md).
- [A replica that was down as its bank was retired ran for ever](bugs/retired-replica-ran-on.md).
- [Clean-ups that were over a bank's limit were dropped](bugs/cleanups-were-dropped.md).
- [A bank that failed during the hand-over of another kept its scopes open](bugs/hand-over-held-up.md).
- [Tasks that moved to another queue filled a replica's memory](bugs/moved-tasks-stayed-in-memory.md).
- [Tasks that only another bank could run all went there at once](bugs/strays-went-all-at-once.md).
- [Tasks of many unknown types stopped a bank](bugs/many-unknown-kinds.md).
- [Readers piled up on their table's worker](bugs/readers-piled-up.md).
- [A restart of the workers failed a job that had tasks on disk](bugs/moving-tasks-counted-twice.md).
- [Tables that were put long into an outage waited for the bank that was down](bugs/old-ids-in-a-circle.md).
- [A bank that was down hid the disks of workers that had joined another](bugs/disk-hidden-by-a-down-bank.md).
- [`write-off bank` took a bank that was at work](bugs/healthy-bank-written-off.md).
- [Unique tasks of new jobs waited for a bank that was down and had never had a worker](bugs/keys-for-an-unused-bank.md).
- [A waiting spare lost its bank](bugs/spare-lost-its-bank.md).
- [A replica's new `--domain` was ignored](bugs/stale-seat-domain.md).
- [A lost bank's workers never joined another, if the first bank had moved since](bugs/stranded-after-write-off.md).
- [One SIGTERM to all of `worker --count` cut the drain short](bugs/echoed-signal.md).
- [A firewall between two banks held jobs, and `status` showed a healthy cluster](bugs/silent-cut.md).
- [A network that dropped IP fragments was far worse than one without UDP](bugs/fragments-dropped.md).
- [A worker that had been slow stayed out](bugs/recovered-worker-stayed-out.md).
- [The simulator excused any late run on a loan](bugs/orphans-excused.md).
- [A cancelled scope's frontier was dropped one task at a time](bugs/cancelled-frontier.md).
- [The members of many small scopes were read from disk only to be dropped](bugs/small-scopes-on-disk.md).
- [Millions of open scopes delayed the verdict after a cancellation](bugs/many-scopes-delayed-a-cancel.md).
- [A cancellation never caught up with a branch that went on opening scopes](bugs/cancel-never-caught-up.md).
- [Among many banks, a cancellation never caught up with a branch that forks](bugs/cancel-lost-to-a-tree.md).
- [One job's cancellations kept another job paused](bugs/pause-prolonged-by-another-job.md).
- [A wide task's scopes were opened only to be dropped](bugs/scopes-opened-to-be-dropped.md).
- [Nothing ran while a wide task's children were dropped](bugs/children-that-never-run.md).
- [The waits of a cancelled scope still crossed a slow link](bugs/waits-of-a-cancelled-scope.md).
- [Large tasks for a hungry bank were all copied in one entry](bugs/large-tasks-for-another-bank.md).
- [Slurm was not asked for nodes while tasks waited, or kept idle ones](bugs/slurm-stood-still.md).
- [A shipped task kept every table that it had put or mapped](bugs/shipped-task-never-let-go.md).
- [`submit --program` ran the worker's files](bugs/program-on-the-path.md).
- [A script with a dot in its name could not pass its own objects](bugs/scripts-odd-names.md).
- [Python's writers lost bytes](bugs/writers-lost-bytes.md).
- [A script's settings and command line did not reach its job](bugs/script-settings.md).
- [A notebook's subclasses, cleared caches and changes to a database stayed behind](bugs/changes-that-no-digest-showed.md).
- [A job ran old code, or a mix, depending on which workers were there](bugs/shipping-and-absent-workers.md).
- [An installed task lost `getcontext().prec = 50`](bugs/installed-task-lost-its-context.md).
- [A package on `PYTHONPATH` was taken for the user's own](bugs/package-on-pythonpath.md).
- [A worker's second script could not pass its own objects](bugs/second-script.md).
