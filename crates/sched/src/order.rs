//! Which of a job's waiting tasks runs next, and which others a new one would wait for.
//!
//! Deepest first keeps the frontier small. But a job takes as long as its longest line, and that is shallower
//! than its own side branches as soon as it has had to wait once. So a few tasks run shallowest first.
//!
//! A job ends soonest if its lines run as if they were alone, and a wide part beside them fills the slots that
//! they leave. Two things tell a line from that part: at first its [`Family`], and later that it is
//! [far ahead](shallowest_rival).

use allback_protocol::JobId;
use allback_protocol::queue::{End, Level, Queue};
use allback_protocol::task::{Family, Label};

use crate::tuning::AHEAD_BY;

/// No choice looks at more levels of a queue than this.
const MAX_LEVELS: usize = 256;

/// Has the families of a job take turns.
#[derive(Default)]
pub(crate) struct Turns {
    /// The turn that each family last had.
    had: [u64; Family::INDEXES],
    turn: u64,
}

impl Turns {
    /// The next task of the family that has waited longest, if up to `few` tasks in all are few.
    pub fn pick(&mut self, queue: &Queue<usize>, job: JobId, few: usize) -> End {
        let front = front(queue, job, few);
        let families = front.clone().map(|(level, _)| level.family);
        let Some(family) = families.clone().min_by_key(|it| self.had[it.index()]) else {
            return End::Next;
        };
        self.turn += 1;
        self.had[family.index()] = self.turn;
        let present = families.fold(0_u32, |set, it| set | 1 << it.index()).count_ones() as usize;
        let few = if queue.len() <= few { few } else { few / present };
        pick_among(front.filter(|(level, _)| level.family == family), few)
    }
}

/// The next task of `job`, whatever its family, if up to `few` tasks are few.
pub(crate) fn pick(queue: &Queue<usize>, job: JobId, few: usize) -> End {
    if queue.len() <= few { End::Last } else { pick_among(front(queue, job, few), few) }
}

/// How many waiting tasks one with this `label` would wait for, if they are at most `few` and it is far ahead of others.
pub(crate) fn rivals_if_ahead(queue: &Queue<usize>, label: &Label, few: usize) -> Option<usize> {
    let rival = (label.priority, shallowest_rival(label.depth));
    let is_behind = |level: Level| (level.priority, level.depth) < rival;
    queue.best_first(label.job).next_back().filter(|&(worst, _)| is_behind(worst))?;
    let mut rivals = 0;
    for (level, tasks) in queue.best_first(label.job) {
        if is_behind(level) {
            return (level.priority == label.priority).then_some(rivals);
        }
        rivals = Some(rivals + tasks).filter(|&rivals| rivals <= few)?;
    }
    None
}

/// The same, if its family has far fewer tasks here than the others have.
pub(crate) fn rivals_if_narrow(queue: &Queue<usize>, label: &Label, few: usize) -> Option<usize> {
    let levels = queue.best_first(label.job).take(MAX_LEVELS);
    let (mut rivals, mut others) = (0, 0);
    for (level, tasks) in levels.take_while(|(level, _)| level.priority >= label.priority) {
        if level.priority == label.priority && level.family != label.family {
            others += tasks;
        } else {
            rivals = Some(rivals + tasks).filter(|&rivals| rivals <= few)?;
        }
    }
    (others >= 2 * (rivals + 1)).then_some(rivals)
}

/// The levels of the best priority. In a long queue, only those that no other is far ahead of.
fn front(
    queue: &Queue<usize>,
    job: JobId,
    few: usize,
) -> impl Iterator<Item = (Level, usize)> + Clone {
    let (priority, deepest) = queue.best_of(job).unwrap_or_default();
    let least = (priority, if queue.len() <= few { 0 } else { shallowest_rival(deepest) });
    let levels = queue.best_first(job).take(MAX_LEVELS);
    levels.take_while(move |(level, _)| (level.priority, level.depth) >= least)
}

/// The shallowest task of these `levels` if they have only `few`, and otherwise the deepest.
fn pick_among(levels: impl Iterator<Item = (Level, usize)>, few: usize) -> End {
    let (mut deepest, mut end, mut count) = (None, End::Next, 0);
    for (level, tasks) in levels {
        let deepest = *deepest.get_or_insert(level);
        (end, count) = (End::Oldest(level), count + tasks);
        if count > few {
            return End::Newest(deepest);
        }
    }
    end
}

/// A task of this `depth` is **far ahead** of those that are shallower than this.
fn shallowest_rival(depth: u32) -> u32 {
    depth.saturating_sub(AHEAD_BY.max(depth / 4))
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;
    use allback_protocol::task::Kind;

    use super::*;

    fn label(family: usize, depth: u32) -> Label {
        let (job, family) = (JobId::new(BankId::FIRST, 0), Family::FIRST.of_child(family, 2));
        Label { depth, family, ..Label::first(job, Kind(0)) }
    }

    /// Each task is its depth.
    fn queue(labels: impl IntoIterator<Item = Label>) -> Queue<usize> {
        let mut queue = Queue::by_family();
        labels.into_iter().for_each(|label| queue.push(&label, label.depth as usize));
        queue
    }

    #[test]
    fn a_line_that_is_far_ahead_goes_before_its_side_branches_while_they_are_few() {
        let run = |depths: &[u32]| {
            let (mut queue, job) = (queue(depths.iter().map(|&it| label(0, it))), label(0, 0).job);
            queue.pop(job, pick(&queue, job, 3)).unwrap()
        };
        assert_eq!(run(&[5, 6, 100]), 5);
        assert_eq!(run(&[5, 6, 7, 8]), 8);
        assert_eq!(run(&[5, 6, 100, 101, 102]), 100);
        assert_eq!(run(&[5, 6, 100, 101, 102, 103]), 103);
    }

    #[test]
    fn a_line_in_the_midst_of_a_wide_family_has_the_next_turn_but_one() {
        let (line, mut turns) = (label(0, 7), Turns::default());
        let mut queue =
            queue([line].into_iter().chain([5, 9].repeat(50).iter().map(|&it| label(1, it))));
        assert_eq!(rivals_if_narrow(&queue, &line, 4), Some(1));
        assert_eq!(rivals_if_narrow(&queue, &label(1, 7), 4), None);
        let mut next = || queue.pop(line.job, turns.pick(&queue, line.job, 8)).unwrap();
        assert_eq!([next(), next(), next()], [9, 7, 9]);
    }
}
