//! Draws the jobs of a run.

use std::time::Duration;

use allback_protocol::recheck::Fraction;
use allback_protocol::settings::{Deadline, JobOptions, Weight};
use allback_protocol::task::Place;
use fastrand::Rng;

use crate::program::PAUSES;
use crate::{Mission, Search, Step, TaskNo, World, ms, one_in, pick};

/// Gives `world` jobs that begin at any time within `span`. Heavy ones have megabytes of effects.
pub(crate) fn draw(world: &mut World, rng: &mut Rng, span: Duration, is_heavy: bool) {
    let (jobs, most_tasks) = pick(rng, &[(1, 200), (3, 60), (8, 20), (25, 4)]);
    // Of its own, so that every seed draws the rest as it did before there were crashes.
    let mut crashes = Rng::with_seed(!rng.get_seed());
    for job in 0..jobs {
        let style = Style::draw(rng, span);
        let tasks = rng.usize(1..=most_tasks);
        let mut root = style.tree(world, rng, tasks);
        if job == 0 && is_heavy {
            root = style.fan_out(world, rng, root);
        } else if job == 0 && one_in(rng, 10) {
            root = Style::TINY.tree(world, rng, 1500);
        }
        if one_in(rng, 12) {
            let doomed = world.task([Step::Work(style.work), Step::Err(u32::MAX)]);
            let mut steps = [doomed, root].map(|child| style.spawn(rng, child, 0)).to_vec();
            if rng.bool() {
                steps.insert(0, Step::scope(world.task([]), 2));
            }
            root = world.task(steps);
        }
        if one_in(&mut crashes, 25) {
            let (times, misleads) = (pick(&mut crashes, &[1, 2, u32::MAX]), crashes.bool());
            let crasher = world.task([Step::Work(style.work), Step::Crash { times, misleads }]);
            root = world.task([root, crasher].map(|child| style.spawn(&mut crashes, child, 0)));
        }
        let puts = one_in(rng, 3);
        world.submit(Mission {
            at: span.mul_f64(rng.f64()),
            puts,
            pins: puts && rng.bool(),
            repeats: one_in(rng, 5),
            cancels_after: one_in(rng, 7).then(|| ms(pick(rng, &[3, 30, 300])).mul_f64(rng.f64())),
            retries_at: None,
            streams: rng.bool(),
            rounds: 1 + u32::from(one_in(rng, 8)),
            ..Mission::new(root)
        });
    }
    // A relay is over in moments, so it takes several for one to meet a fault.
    for _ in 0..pick(&mut crashes, &[0, 0, 2, 6]) {
        let root = Style::draw(&mut crashes, span).relay(world, &mut crashes);
        let cancels_after = one_in(&mut crashes, 7).then(|| ms(crashes.u64(..100)));
        let at = span.mul_f64(crashes.f64());
        world.submit(Mission { at, cancels_after, ..Mission::new(root) });
    }
    for _ in 0..pick(&mut crashes, &[0, 0, 1, 3]) {
        let root = Style::draw(&mut crashes, span).graph(world, &mut crashes);
        let cancels_after = one_in(&mut crashes, 7).then(|| ms(crashes.u64(..100)));
        let (at, rounds) = (span.mul_f64(crashes.f64()), crashes.u32(1..=2));
        world.submit(Mission { at, cancels_after, rounds, ..Mission::new(root) });
    }
    let mut limits = Rng::with_seed(crashes.u64(..));
    for _ in 0..pick(&mut limits, &[0, 0, 1, 3]) {
        let root = Style::draw(&mut limits, span).limited(world, &mut limits);
        let cancels_after = one_in(&mut limits, 7).then(|| ms(limits.u64(..100)));
        let at = span.mul_f64(limits.f64());
        world.submit(Mission { at, cancels_after, puts: true, ..Mission::new(root) });
    }
    let mut rng = Rng::with_seed(crashes.get_seed().rotate_left(17));
    for _ in 0..pick(&mut rng, &[0, 0, 1, 4]) {
        let root = world.search(Search::draw(&mut rng));
        let cancels_after = one_in(&mut rng, 7).then(|| ms(rng.u64(..300)));
        world.submit(Mission { at: span.mul_f64(rng.f64()), cancels_after, ..Mission::new(root) });
    }
    let mut offers = Rng::with_seed(limits.u64(..));
    for _ in 0..pick(&mut offers, &[0, 0, 1, 3]) {
        let style =
            if one_in(&mut offers, 5) { Style::TINY } else { Style::draw(&mut offers, span) };
        let (style, tasks) = (Style { offers: true, ..style }, offers.usize(1..40));
        let root = match offers.u8(..4) {
            0 => style.relay(world, &mut offers),
            1 => style.limited(world, &mut offers),
            _ => style.tree(world, &mut offers, tasks),
        };
        let cancels_after = one_in(&mut offers, 7).then(|| ms(offers.u64(..100)));
        let at = span.mul_f64(offers.f64());
        world.submit(Mission { at, cancels_after, puts: offers.bool(), ..Mission::new(root) });
    }
}

