//! A call loses its reply, and is repeated after its name has moved to another home.

use allback_protocol::commit::{Reply, Request};
use allback_protocol::membership::{Order, Removal};
use allback_protocol::message::{BankInfo, Lane};
use allback_protocol::names::Shelf;
use allback_protocol::task::Kind;
use allback_protocol::{BankId, JobId, WorkerId, codec};

use crate::bank::tables::TablesView;
use crate::command::Command;
use crate::{Bank, Rules};

const SECOND: BankId = BankId(1);

/// The first has every shelf until they [settle](TwoBanks::settle).
struct TwoBanks([Bank; 2]);

fn apply(bank: &mut Bank, command: Command) {
    bank.apply(&codec::encode(&command));
}

/// One whose shelf belongs at the second bank.
fn name() -> String {
    let belongs = |it: &String| Shelf::of(it).best_of([BankId::FIRST, SECOND]) == Some(SECOND);
    (0..).map(|n: u32| n.to_string()).find(belongs).unwrap()
}

impl TwoBanks {
    fn new() -> TwoBanks {
        TwoBanks([[BankId::FIRST, SECOND], [SECOND, BankId::FIRST]].map(|ids| {
            let mut bank = Bank::new(ids[0]);
            bank.found(1, Rules::default());
            for id in ids {
                bank.learn(BankInfo { id, nonce: 1, version: 0, replicas: vec![] });
            }
            apply(&mut bank, Command::Route { bank: ids[1], reachable: true, open: true });
            bank
        }))
    }

    /// Does what the servers would, but for letting a bank hand over.
    fn settle(&mut self) {
        for way in [[0, 1], [1, 0]].repeat(6) {
            let [sender, receiver] = self.0.get_disjoint_mut(way).unwrap();
            let (from, to) = (sender.id, receiver.id);
            if receiver.knows(from) && sender.knows(to) {
                apply(receiver, Command::Membership(sender.directory.membership().clone()));
                apply(sender, Command::TendNames);
                for lane in Lane::ALL {
                    apply(sender, Command::Seal(lane));
                    let outbox = &sender.channels.get(to).unwrap().outboxes()[lane as usize];
                    while let Some((prefix, items)) =
                        outbox.batch(receiver.received(from, lane) + 1)
                        && receiver.knows(from)
                    {
                        apply(receiver, Command::Batch { from, lane, prefix, items });
                    }
                }
                let batches = Lane::ALL.map(|lane| receiver.received(from, lane));
                apply(sender, Command::Trim { to, batches });
            }
        }
    }

    fn drain(&mut self) {
        self.ask(Request::Remove(Order::Retire(SECOND)));
        self.settle();
    }

    fn hand_over(&mut self) {
        apply(&mut self.0[0], Command::HandOver(SECOND));
        self.settle();
        assert_eq!(self.0[0].removal(SECOND), Some(Removal::Retired));
    }

    fn home(&mut self, request: &Request) -> &mut Bank {
        let is_home =
            |bank: &&mut Bank| request.matter().is_none_or(|it| super::check(bank, it).is_ok());
        self.0.iter_mut().find(is_home).unwrap()
    }

    fn ask(&mut self, request: Request) -> Reply {
        let home = self.home(&request);
        apply(home, Command::Clock { unix_ms: 0 });
        let table =
            matches!(request, Request::Pin { .. }).then(|| TablesView!(home).open_table(None));
        let (client, mut shares) = (WorkerId::reader(home.id), Vec::from_iter(table));
        let (reply, _) = home.serve_at_home(client, request, u64::MAX, &mut shares).unwrap();
        apply(home, Command::Clock { unix_ms: 0 });
        reply
    }

    fn pin(&mut self) {
        self.ask(Request::Pin {
            name: name(),
            table: JobId::new(SECOND, 0),
            extent: Default::default(),
        });
    }

    /// The request of an `unpin` that begins now.
    fn begin_unpin(&mut self) -> Request {
        let home = self.home(&Request::KeepPinned { name: name() });
        Request::Unpin { name: name(), home: home.id, made_by: home.position }
    }

