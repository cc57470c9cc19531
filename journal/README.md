# The journal

One page for each decision: the problem, the options with their numbers, and what failed. The figures are those of the
time; [docs/performance.md](../docs/performance.md) has the current ones.

## The main decisions

| we chose | instead of | because |
|---|---|---|
| [One mechanism](one-mechanism.md) for jobs and tables | a detector of ends beside a collector of garbage | A job is an object to which its tasks refer. |
| [Pledges](unsplittable-credit.md) for credit that cannot be split | exact fractions, or asking for more | No split waits, and no job can raise the bound on state and messages. |
| [Credit only at banks](crashes.md) | credit at workers | Credit that died with a worker would never come back. |
| [Marks](marks.md) as a second witness | trusting credit alone | A bug that finishes the wrong task still brings all credit back. |
| [No vote for a replica that may have forgotten](replica-restart.md) | trusting its disk | That disk may be an old copy. |
| [A stop and a portable state](portable-state.md) | rolling upgrades | Replicas of [different builds](agreement.md) could give a wrong `done`. |
| [Loans](loans.md), but [only within a bank](local-loans.md) | logging each hop, or lending to anyone | A hop waits for no disk, and a death concerns one bank. |
| [One window](window.md) for each worker and job | six rules that held producers back | Seven known issues fell between those. |
| [A scheduler outside the safety code](scheduler.md) | rules of placement within it | No order of tasks can then cause a wrong `done`. |
| [Tries that span places and time](standing.md) | failing at the third error | A broken machine or a short outage must not fail a job. |
| [One rule for a Python job's state](python-state.md) | guessing what its user meant | The guesses gave wrong answers in silence. |

All the decisions follow by subject.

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
- [An empty folder answers for no seat](empty-folders.md), once seats can move.
- [A replica that only lost its process](keeping-the-vote.md): a mark in shared memory, and a disk that is declared gone.
- [Data that always opens](portable-state.md): a barrier in each log, and a state with field names.
- [Replicas that must agree](agreement.md): a hash of the sources, a running checksum, and recorded encodings.
- [A cut of a running job](cuts.md): copied where it stands, and begun anew if anything stirs it.
- [No folder has the right to a bank's first start](first-start.md), since an image of it would have that too.
- [Restoring a backup](restoring.md): why a restored cluster is another cluster.
- [A way out of an entry that panics](salvage.md): a barrier in its place, with proofs from a majority.
- [The pause of an upgrade](upgrade-pause.md), and of a restart with many scopes.
- [Handing over seats](handing-over-seats.md) at a notice, and finding a cluster whose machines are all new.
- [Containers](containers.md), and a gauge of waiting tasks by type.
- [Spreading the leaders](spreading-leaders.md) over the banks' machines.
- [Limits](limits.md): where each is enforced, and every message that a job could make too large.
- [Sharing a channel](channels.md): jobs take turns, and large results go home before their run ends.
- [One window](window.md) for each worker and job holds producers back, in place of six rules.
- [The replica's log](replica-log.md): our own segments, against the libraries.
- [One sync for a write](one-sync.md), why there are two again, and the floor under P5.
- [Results in files](results-in-files.md): quick starts, few mappings, and memory that stays flat.
- [A home at any bank](homes.md): shelves of names, joining without the first bank, and reads without the log.
- [Removing a bank](removing-banks.md): an heir for its accounts, and a count that finds what was lost.
- [What a bank must know before it confirms](written-off-banks.md): it may have been written off.
- [Getting `scatter` over a million tasks a second](bank-speed.md): the allocator, and how far ahead workers are fed.
- [A fan-out of ten million](fan-out.md): tasks that wait for long stay encoded.
- [Keys apart from data](keys.md), so that no backup has them.
- [Room](room.md): one account of a bank's bytes, and one order of responses to a full disk.
- [A frontier on disk](spill.md): sorted runs, and credit that goes home unread.
- [Holdings](holdings.md): one sum and a count for all that waits, so that a cancellation reads no task.
- [Escrows in a bank](escrows-in-a-bank.md): three fates, and why even a warning waits in the pen.
- [Escrows in the simulator](escrows-in-the-simulator.md): a save is no work, and faults follow putters.
- [The parts of a bank](bank-parts.md), and one budget for deferred work.
- [Plain names](names.md), with a key to the older words of this journal.
- [What a commit costs a bank](bank-cpu.md): mostly wake-ups, so commits share entries.
- [Telling workers what changed](feeds.md): one feed, and cancellations only to those who hold the scope.
- [Evening out the workers](evening-out.md) among the banks.
- [Stalls](stalls.md): snapshots in a forked child, work spread over entries, and a limit on the frontier.
- [A fleet that starts at once](power-loss.md).
- [The waits of a bank that no rule can end](banks-that-wait.md).

## Tasks and tables

- [One test for "saved"](saved.md), at a table's home, and [where copies come to rest](settling.md).
- [Bounding escrows](bounding-escrows.md), and [the waits of a cut](cuts-without-waits.md).
- [What outlasts a rewind](what-outlasts-a-rewind.md).
- [Backups that are repeated for hours](repeated-backups.md): a cut that deaths do not stir, a place that stays small, and what they cost.
- [A place for a suspended job](places.md): errands in place of tasks, objects that never change, and two writers without a lock.
- [A table's id](table-ids.md): unique in all clusters, and the same after a resume.
- [Building a job from its copy](resuming.md): a load holds shares, and why its tasks wait all the same.
- [Going back to the last backup](rewinds.md): an understudy that takes over in one entry, and why results wait for the verdict.
- [Tasks that wait without a thread](waiting-without-a-thread.md): why a slot is no longer a thread.
- [Task shapes](task-shapes.md): why no worker can misread a task, and where one waits that none can run.
- [Serde](serde.md): tasks are checked against their shape as they are written, and results by writing them again.
- [Results in their readable form](readable-results.md), since serde's copy asks for no other.
- [A task that crashes its process](poison-tasks.md): the dying worker names it in a last commit.
- [A bad machine or a bad task](standing.md): tries that span places and time, and a standing for each worker and type.
- [Pools](pools.md) are part of a task's kind, and tasks by name are JSON.
- [Going on without a task](parking.md): parked at its job's home, or replaced in one last run.
- [Checkpoints](checkpoints.md): a task finishes inside a cut, and leaves its run and its history to the one that it names.
- [New code for a running job](new-code.md): it is stored and told as a bound, and no waiting task is rewritten.
- [A prover's task](provers-that-follow.md): it costs 16 µs, and follows its table if a new prover is cheaper than the fetch.
- [Time limits](time-limits.md): a run sets its own, and a process that cannot take a thread back replaces itself.
- [Wide tasks](wide-tasks.md): they wait at the bank by size, a worker keeps room in rounds that double, and a suspect is one that needs it all.
- [Tasks' memory](task-memory.md): learnt and not declared, told apart by page faults, and held before it is stopped.
- [Margins from below the limit](memory-margins.md) on tasks' memory.
- [Shared bounds](bounds.md): an offer is a result that leaves at once, and only the job's home says what is best.
- [Goals that run once](goals.md): one owner for each key, and marks in volumes that snapshots only name.
- [The critical path](critical-path.md): the main job is bound by its chains.
- [Recognising chains](chains.md), which helped only our own benchmark.
- [Loans](loans.md): tasks go straight from worker to worker, and the log follows in strides.
- [Small tables that need no disk](drafts.md): they travel with their tasks, and are saved only if a commit names them.
- [Loans within a bank](local-loans.md): what that costs, and why it replaced [circles](circles.md).
- [Lines that stay within a bank](lines-within-a-bank.md): how `chain` won that back, and the limits of five other workloads.
- [A reserve of tasks at each bank](reserves.md): tried against frozen leaders, and left out.
- [Stubs](stubs.md): a task is lent at once, though its new table fits in no datagram.
- [Unsaved tables that are never nested](flat-unsaved-tables.md): much less to go wrong, and slower chains.
- [Large puts that return at once](puts-that-return.md): which references are doubted, which calls wait, and saves that fail.
- [One put](one-put.md) for a table of any size: only the run that needs it is held until it is saved.
- [Slowing down without collapse](overload.md): eight ways in which a shortage of cores made more work.
- [When cores are the limit](when-cores-are-the-limit.md): what a blocking task costs, and twelve attempts to make it less.
- [Threads and a worker's state](threads.md): why no thread owns it, runs that start ahead, and three needless wake-ups.
- [Owners, weights and deadlines](owners.md): settings travel ahead of tasks, and the limit on slots that was left out.
- [Small jobs](small-jobs.md) start at once, in slots that are kept from jobs which want more than their share.
- [Keys that stick](sticky-keys.md) are dealt in turn, and their tasks wait at the bank.
- [Pairing](pairing.md): what balancing leaves beside an idle slot is sent there by name.
- [One scheduler](scheduler.md), outside the safety code, and why 4,000 slots stood idle.
- [The customer's slice](slice.md) with tables of their real size, and what still holds it back.
- [The slice on 118, 800 and 1,000 machines](slice-on-a-fleet.md): where its chains' time goes, and seven attempts. [Earlier fleets](earlier-fleets.md).
- [Escrows](escrows.md): work goes on while its table is saved.
- [Hand-overs on starved machines](starved-hand-overs.md): where their time goes, and how far they are from the floor.
- [Pacing commits](pacing.md), and how large a bank should be.
- [Stealing against pushing](stealing-and-locality.md), and running tasks where their tables are.
- [A fair share, and priorities](fair-share.md), on a cluster where no worker is ever idle.
- [What a tiny task costs](tiny-tasks.md), and how `uts` reached half of rayon.
- [Why a worker's memory rose](flat-memory.md): no leak, but threads that never ended.
- [Where table bytes live](table-storage.md): a checked copy in memory, not a mapped file.
- [Saving and repairing tables](saving-tables.md): spares for slow copies, repair without a rate, and erasure coding against three copies.
- [Workers that leave](leaving.md): a copy that can be read but does not count, and what exit code 0 promises.
- [A disk's condition](disk-conditions.md): why a dead disk stops counting before its fence.
- [No wait before a repair](repair-at-once.md): what the 10 s cost in tables, and saved in copies.
- [Spot machines](spot-machines.md): a few that last, notice with full-size tables, a third gone at once, and writing off their disks.
- [One judge of disks](one-judge.md) for exit code 0 and `drain --wait`, and why its reads are rationed.
- [Losses beyond P7](beyond-p7.md): three machines at once, a notice that is too short, and one that is missed.
- [Surplus copies](surplus-copies.md): a full disk deletes them, and how that races with a worker that leaves.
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
- [One account of served time](served-time.md).
- [An escrow whose scope is cancelled](cancelled-escrows.md).
- [A machine that hangs but keeps its lease](hung-machines.md).
- [The losses that were still listed](losses-that-are-left.md).
- [What protection does not cover, and what we tried](limits-of-protection.md).

## People and other languages

- [One way in](one-way-in.md) for every form of a Python job, and [what a `--python` worker's processes carry over](unshipped-processes.md).
- [Python](python.md): how thin a layer can be.
- [A warm parent](warm-parent.md): fork before the user's imports, and let few import at once.
- [A job's process](jobs-process.md): one context for all Python tasks, and a hand-over that wakes nobody.
- [Warm solvers](warm-solvers.md): when an abandoned run may finish, and how to measure what a process has loaded.
- [Temporary files](temporary-files.md) go with their process, and why their folder has so short a name.
- [Processes that tasks leave behind](leftover-processes.md): a mark in a dead resource limit, and orphans in a container.
- [A worker's own output](own-output.md): a relay that drops, and logs that are cut.
- [Provers](provers.md): a process for each slot, lines of text, and sealed files.
- [Numbered lines](numbered-lines.md): why each of a prover's lines names its task, after five tries to do without.
- [Cube-and-conquer](cube-and-conquer.md): what the SAT example splits on.
- [Workers from Slurm](slurm.md): where tables live when every worker leaves.
- [What a job cost](cost.md): a meter on each worker, and unfinished tasks by a census and not by a sum.
- [From a web service](web-services.md): asyncio without threads, `allback get`, and jobs that end with their clients.
- [Reading `/proc`](reading-proc.md): where a library's strictness would harm.
- [Roles and revocation](roles.md): where each is enforced, and whom a bank believes when it is told that it has forgotten.
- [Ready to publish](publishing.md): a manylinux wheel without a container.
- [A Python job's state](python-state.md): compare each variable with a clean import, and send or poison the rest.
- [A package that both sides use is known or declared](known-packages.md). Before, [calls were judged by their names](effects-of-calls.md).
- [A program by its file](program-by-file.md): `allback.Program` is `--program` from Python.
- [Objects that store their hashes](kept-hashes.md): two ways to mend them changed sound objects, so a reader checks the number or refuses it.
- [A value arrives as it was, or is refused](values.md): poison that guards its name, views, and a script's `__name__`.
- [The open bugs of shipped programs](open-bugs-of-programs.md): what was tried against each.
- [Two paths of a file](two-paths-of-a-file.md): the client's and the copy's are equal in a job.
- [One path for a copy](one-path-for-a-copy.md): a shipped program lies in the same folder on every machine.
- [One watch for a copy](one-watch-for-a-copy.md): any change voids a machine's runs, and turns find the task to blame.
- [Writes and walks](writes-and-walks.md): each file has a watch, a lease clears its openings, and only a whole `du` passes.
- [Provers that write](provers-that-write.md): a prover's folder is read-only too, since every way to allow a write gave wrong answers.
- [What became a rule](what-became-a-rule.md): a check of six wrong answers that were said to have no cure.
- [A program's own bugs](a-programs-own-bugs.md): two wrong answers that became rules for users, and their controls.
- [Placeholders](placeholders.md): the kernel tells whether a task has used a file that stayed behind.
- [Why some looks at a placeholder stay silent](silent-looks.md): six stand-ins, seccomp, a tracer and mounts.
- [Shipping a program](shipping.md): a table that each task refers to, and a version that follows the source.
- [Output](output.md): why a leader keeps it in memory, and time that is sampled.
- [The status page](status-page.md), and how it costs the banks next to nothing.
- [Outages that nobody heard of](silent-outages.md): a missing first bank, the monitor, evictions and clouds' notices.
- [Outlining the folders that a job mentions](mentioned-folders.md).
- [Floods, scans and ended jobs in the watch](floods-and-scans.md).
- [What an import gives to a package](what-imports-give.md).
- [One job's variables, in the next](variables-between-jobs.md).
- [The wrong answers that had become rules](rules-that-nothing-checked.md).
- [What the Python fixes left](bugs/what-the-python-fixes-left.md): ten open bugs, and a cure to try for each.

## Checking and measuring

- [What testers found](testers.md), set by set.
- [Where the main job's time goes](where-the-time-goes.md), on 200 and 500 machines.
- [A model of credit](credit-model.md), with commits and fencing, on every schedule.
- [The black-box check](black-box-check.md): the promises from outside, and where the check itself was wrong.
- [Past runs of that check](past-checks.md), with every failure.
- [The promises on separate machines](power-loss-on-machines.md): six power losses, and a silence that was read as a no.
- [Tests that were made less strict](weakened-tests.md): which are restored, and why the others are not.
- [Past runs of the simulator](past-simulations.md), and the planted bugs that only stories catch.
- [Documents that disagreed](documents-that-disagreed.md): which side was right, and the promises that had gone unsaid.
- [Suspected bugs, tried](suspected-bugs.md): which showed on real programs, which are stated limits, and which are untried.
- [Mutants](mutants.md): what the tests of `credit` missed.
- [The shape of `search`](search-workload.md), the main benchmark.
- [A benchmark that cannot be fitted](shapes.md): how `shapes` is scaled and bounded, and its first figures.
- [The headline figures up to fac8da89](figures-before-the-bridge.md), and the targets that they missed.
- [A fleet that is never healthy](weather.md): how `weather` is drawn and bounded, and what surviving it costs elsewhere.
- [The baseline](baseline.md): the first version that ran every workload, and its figures.
- [What the fixes cost](cost-of-fixes.md), against the last version without them.
- [Rates since fac8da89](rates.md): the main job's shape held, and lines of hops got far slower.
- [What a lone job pays for the service's features](price-of-a-service.md): empty tasks lost 5 to 13%, about half of it to longer table ids.

## Bugs

They have [a list of their own](bugs/README.md).

[Work that is in the history, but not in the code](unlanded-work.md) has a list of its own, and a page on [what its port cost](cost-of-the-port.md). So has [later work that was never released](unreleased/README.md).