/// Gives a mission an owner, a weight, and perhaps a deadline and updates.
pub(crate) fn draw_settings(mission: &mut Mission, rng: &mut Rng) {
    let draw = |rng: &mut Rng| {
        let weight = Weight::new(pick(rng, &[0.2, 1.0, 1.0, 5.0])).expect("all are in range");
        let options = JobOptions::new().weight(weight);
        if one_in(rng, 12) { options.deadline(Deadline::In(ms(rng.u64(..800)))) } else { options }
    };
    let mut all = Vec::from_iter((0..pick(rng, &[1, 1, 1, 2, 3, 6])).map(|_| draw(rng)));
    mission.options = all.remove(0).owner(pick(rng, &["", "alice", "bob"]));
    mission.updates = all.into_iter().map(|it| (ms(pick(rng, &[0, 20, 300])), it)).collect();
}

/// Has all of a mission's tasks rechecked, or some.
pub(crate) fn draw_recheck(mission: &mut Mission, rng: &mut Rng) {
    let fraction = Fraction::new(pick(rng, &[1.0, 1.0, 0.3])).expect("all are in range");
    mission.options = mission.options.clone().recheck(fraction);
}

/// Gives `world` relays that begin all through `span`.
pub(crate) fn draw_relays(world: &mut World, rng: &mut Rng, span: Duration) {
    for _ in 0..40 {
        let root = Style::draw(rng, span).relay(world, rng);
        let cancels_after = one_in(rng, 7).then(|| ms(rng.u64(..100)));
        world.submit(Mission { at: span.mul_f64(rng.f64()), cancels_after, ..Mission::new(root) });
    }
}

/// Gives `world` jobs of every kind in which many tasks put a large table, and pass it on.
pub(crate) fn draw_putters(world: &mut World, rng: &mut Rng, span: Duration) {
    for _ in 0..pick(rng, &[4, 12, 30]) {
        let style = Style {
            large_rarity: pick(rng, &[1, 2, 5]),
            flush_rarity: pick(rng, &[8, NEVER, NEVER]),
            offers: one_in(rng, 6),
            ..Style::draw(rng, span)
        };
        let tasks = rng.usize(2..40);
        let mut root = match rng.u8(..10) {
            0 => style.relay(world, rng),
            1 => style.limited(world, rng),
            2 => style.graph(world, rng),
            _ => style.tree(world, rng, tasks),
        };
        if one_in(rng, 12) {
            let doomed = world.task([Step::Work(style.work), Step::Err(u32::MAX)]);
            root = world.task([doomed, root].map(|child| style.spawn(rng, child, 0)));
        }
        for _ in 0..rng.usize(..4) {
            let (put, tables) = (Step::UnsavedTable(LARGE_BYTES), rng.usize(1..=2));
            let place = pick(rng, &[Place::Anywhere, Place::Away(0), Place::Key(1)]);
            root = world
                .task([put, Step::Spawn { child: root, place, priority: 0, tables, padding: 0 }]);
        }
        let cancels_after = one_in(rng, 7).then(|| ms(rng.u64(..300)));
        let (at, streams) = (span.mul_f64(rng.f64()), rng.bool());
        world.submit(Mission { at, cancels_after, streams, ..Mission::new(root) });
    }
}