    fn has_pin(&self) -> bool {
        self.0.iter().any(|bank| bank.pins.contains(&name()))
    }

    fn submit(&mut self, call: u64) -> JobId {
        let request = TwoBanks::submission(call, Vec::new());
        let Reply::Job(job) = self.ask(request) else { panic!("it was refused") };
        job
    }

    fn submission(call: u64, earliest: Vec<JobId>) -> Request {
        let (type_name, tables, likeness, payload, keeps_lemmas, parks, extra_slots) =
            Default::default();
        let (name, kind, call) = (name(), Kind(8), Some(call));
        #[rustfmt::skip]
        let request = Request::Submit {
patience_ms: None,
            name, type_name, kind, tables, likeness, payload, keeps_lemmas, parks, call, earliest, extra_slots,
            sticky: None, options: Default::default(),
        };
        request
    }

    fn delete(&mut self, job: JobId) {
        self.ask(Request::Cancel(job));
        self.ask(Request::Delete(job));
    }
}

#[test]
fn a_repeated_unpin_spares_a_later_pin_at_a_new_home() {
    for retires in [false, true] {
        let mut banks = TwoBanks::new();
        if retires {
            banks.settle();
        }
        // Its position then says nothing of the other bank's.
        (0..1000).for_each(|_| banks.pin());
        let unpin = banks.begin_unpin();
        banks.ask(unpin.clone());
        banks.settle();
        banks.pin();
        if retires {
            banks.drain();
            banks.hand_over();
        }
        banks.ask(unpin);
        assert!(banks.has_pin());
    }
}

#[test]
fn an_unpin_finds_a_pin_that_has_moved_since_it_began() {
    let mut banks = TwoBanks::new();
    banks.settle();
    banks.pin();
    let unpin = banks.begin_unpin();
    banks.drain();
    banks.hand_over();
    banks.ask(unpin);
    assert!(!banks.has_pin());
}

#[test]
fn a_repeated_submit_does_not_start_its_deleted_job_at_a_new_home() {
    let mut banks = TwoBanks::new();
    let before_its_shelf_is_lent = banks.submit(0);
    banks.delete(before_its_shelf_is_lent);
    banks.settle();
    assert_eq!(banks.submit(0), before_its_shelf_is_lent);

    let while_its_bank_drains = banks.submit(1);
    banks.drain();
    banks.delete(while_its_bank_drains);
    banks.settle();
    assert_eq!(banks.submit(1), while_its_bank_drains);
    banks.hand_over();
    assert_eq!(
        [0, 1].map(|it| banks.submit(it)),
        [before_its_shelf_is_lent, while_its_bank_drains]
    );
}

#[test]
fn a_submit_whose_job_may_have_been_forgotten_is_refused_at_every_later_home() {
    let mut banks = TwoBanks::new();
    let begin = |banks: &mut TwoBanks, call| {
        let home = banks.home(&TwoBanks::submission(call, Vec::new()));
        TwoBanks::submission(call, vec![home.ledger.next_account()])
    };
    let is_refused = |banks: &mut TwoBanks, request: &Request| {
        let (home, client) = (banks.home(request), WorkerId::reader(SECOND));
        let reply = home.serve_at_home(client, request.clone(), u64::MAX, &mut Vec::new());
        reply.err() == Some(super::Refusal::PerhapsDeleted)
    };
    let moves: [&[fn(&mut TwoBanks)]; 3] =
        [&[TwoBanks::settle], &[TwoBanks::drain, TwoBanks::hand_over], &[]];
    for (first_call, moves) in (0..).step_by(5000).zip(moves) {
        let first = begin(&mut banks, first_call);
        for call in first_call..=first_call + 4096 {
            let request = begin(&mut banks, call);
            let Reply::Job(job) = banks.ask(request) else { panic!("it was refused") };
            banks.delete(job);
        }
        assert!(is_refused(&mut banks, &first));
        for step in moves {
            step(&mut banks);
            assert!(is_refused(&mut banks, &first));
        }
    }
}
