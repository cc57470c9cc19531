//! Sizes a shape so that it lasts a few seconds on the cluster at hand.

use super::hardware::Hardware;
use super::shape::Shape;
use super::walk::{SECONDS_PER_TASK, walk};

/// A line is cut below this many steps only when nothing else is left to cut.
const SHORT_LINE: u32 = 8;

/// The table bytes that may be in the making at once, so that no machine runs out of memory.
const MAKING_BYTES_PER_CORE: f64 = 256e6;

/// Chooses the lines' length. If even short lines are too much, which takes large tables or very few
/// slots, it thins the bushes' puts, and then the lines.
pub fn scale(mut shape: Shape, hardware: &Hardware, seconds: f64) -> Shape {
    // Measurements vary, and a seed must give the same program each time that two versions are compared.
    let hardware = &hardware.typical();
    loop {
        shape = with_depth(shape, SHORT_LINE, hardware);
        let mut cost = Cost::of(&shape, hardware);
        // The time is nearly proportional to the depth, so a few corrections settle it.
        for _ in 0..5 {
            let depth = f64::from(shape.depth) * (seconds / cost.seconds).min(16.0);
            shape = with_depth(shape, (depth as u32).max(SHORT_LINE), hardware);
            cost = Cost::of(&shape, hardware);
        }
        if cost.seconds <= 2.0 * seconds && cost.fits_in_memory {
            return shape;
        }
        match &mut shape.bushes_put_every {
            Some(every) if cost.bushes_put_most => *every *= 2,
            _ if shape.lines > 1 => shape.lines /= 2,
            _ => {
                let depth = f64::from(shape.depth) * (2.0 * seconds / cost.seconds).min(1.0);
                return with_depth(shape, (depth as u32).max(2), hardware);
            }
        }
    }
}

/// Sets the depth, and sizes the bushes so that they have the work that was drawn.
fn with_depth(shape: Shape, depth: u32, hardware: &Hardware) -> Shape {
    let line = Shape { depth, lines: 1, bush_tasks: 0.0, ..plain(&shape) };
    let work = f64::from(shape.bush_work) * hardware.slots * walk(&line, hardware).bound.path;
    let making = shape.table_bytes as f64 / hardware.making_rate;
    let task = f64::from(shape.task_us) / 1e6
        + hardware.oversleep
        + shape.bushes_put_every.map_or(0.0, |every| making / f64::from(every));
    let steps = f64::from(depth) * (1.0 + 0.75 * f64::from(shape.lines - 1));
    Shape { depth, bush_tasks: (work / task / steps) as f32, ..shape }
}

/// The library and the luck of a heavy tail come on top of the time that is aimed for. Otherwise
/// either could squeeze out the rest of the program.
fn plain(shape: &Shape) -> Shape {
    Shape { heavy_tailed: false, library_tables: 0, ..*shape }
}

/// Unlike the bound, this counts work that a cancel may drop, and the cores that make tables' bytes.
struct Cost {
    seconds: f64,
    fits_in_memory: bool,
    bushes_put_most: bool,
}

impl Cost {
    fn of(shape: &Shape, hardware: &Hardware) -> Cost {
        let walked = walk(&plain(shape), hardware);
        let (tables, table_bytes) = (walked.all_tables as f64, shape.table_bytes as f64);
        let cpu = walked.all_tasks as f64 * SECONDS_PER_TASK
            + tables * table_bytes / hardware.making_rate;
        let busy = (walked.all_task_seconds / hardware.slots).max(cpu / hardware.cores);
        let lines = f64::from(shape.lines);
        let putters = if shape.bushes_put_every.is_some() { hardware.slots } else { lines };
        let making_bytes = putters.min(tables) * table_bytes;
        let steps_puts = lines * f64::from(shape.depth) / f64::from(shape.steps_put_every);
        Cost {
            seconds: walked.bound.greatest().0.max(busy),
            fits_in_memory: making_bytes <= MAKING_BYTES_PER_CORE * hardware.cores,
            bushes_put_most: tables > 2.0 * steps_puts + 1.0,
        }
    }
}