/// How the tasks of one job behave. Each `*_rarity` is "one in so many".
struct Style {
    /// The longest that a handle is left on a worker.
    span: Duration,
    work: Duration,
    most_children: usize,
    keyed_rarity: u32,
    flush_rarity: u32,
    table_rarity: u32,
    large_rarity: u32,
    result_rarity: u32,
    error_rarity: u32,
    scope_rarity: u32,
    cancel_rarity: u32,
    contents_rarity: u32,
    offers: bool,
}

const NEVER: u32 = u32::MAX;
/// No hold waits for such a table.
const LARGE_BYTES: usize = 8 << 20;

impl Style {
    /// Enough of these teach a worker that its tasks are tiny.
    const TINY: Style = Style {
        span: Duration::ZERO,
        work: Duration::from_micros(8),
        most_children: 4,
        keyed_rarity: 300,
        flush_rarity: 500,
        table_rarity: 300,
        large_rarity: NEVER,
        result_rarity: 50,
        error_rarity: 300,
        scope_rarity: 300,
        cancel_rarity: 1000,
        contents_rarity: NEVER,
        offers: false,
    };

    fn draw(rng: &mut Rng, span: Duration) -> Style {
        Style {
            span,
            work: Duration::from_micros(pick(rng, &[10, 2000, 20_000, 20_000, 150_000])),
            most_children: pick(rng, &[1, 2, 3, 12]),
            keyed_rarity: pick(rng, &[1, 2, 8, NEVER]),
            flush_rarity: pick(rng, &[2, 8, NEVER]),
            table_rarity: pick(rng, &[2, 6, NEVER]),
            large_rarity: NEVER,
            result_rarity: pick(rng, &[1, 4, NEVER]),
            error_rarity: pick(rng, &[5, 30, NEVER]),
            scope_rarity: pick(rng, &[1, 4, NEVER, NEVER]),
            cancel_rarity: pick(rng, &[4, 20, NEVER]),
            contents_rarity: pick(rng, &[2, 6, NEVER, NEVER]),
            offers: false,
        }
    }

    /// Goals that spawn each other, in cycles too: themselves, or by way of a child, a flush or a scope.
    fn graph(&self, world: &mut World, rng: &mut Rng) -> TaskNo {
        // A goal's task comes after its helpers, so that its number is known beforehand.
        const TASKS_PER_GOAL: u32 = 3;
        let (first, goals) = (world.next_task(), pick(rng, &[2, 10, 60]));
        let any = |rng: &mut Rng| Step::goal(first + TASKS_PER_GOAL * rng.u32(1..=goals) - 1);
        for _ in 0..goals {
            let work = Step::Work(self.work.mul_f64(rng.f64()));
            let helper = world.task([work, any(rng)]);
            let cancels = one_in(rng, self.cancel_rarity).then_some(Step::Cancel);
            // It is alone in its scope, but for a goal, so the cancel leaves no task in doubt.
            let member = world.task([any(rng)].into_iter().chain(cancels).collect::<Vec<_>>());
            let mut steps = vec![work];
            steps.extend(self.large_put(rng));
            steps.extend(one_in(rng, self.table_rarity).then_some(Step::Put));
            steps.extend(one_in(rng, self.table_rarity).then_some(Step::Map));
            steps.extend((0..rng.usize(1..=3)).map(|_| any(rng)));
            steps.extend(one_in(rng, self.flush_rarity).then_some(Step::Flush));
            if one_in(rng, self.scope_rarity) {
                steps.extend([Step::scope(helper, 2), any(rng), self.spawn(rng, member, 0)]);
            } else if rng.bool() {
                steps.push(self.spawn(rng, helper, 0));
            }
            let emit = Step::Emit { tables: rng.usize(..2), padding: 0 };
            steps.extend(one_in(rng, self.result_rarity).then_some(emit));
            let error = pick(rng, &[Step::Err(1), Step::Err(2), Step::GiveUp]);
            steps.extend(one_in(rng, self.error_rarity).then_some(error));
            world.task(steps);
        }
        world.task([any(rng), any(rng)])
    }

