//! The first bank's plan for spreading the banks' leaders evenly over their machines.
//!
//! It is made in one place because moves depend on each other: if machines have 3, 2 and 1 leaders
//! and no bank has seats on both the first and the last, no single move helps, but two do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::message::Hosts;

/// Nothing is planned until the reports have stayed the same for this long, so that no plan rests on
/// a picture that is still changing: from an election, or from the last plan.
const CALM: Duration = Duration::from_secs(2);
/// A bank that has not reported for this long has no leader.
const STALE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Planner {
    reports: BTreeMap<BankId, (Hosts, Time)>,
    plan_at: Time,
}

impl Planner {
    pub fn hear(&mut self, bank: BankId, hosts: Hosts, now: Time) {
        if self.reports.get(&bank).is_none_or(|(before, _)| *before != hosts) {
            self.plan_at = now + CALM;
        }
        self.reports.insert(bank, (hosts, now));
    }

    /// The banks whose leaders should move now, and where to.
    pub fn plan(&mut self, now: Time) -> Vec<(BankId, String)> {
        if now < self.plan_at {
            return Vec::new();
        }
        self.plan_at = now + CALM;
        self.reports.retain(|_, (_, heard_at)| now < *heard_at + STALE);
        let banks: Vec<_> = self.reports.values().map(|(hosts, _)| hosts).collect();
        let moves = self.reports.iter().zip(spread(&banks));
        let moves = moves.filter(|((_, (hosts, _)), host)| hosts.leader != *host);
        moves.map(|((&bank, _), host)| (bank, host.into())).collect()
    }
}

/// Where each bank should lead. Each chain of moves lowers the sum of the squares of the machines'
/// counts, so this ends, and no later plan undoes it.
fn spread<'a>(banks: &[&'a Hosts]) -> Vec<&'a str> {
    let mut leaders: Vec<_> = banks.iter().map(|hosts| hosts.leader.as_str()).collect();
    loop {
        let mut led_on = BTreeMap::<&str, Vec<usize>>::new();
        leaders
            .iter()
            .enumerate()
            .for_each(|(bank, host)| led_on.entry(host).or_default().push(bank));
        let mut crowded: Vec<_> = led_on.iter().filter(|(_, led)| led.len() > 1).collect();
        crowded.sort_by_key(|(_, led)| std::cmp::Reverse(led.len()));
        let Some(moves) = crowded.iter().find_map(|(host, _)| relief(host, banks, &led_on)) else {
            return leaders;
        };
        moves.into_iter().for_each(|(bank, host)| leaders[bank] = host);
    }
}

/// The shortest chain of moves that takes a leader from `crowded` to a machine with two fewer.
fn relief<'a>(
    crowded: &'a str,
    banks: &[&'a Hosts],
    led_on: &BTreeMap<&str, Vec<usize>>,
) -> Option<Vec<(usize, &'a str)>> {
    let led = |host: &str| led_on.get(host).map_or(&[][..], Vec::as_slice);
    // By which bank's move, from which machine, each machine was reached.
    let mut reached = BTreeMap::from([(crowded, None)]);
    let mut frontier = VecDeque::from([crowded]);
    while let Some(mut host) = frontier.pop_front() {
        if led(host).len() + 2 <= led(crowded).len() {
            let step_back = || {
                let (bank, from) = reached[host]?;
                Some((bank, std::mem::replace(&mut host, from)))
            };
            return Some(std::iter::from_fn(step_back).collect());
        }
        for &bank in led(host) {
            for next in banks[bank].others.iter().chain([&banks[bank].leader]) {
                reached.entry(next).or_insert_with(|| {
                    frontier.push_back(next);
                    Some((bank, host))
                });
            }
        }
    }
    None
}

#[test]
fn from_any_start_twenty_banks_on_ten_machines_end_with_two_each_and_stay() {
    let mut random = fastrand::Rng::with_seed(1);
    let hosts = |bank: usize, leader: &str| {
        let seats = (0..3).map(|seat| format!("m{}", (3 * bank + seat) % 10));
        Hosts { leader: leader.into(), others: seats.filter(|host| host != leader).collect() }
    };
    for _ in 0..1000 {
        let start = |bank| hosts(bank, &format!("m{}", (3 * bank + random.usize(..3)) % 10));
        let before: Vec<_> = (0..20).map(start).collect();
        let leaders = spread(&Vec::from_iter(&before));
        assert!(leaders.iter().all(|host| leaders.iter().filter(|it| *it == host).count() == 2));
        let after: Vec<_> = (0..20).map(|bank| hosts(bank, leaders[bank])).collect();
        assert!(after.iter().all(|hosts| hosts.others.len() == 2), "a leader has no seat there");
        assert_eq!(spread(&Vec::from_iter(&after)), leaders);
    }
}
