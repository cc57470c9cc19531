//! The checker's own copy of each bank, which applies every entry as soon as any replica does.
//!
//! Together the copies are a consistent cut through the cluster, so credit can be counted over them.
//!
//! In some runs each copy is restored from its own snapshot before every entry. It then differs from
//! the replicas at once, if an entry depends on anything that a snapshot leaves out. But an entry may
//! seldom do that, so now and then the copy is also read field by field, for what it has lost.

use std::hash::BuildHasher;

use allback_bank::{Bank, portable};
use allback_protocol::BankId;
use allback_protocol::blob::Blob;
use allback_protocol::link::Time;
use allback_protocol::membership::Removal;
use allback_protocol::status::Event;
use allback_server::{Server, ServerConfig, Settings};
use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::fingerprint::{Fields, fingerprint, fingerprint_without};
use crate::Report;

/// Neither a difference between replicas nor lost credit goes away, so it is enough to look often.
const COMPARE_EVERY: u64 = 32;
const COUNT_EVERY: u64 = 8;

/// All else must be the same after a stop.
const CHANGED_BY_A_STOP: Fields = &[
    // Tasks on disk get new blobs, without those that have been read.
    ("Spill", "blobs"),
    ("TaskRun", "blob"),
    ("TaskRun", "offset"),
    // A cut loses its pages, and is spoiled.
    ("Suspensions", "files"),
    ("Part", "pages"),
    ("Part", "stage"),
];

pub(crate) struct Books(Vec<Copy>);

struct Copy {
    server: Server,
    /// For each position, a hash of its entry and, now and then, of the state after it.
    history: Vec<(u64, Option<u64>)>,
    events: u64,
    restores_always: bool,
}

impl Copy {
    fn restore(&mut self, is_checked: bool) {
        let describe = |server: &Server| format!("{:?}", server.bank());
        // Blobs that only wait to be unmapped are rightly left out.
        let before = is_checked.then(|| describe(&self.server)).filter(|it| !it.contains("Unmap"));
        let (snapshot, blobs) = (self.server.snapshot(), self.server.blobs());
        self.server.restore(&snapshot, blobs).expect("it was just taken");

        let Some(before) = before else { return };
        let (after, mut surplus) = (describe(&self.server), FxHashMap::<_, i64>::default());
        // They are counted, since hash maps now have another order.
        for (text, sign) in [(&before, 1), (&after, -1)] {
            let fields = text.split([',', '{', '}', '[', ']', '(', ')']);
            fields.for_each(|field| *surplus.entry(field.trim()).or_default() += sign);
        }
        surplus.retain(|_, surplus| *surplus != 0);
        assert!(surplus.is_empty(), "P7: a snapshot leaves something out: {surplus:?}");
    }
}

/// The snapshot and the blobs with which a bank starts after a stop.
pub(crate) fn through_portable_form(bank: &Bank) -> (Bytes, Vec<Blob>) {
    let mut bytes = Vec::new();
    portable::write_bank(&mut bytes, bank).expect("it is written to memory");
    let convert =
        |blob: portable::Unwritten| portable::Converted::decode(&blob.encode()?, portable::FORMAT);
    let blobs: Result<_, _> =
        portable::Unwritten::of(bank).into_iter().rev().map(convert).collect();
    let state = portable::Unfinished::read(&mut &bytes[..], portable::FORMAT, |_| Ok(()))
        .and_then(|it| it.finish(blobs?));
    state.expect("P7: a portable state cannot be read")
}

impl Books {
    pub(super) fn new(banks: usize, restores_always: bool) -> Books {
        let copy = |bank| {
            let (bank, settings) = (BankId(bank as u16), Settings::default());
            let server =
                Server::new(ServerConfig { bank, first_bank: Vec::new(), seed: 0, settings });
            Copy { server, history: Vec::new(), events: 0, restores_always }
        };
        Books((0..banks).map(copy).collect())
    }

    pub fn ids(&self) -> impl Iterator<Item = BankId> {
        (0..self.0.len() as u16).map(BankId)
    }