    /// A tree of exactly `tasks` tasks.
    fn tree(&self, world: &mut World, rng: &mut Rng, tasks: usize) -> TaskNo {
        let mut steps = vec![Step::Work(self.work.mul_f64(rng.f64()))];
        steps.extend(self.large_put(rng));
        if one_in(rng, self.table_rarity) {
            let keep = Step::Keep(if one_in(rng, 30) {
                self.span
            } else {
                ms(pick(rng, &[5, 100, 1500]))
            });
            let choices = [Step::Put, Step::Map, Step::Drop, Step::Borrow, Step::Borrow, keep];
            steps.extend((0..rng.usize(1..=3)).map(|_| pick(rng, &choices)));
        }
        if one_in(rng, self.contents_rarity) {
            let choices = [Step::PutWith, Step::References, Step::References, Step::PutObject];
            steps.extend((0..rng.usize(1..=2)).map(|_| pick(rng, &choices)));
        }
        steps.extend(self.offer(rng));
        // For each scope that is being filled, how many more children it takes.
        let (mut left, mut open) = (tasks - 1, Vec::<usize>::new());
        for children in (1..=rng.usize(1..=self.most_children).min(left)).rev() {
            let size = if children == 1 { left } else { rng.usize(1..=left + 1 - children) };
            left -= size;
            let child = self.tree(world, rng, size);
            open.iter_mut().for_each(|members| *members -= 1);
            if one_in(rng, self.scope_rarity) {
                let most = open.last().copied().unwrap_or(children - 1);
                let members = rng.usize(..=most).max(rng.usize(..=most));
                steps.push(Step::scope(child, members as u32));
                open.push(members);
            } else {
                steps.push(self.spawn(rng, child, 0));
            }
            open.retain(|&members| members > 0);
            if open.is_empty() && one_in(rng, self.flush_rarity) {
                steps.extend([Step::Flush, Step::Work(self.work.mul_f64(rng.f64()))]);
            }
        }
        if one_in(rng, self.result_rarity) {
            steps.push(Step::Emit { tables: pick(rng, &[0, 0, 1, 2]), padding: 0 });
        }
        steps.extend(one_in(rng, self.cancel_rarity).then_some(Step::Cancel));
        if one_in(rng, self.error_rarity) {
            let error = pick(rng, &[Step::Err(1), Step::Err(2), Step::GiveUp]);
            steps.insert(rng.usize(1..=steps.len()), error);
        }
        world.task(steps)
    }

    /// A line of tasks on one worker after another. Each takes references out of the last one's table,
    /// and puts some in a new one. Now and then one also starts a tree, keeps a table or takes long.
    fn relay(&self, world: &mut World, rng: &mut Rng) -> TaskNo {
        let mut child = self.tree(world, rng, 1);
        for _ in 0..rng.usize(2..30) {
            let mut steps = vec![Step::Work(Duration::from_micros(rng.u64(..1000))), Step::Map];
            steps.extend((!one_in(rng, 4)).then_some(Step::References));
            let (keep, work) = (Step::Keep(ms(pick(rng, &[5, 1500, 8000]))), Step::Work(self.work));
            let others = [Step::Put, Step::Map, Step::References, Step::Borrow, keep, keep, work];
            steps.extend((0..rng.usize(..3)).map(|_| pick(rng, &others)));
            steps.push(Step::PutWith);
            steps.extend(self.large_put(rng));
            steps.extend(self.offer(rng));
            if one_in(rng, 6) {
                let side = self.tree(world, rng, 2);
                steps.push(self.spawn(rng, side, 0));
            }
            steps.extend(one_in(rng, 20).then_some(Step::Emit { tables: 1, padding: 0 }));
            let place = Place::Away(rng.u64(..16));
            steps.push(Step::Spawn { child, place, priority: 0, tables: 1, padding: 0 });
            child = world.task(steps);
        }
        child
    }

