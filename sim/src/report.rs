//! What happened in one world, or in many.

use std::time::Duration;

use allback_protocol::loan::{Datagram, SentContents, SentTable};
use allback_protocol::{WorkerId, codec};

/// Declares [`Report`] and how two of them add up, so that the two cannot drift apart.
macro_rules! report {
    (sums { $($(#[$doc:meta])* $sum:ident,)* } worst { $($(#[$wdoc:meta])* $worst:ident,)* }) => {
        /// What happened in one run, or in many.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
        pub struct Report {
            $($(#[$doc])* pub $sum: u64,)*
            $($(#[$wdoc])* pub $worst: Duration,)*
        }

        impl Report {
            /// Adds another run.
            pub fn merge(&mut self, other: &Report) {
                $(self.$sum = self.$sum.wrapping_add(other.$sum);)*
                $(self.$worst = self.$worst.max(other.$worst);)*
            }
        }
    };
}

report! {
    sums {
        /// Runs that were checked to their end.
        seeds,
        /// Those in which more was destroyed than the promises cover.
        beyond_model,
        /// Those of them in which a bank halted.
        halted,
        /// Simulated time.
        simulated_ms,
        /// Turns that processes took.
        turns,
        /// Faults injected.
        faults,
        /// Leaders that took office.
        elections,
        /// Snapshots that replicas restored.
        restores,
        /// Barriers that replicas reached.
        barriers,
        /// Cuts that clients were told are whole.
        whole_cuts,
        /// Those that they have read.
        cuts,
        /// The tasks in those.
        cut_tasks,
        /// Those of the cuts that had waits for shared goals.
        cut_graphs,
        /// Entries after which tasks of workers that had gone, or had let them go, waited for the end of a cut.
        strandings,
        /// Orders that were refused because their cut was gone.
        lost_cuts,
        /// Jobs that ended as suspended.
        suspended,
        /// Jobs that were made from a copy.
        resumed,
        /// Times that a protected job went back to a backup.
        rewinds,
        /// Queries of the checker that leaders answered.
        queries,
        /// Runs that the checker has found in traces.
        traced_runs,
        /// Log entries committed.
        entries,
        /// Those of them after which tasks waited on disk.
        spilled_entries,
        /// Identities fenced.
        fences,
        /// Identities that left of their own accord.
        departures,
        /// Jobs that were done.
        done,
        /// Jobs that were cancelled.
        cancelled,
        /// Jobs that failed.
        failed,
        /// Those of them that went over a limit.
        over_limit,
        /// Those of them that failed for a crash.
        convicted,
        /// Those that failed because a task fitted on no worker.
        outgrown,
        /// Runs that were stopped for their memory.
        memory_stops,
        /// Workers that the kernel killed for theirs.
        memory_kills,
        /// Processes that tasks crashed.
        crashes,
        /// Those of them that the verdicts of failed jobs count.
        charged_crashes,
        /// Runs that went on until they were abandoned.
        overruns,
        /// Runs of tasks that took the place of one that was over its limit.
        time_outs,
        /// Copies on the disks of workers that were given notice, and left in good order.
        copies_handed_over,
        /// Surplus copies that disks deleted.
        copies_shed,
        /// Times that a worker began to drain because a run would not return.
        stuck_workers,
        /// Runs that were abandoned for being late on a slow worker.
        late_runs,
        /// The time of the work that tasks have begun.
        worked_ms,
        /// Offers to bounds.
        offers,
        /// Times that a task found a bound.
        bounds_seen,
        /// Distinct tasks that ran to completion.
        tasks,
        /// Runs of tasks that were begun.
        runs,
        /// Datagrams that workers sent each other.
        datagrams,
        /// Those of them that lent a task, or asked for its return.
        loans,
        /// Those of them that passed another worker's loan on.
        forwards,
        /// Datagrams that returned a loan.
        returns,
        /// Datagrams that renewed claims.
        renewals,
        /// Runs that began while no bank knew of their line on that worker.
        speculative_runs,
        /// Those of them that were still going on after their job was done.
        orphan_runs,
        /// Tables that were put without waiting.
        unsaved_tables,
        /// Those of them that contain others.
        nested_tables,
        /// References that were taken out of such tables before their saves.
        unsaved_references,
        /// Unsaved tables that went in a loan without their bytes.
        stubs,
        /// Times that a task read one from its saver's memory.
        unsaved_reads,
        /// Runs that were abandoned while they waited for one.
        abandoned_reads,
        /// Unsaved tables that went in a return without their bytes.
        returned_stubs,
        /// Unsaved tables whose saves ended for good.
        unreadable_tables,
        /// Saves of unsaved tables that were begun.
        newly_saved,
        /// Puts of large tables that returned before their saves.
        early_puts,
        /// Those whose putters gave the save up.
        given_up_saves,
        /// Times that a worker left because a task had kept such a table, which was lost.
        forsaken_tables,
        /// Escrows that banks opened.
        opened_escrows,
        /// Those that became firm.
        firm_escrows,
        /// Those whose credit was all back first.
        paid_escrows,
        /// Those that were void, and whose tasks ran again.
        void_escrows,
        /// Runs that ended in an escrow inside another.
        nested_escrows,
        /// Runs that began in an escrow.
        member_runs,
        /// Times that such a run waited for its escrow to be firm.
        settlings,
        /// Lists of references that were followed without shares.
        followed,
        /// Flushes begun.
        flushes,
        /// Checkpoints that were confirmed.
        checkpoints,
        /// Runs of tasks that had to keep away from a host.
        away_runs,
        /// Runs whose batch ran in the slot of another.
        riders,
        /// Batches that failed as a whole.
        failed_batches,
        /// Runs that began at a checkpoint.
        resumed_runs,
        /// Bursts that the driver harvested.
        hand_overs,
        /// Runs of continuations that were begun.
        scopes,
        /// Those of them whose scope was cancelled.
        cancelled_scopes,
        /// Expansions of shared goals that counted, in jobs that were done.
        expansions,
        /// Runs of continuations that were held against an oracle.
        conclusions,
        /// Waits that those were told were unresolved.
        unresolved,
        /// Those of them that missed a proof, and were told that their results were provisional.
        provisional_misses,
        /// References that were taken out of a table.
        references,
        /// Outside objects that were cleaned up.
        cleanups,
        /// Tables freed.
        frees,
        /// Copies of tables that were repaired.
        repairs,
        /// Banks that were retired.
        retired,
        /// Banks that were written off.
        written_off,
        /// Jobs that failed because work of theirs was lost with a bank.
        lost_jobs,
        /// Times that a client found its job gone with its home.
        lost_homes,
        /// Jobs that got their verdicts after their first home had retired.
        moved_jobs,
        /// Changes to jobs' settings.
        updates,
        /// Runs of rechecked tasks that returned, and found no witness that agreed.
        witnesses,
        /// Jobs that were done though a host was barred from them.
        outvoted,
        /// Those that failed instead, since its unchecked runs had counted.
        tainted,
        /// Tasks that such a host sent back.
        turned_away,
        /// Jobs that were not done by their deadlines.
        late_jobs,
        /// Times that a user was told that a table is lost.
        lost_reads,
        /// A hash of when every turn was taken, of every log entry, and of the banks' states now and then.
        trail,
    }
    worst {
        /// The longest that a client waited for a verdict, by the clock of P5.
        worst_verdict,
        /// The longest that the last table and copy took to go, by the clock of P5.
        worst_free,
        /// The longest that an offer took to reach a task that looked for it, before any fault.
        worst_spread,
        /// The longest that a slot was idle while a task waited that it could run.
        worst_idle,
    }
}

impl Report {
    pub(crate) fn count_datagram(&mut self, sender: Option<WorkerId>, datagram: &[u8]) {
        self.datagrams += 1;
        let is_stub = |it: &&SentTable| !matches!(it.contents, SentContents::Whole(_));
        match codec::decode(datagram) {
            Ok(Datagram::Loan(loan)) => {
                self.loans += 1;
                self.stubs += loan.unsaved_tables.iter().filter(is_stub).count() as u64;
                self.forwards +=
                    u64::from(![Some(loan.id.lender), Some(loan.owner)].contains(&sender));
            }
            Ok(Datagram::Renewal { .. }) => self.renewals += 1,
            Ok(Datagram::Return(back)) => {
                self.returns += 1;
                self.returned_stubs += back.unsaved_tables.iter().filter(is_stub).count() as u64;
            }
            _ => {}
        }
    }
}