    pub fn bank(&self, bank: BankId) -> &Bank {
        self.0[usize::from(bank.0)].server.bank()
    }

    /// Stops and starts the copy of a bank, unless it has gone on since.
    pub(super) fn pass_barrier(&mut self, id: BankId, position: u64) {
        let server = &mut self.0[usize::from(id.0)].server;
        if server.bank().position() == position {
            let kept =
                |bank: &Bank| fingerprint_without(CHANGED_BY_A_STOP, &(bank, bank.spilled_runs()));
            let before = kept(server.bank());
            let (snapshot, blobs) = through_portable_form(server.bank());
            server.restore(&snapshot, blobs).expect("it was just made");
            assert!(
                before == kept(server.bank()),
                "P7: the portable form changes the state of bank {id}"
            );
            self.count_credit();
        }
    }

    /// Checks a replica that has applied `entry`. If it was the first to, gives what happened.
    pub(super) fn compare(
        &mut self,
        id: BankId,
        replica: &Bank,
        entry: &[u8],
        report: &mut Report,
    ) -> Vec<Event> {
        let copy = &mut self.0[usize::from(id.0)];
        let (position, hash) = (replica.position(), FxBuildHasher.hash_one(entry));
        let is_new = position > copy.history.len() as u64;
        let sample = |bank| position.is_multiple_of(COMPARE_EVERY).then(|| fingerprint(bank));
        if is_new {
            if copy.restores_always {
                copy.restore(position.is_multiple_of(COMPARE_EVERY));
            }
            copy.server.apply(entry, Time::ZERO);
            assert!(
                !copy.restores_always || fingerprint(copy.server.bank()) == fingerprint(replica),
                "P7: a restored replica of bank {id} differs at {position}"
            );
            let state = sample(copy.server.bank());
            copy.history.push((hash, state));
            report.entries += 1;
            report.spilled_entries += u64::from(copy.server.bank().spilled_tasks() > 0);
            report.trail = FxBuildHasher.hash_one((report.trail, hash, state));
        }
        let (entry, state) = copy.history[position as usize - 1];
        assert!(entry == hash, "P7: bank {id} applied two different entries at {position}");
        assert!(state == sample(replica), "P7: the replicas of bank {id} differ at {position}");
        if !is_new {
            return Vec::new();
        }
        let events: Vec<_> = copy.server.bank().events(copy.events).cloned().collect();
        copy.events += events.len() as u64;
        if report.entries.is_multiple_of(COUNT_EVERY) {
            self.count_credit();
        }
        events
    }

    /// For each account and issuer, the credit that is out must be the credit that is held.
    pub fn count_credit(&self) {
        let mut balances = FxHashMap::<_, i128>::default();
        let banks = (0..self.0.len() as u16).map(BankId);
        let removal = |id| self.bank(BankId::FIRST).removal(id);
        for bank in banks.clone().map(|id| self.bank(id)) {
            assert!(bank.is_in_balance(), "credit: a balance differs from the ledger");
            assert!(bank.has_right_counts(), "credit: a holding has miscounted its tasks");
        }
        // The ledgers balance again, without the lost banks, once their loss has been counted.
        if banks.clone().any(|id| removal(id) == Some(Removal::Recounting)) {
            return;
        }
        for id in banks.filter(|&id| removal(id) != Some(Removal::WrittenOff)) {
            let bank = self.bank(id);
            for (account, issuer, units) in
                bank.credit_out(|to, lane| self.bank(to).received(id, lane))
            {
                *balances.entry((account, issuer)).or_default() += units as i128;
            }
            for (account, issuer, units) in
                bank.credit_held(|to, lane| self.bank(to).received(id, lane))
            {
                *balances.entry((account, issuer)).or_default() -= units as i128;
            }
        }
        balances.retain(|_, balance| *balance != 0);
        assert!(balances.is_empty(), "credit: more is out than is held, by {balances:?}");
    }
}