    /// Tasks with time limits, here and elsewhere. Some are far within them, some never return, and
    /// some end just as their time does.
    fn limited(&self, world: &mut World, rng: &mut Rng) -> TaskNo {
        let mut members = Vec::new();
        for _ in 0..rng.usize(1..8) {
            let mut instead = self.tree(world, rng, 2);
            for _ in 0..rng.usize(1..=2) {
                let work = ms(pick(rng, &[1, 4, 30, 150]));
                let lingers = pick(rng, &[ms(0), ms(0), ms(3), ms(100), ms(400), Duration::MAX]);
                let overrun = Step::Overrun { lingers };
                let (time, end) =
                    pick(rng, &[(work + PAUSES, None), (work, None), (work, Some(overrun))]);
                let place = pick(rng, &[Place::Anywhere, Place::Away(0)]);
                let mut steps = vec![Step::Limit { time, instead, place }];
                if one_in(rng, 3) {
                    steps.insert(0, Step::Put);
                }
                steps.splice(..0, self.offer(rng));
                steps.splice(..0, self.large_put(rng));
                steps.extend([Step::Map, Step::Work(work)]);
                // Without slack for it, a flush is on the clock, as it is for a moment in a real worker.
                if time == work && one_in(rng, 4) {
                    let flushed = self.tree(world, rng, 1);
                    steps.pop();
                    steps.extend([self.spawn(rng, flushed, 0), Step::Flush]);
                }
                steps.extend(end);
                instead = world.task(steps);
            }
            let place = if rng.bool() { Place::Anywhere } else { Place::Away(rng.u64(..16)) };
            members.push(Step::spawn_at(place, instead));
        }
        if one_in(rng, 3) {
            members.insert(0, Step::scope(self.tree(world, rng, 1), members.len() as u32));
        }
        world.task(members)
    }

    /// A parent of `child` whose effects must be staged over several commits.
    fn fan_out(&self, world: &mut World, rng: &mut Rng, child: TaskNo) -> TaskNo {
        let mut steps = vec![Step::Put, self.spawn(rng, child, 0)];
        for _ in 0..pick(rng, &[7, 15, 25, 50]) {
            let padding = 100_000;
            if one_in(rng, 4) {
                steps.push(Step::Emit { tables: rng.usize(..2), padding });
            } else {
                let leaf = self.tree(world, rng, 1);
                steps.push(self.spawn(rng, leaf, padding));
            }
            if one_in(rng, 40) {
                steps.push(Step::Flush);
            }
        }
        if rng.bool() {
            let first = steps.iter().take_while(|step| !matches!(step, Step::Flush));
            let members = first.filter(|step| matches!(step, Step::Spawn { .. })).count();
            steps.insert(1, Step::scope(self.tree(world, rng, 1), members as u32));
        }
        steps.extend(rng.bool().then_some(Step::Flush));
        steps.extend(one_in(rng, 4).then_some(Step::Err(1)));
        world.task(steps)
    }

    fn large_put(&self, rng: &mut Rng) -> Option<Step> {
        let puts = self.large_rarity != NEVER && one_in(rng, self.large_rarity);
        puts.then_some(Step::UnsavedTable(LARGE_BYTES))
    }

    /// Now and then an offer, and perhaps a wait until it has come back.
    fn offer(&self, rng: &mut Rng) -> Vec<Step> {
        if !self.offers || !one_in(rng, 3) {
            return Vec::new();
        }
        let (is_max, cost) = (rng.bool(), 100 * rng.i64(-50..50));
        let offer = Step::Offer { is_max, cost, tables: pick(rng, &[0, 0, 1, 2]) };
        [offer, Step::AwaitBound { is_max, cost }][..pick(rng, &[1, 1, 2])].into()
    }

    fn spawn(&self, rng: &mut Rng, child: TaskNo, padding: usize) -> Step {
        let key = rng.u64(..16);
        let keyed = pick(rng, &[Place::Key(key), Place::Away(key), Place::Reader(key)]);
        let place = if one_in(rng, self.keyed_rarity) { keyed } else { Place::Anywhere };
        let priority = one_in(rng, 20).into();
        Step::Spawn { child, place, priority, tables: rng.usize(..3), padding }
    }
}
