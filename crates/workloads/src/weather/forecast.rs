//! What a seed has in store for a fleet. Times are seconds from the search's start.

use std::ops::Range;

use fastrand::Rng;

use super::{Kind, Weather};
use crate::answer::mix;

const ZONES: usize = 3;

pub struct Forecast {
    pub stays: Vec<Stay>,
    /// When every task fails.
    pub outage: Option<Range<f64>>,
    /// When the job that grows without end is submitted.
    pub hog: Option<f64>,
    /// When every machine gets notice, and those of another cluster start.
    pub move_at: Option<f64>,
    /// When a third of the machines go without notice.
    pub loss_at: Option<f64>,
    /// The dice for the notices of replicas, and the seconds of the search.
    replicas: Option<(Rng, f64)>,
}

/// One machine's time in the fleet.
#[derive(Clone, Debug)]
pub struct Stay {
    /// From its start until it is lost or gets notice.
    pub time: Range<f64>,
    pub gets_notice: bool,
    pub health: Health,
    /// Without one, it is a failure domain of its own.
    pub zone: Option<usize>,
    /// Whether it belongs to the cluster that the job moves to.
    pub is_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Health {
    Sound,
    Broken,
    Slow,
    Lying,
}

/// The end of whichever machine has a place in the fleet then.
#[derive(Clone, Copy)]
struct Departure {
    at: f64,
    has_notice: bool,
    replaced_at: f64,
}

impl Forecast {
    pub fn draw(weather: &Weather, seed: u64) -> Forecast {
        let first = Forecast::of_one_cluster(weather, seed);
        if !weather.has(Kind::Move) {
            return first;
        }
        let dice = &mut Rng::with_seed(mix(seed, Kind::Move as u64));
        let at = f64::from(weather.seconds) * between(dice, 0.6..0.8);
        let machines =
            if dice.bool() { weather.machines * 3 / 2 } else { weather.machines * 5 / 6 };
        let lasting = [Kind::Churn, Kind::Broken, Kind::Slow, Kind::Liar]
            .into_iter()
            .filter(|&it| weather.has(it));
        let kinds = lasting.chain([Kind::Calm]).collect();
        let next = Forecast::of_one_cluster(&Weather { kinds, machines, ..*weather }, dice.u64(..));

        let before = first.stays.into_iter().filter(|it| it.time.start < at).map(|it| Stay {
            gets_notice: it.gets_notice || it.time.end > at,
            time: it.time.start..it.time.end.min(at),
            ..it
        });
        let after = next.stays.into_iter().map(|it| Stay {
            time: it.time.start + at..it.time.end + at,
            is_successor: true,
            ..it
        });
        // Nobody would move that job.
        let hog = first.hog.map(|time| at + time / 4.0);
        Forecast { stays: before.chain(after).collect(), hog, move_at: Some(at), ..first }
    }

    fn of_one_cluster(weather: &Weather, seed: u64) -> Forecast {
        let (places, span) = (usize::from(weather.machines), f64::from(weather.seconds));
        // Each kind has dice of its own, so that it is the same alone as among the others.
        let dice = |kind| weather.has(kind).then(|| Rng::with_seed(mix(seed, kind as u64)));
        let mut departures = vec![Vec::new(); places];
        if let Some(dice) = &mut dice(Kind::Churn) {
            for place in &mut departures {
                let mut at = span * between(dice, 0.05..1.0);
                while at < weather.horizon() {
                    let (has_notice, replaced_at) = (dice.u8(..5) > 0, at + dice.f64());
                    place.push(Departure { at, has_notice, replaced_at });
                    at = replaced_at + span * between(dice, 0.5..1.5);
                }
            }
        }
        if let Some(dice) = &mut dice(Kind::Pool) {
            let at = span * between(dice, 0.2..0.6);
            let away = if seed % 2 == 1 { span * between(dice, 0.2..0.4) } else { f64::INFINITY };
            let departure = Departure { at, has_notice: false, replaced_at: at + away };
            let pool = departures.iter_mut().skip(dice.usize(..ZONES)).step_by(ZONES);
            pool.for_each(|place| place.push(departure));
        }
        let mut replace_a_third = |kind, has_notice| {
            let dice = &mut dice(kind)?;
            let at = span * between(dice, 0.2..0.8);
            for place in dice.choose_multiple(0..places, places / 3) {
                let replaced_at = at + dice.f64();
                departures[place].push(Departure { at, has_notice, replaced_at });
            }
            Some(at)
        };
        replace_a_third(Kind::Notice, true);
        let loss_at = replace_a_third(Kind::Loss, false);

        let mut health = Vec::new();
        for (kind, sick, one_in) in [
            (Kind::Broken, Health::Broken, 20),
            (Kind::Slow, Health::Slow, 12),
            (Kind::Liar, Health::Lying, places),
        ] {
            let state = if weather.has(kind) { sick } else { Health::Sound };
            health.extend(vec![state; places.div_ceil(one_in)]);
        }
        health.resize(places, Health::Sound);
        Rng::with_seed(seed).shuffle(&mut health);

        let stays = departures.into_iter().enumerate().flat_map(|(place, departures)| {
            stays(departures, health[place], weather.has(Kind::Pool).then_some(place % ZONES))
        });
        Forecast {
            stays: stays.collect(),
            outage: dice(Kind::Outage).as_mut().map(|dice| {
                let start = span * between(dice, 0.3..0.7);
                start..start + 0.3 + span * between(dice, 0.0..0.1)
            }),
            hog: dice(Kind::Hog).as_mut().map(|dice| span * between(dice, 0.1..0.5)),
            move_at: None,
            loss_at,
            replicas: dice(Kind::Replicas).map(|dice| (dice, span)),
        }
    }

    /// When each of any number of replicas gets notice. That is before any move.
    pub fn replica_notices(&self) -> impl Iterator<Item = f64> {
        self.replicas.clone().into_iter().flat_map(|(mut dice, span)| {
            std::iter::repeat_with(move || span * between(&mut dice, 0.05..0.55))
        })
    }

    /// When the healthy machines can have done `work`, in seconds of one machine.
    pub fn time_for(&self, mut work: f64) -> f64 {
        const STEP: f64 = 0.001;
        let mut now = 0.0;
        while work > 0.0 {
            if !self.outage.as_ref().is_some_and(|outage| outage.contains(&now)) {
                let works = |it: &&Stay| it.health == Health::Sound && it.time.contains(&now);
                work -= STEP * self.stays.iter().filter(works).count() as f64;
            }
            now += STEP;
        }
        now
    }
}

/// The machines that have one place in turn. A sick one is followed by another. A liar is not, since one task could
/// meet both, and a recheck outvotes only one.
fn stays(mut departures: Vec<Departure>, mut health: Health, zone: Option<usize>) -> Vec<Stay> {
    departures.sort_by(|a, b| a.at.total_cmp(&b.at));
    departures.push(Departure { at: f64::INFINITY, has_notice: false, replaced_at: f64::INFINITY });
    let (mut stays, mut from) = (Vec::new(), 0.0);
    for Departure { at, has_notice, replaced_at } in departures {
        if from < at {
            stays.push(Stay {
                time: from..at,
                gets_notice: has_notice,
                health,
                zone,
                is_successor: false,
            });
        }
        from = replaced_at.max(from);
        if health == Health::Lying {
            health = Health::Sound;
        }
    }
    stays
}

fn between(dice: &mut Rng, range: Range<f64>) -> f64 {
    range.start + dice.f64() * (range.end - range.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_counts_only_machines_that_are_there_and_can_work() {
        let lost = Departure { at: 2.0, has_notice: false, replaced_at: 6.0 };
        let while_away = Departure { at: 3.0, has_notice: true, replaced_at: 4.0 };
        let stays = [
            stays(vec![], Health::Sound, None),
            stays(vec![while_away, lost], Health::Sound, None),
            stays(vec![], Health::Broken, None),
        ];
        let forecast = Forecast {
            stays: stays.concat(),
            outage: Some(7.0..8.0),
            hog: None,
            move_at: None,
            loss_at: None,
            replicas: None,
        };
        for (work, time) in [(4.0, 2.0), (8.0, 6.0), (12.0, 9.0)] {
            assert!((forecast.time_for(work) - time).abs() < 0.01, "{work}");
        }
    }
}
