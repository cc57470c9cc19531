//! The worker for the scripts that need tasks in Rust. They submit those as JSON.
//!
//! The counter `before` has the last moment at which a task ran before the stretch in question.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use allback::{Context, Role, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Late {
    /// Runs after the stretch, and says so in the counter `after`.
    After(String),
    /// Opens a scope that waits for this goal.
    Ask(Box<Late>),
    /// One goal of a graph in which each waits for 130 later ones. The last waits until there is a file `go`.
    Dense { at: u32, goals: u32 },
}

fn wait(cx: &mut Context, role: Role, key: u32, goal: Late) -> Result<(), allback::Error> {
    cx.wait_as(role, key.to_le_bytes(), &goal)
}

fn await_go() {
    while !std::env::temp_dir().join("go").exists() {
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn now_ms() -> Result<u64, TaskError> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64)
}

impl Task for Late {
    const NAME: &str = "late";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let after = Late::After(String::new());
        match self {
            Late::After(_) => {
                // Counted down from a day far ahead, so that the maximum is the earliest.
                cx.max("after", 4_000_000_000_000 - now_ms()?);
                return Ok(());
            }
            Late::Ask(goal) => cx.scope(&after, |cx| wait(cx, Role::Plain, 0, *goal))?,
            Late::Dense { at, goals } if at == goals => await_go(),
            Late::Dense { at, goals } => {
                let hash = |k| BuildHasherDefault::<DefaultHasher>::new().hash_one((at, k)) as u32;
                let random = (0..128).map(|k| at + 1 + hash(k) % (goals - at));
                for at in random.chain([1, 2].map(|k| goals.min(2 * at + k))) {
                    wait(cx, Role::Plain, at, Late::Dense { at, goals })?;
                }
            }
        }
        cx.max("before", now_ms()?);
        Ok(())
    }
}

/// A search whose frontier is small scopes.
#[derive(Serialize, Deserialize)]
enum Frontier {
    /// Opens so many scopes of one task each, and then sets the counter `grown`.
    Grow(u32),
    Leaf,
}

impl Task for Frontier {
    const NAME: &str = "frontier";

    fn priority(&self) -> i32 {
        matches!(self, Frontier::Grow(_)).into()
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Frontier::Leaf => std::thread::sleep(Duration::from_millis(5)),
            Frontier::Grow(0) => cx.add("grown", 1),
            Frontier::Grow(scopes) => {
                let later = scopes.saturating_sub(5000);
                cx.spawn(&Frontier::Grow(later))?;
                for _ in later..scopes {
                    cx.scope(&Frontier::Leaf, |cx| cx.spawn(&Frontier::Leaf))?;
                }
            }
        }
        Ok(())
    }
}

/// Cancels a scope that has very many tasks in it.
#[derive(Serialize, Deserialize)]
enum Glut {
    /// Opens that scope, which `Late::After` follows.
    Open(Box<Glut>),
    /// Opens so many scopes of 20 members each, with so many priorities among them, and then cancels.
    Scopes {
        scopes: u32,
        priorities: u32,
    },
    /// Spawns so many children, and then cancels.
    Children(u32),
    /// Waits until there is a file `go`, and cancels.
    Cancel,
    Leaf(i32),
}

impl Task for Glut {
    const NAME: &str = "glut";

    fn priority(&self) -> i32 {
        if let Glut::Leaf(priority) = self { *priority } else { i32::MAX }
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Glut::Open(first) => cx.scope(&Late::After(String::new()), |cx| cx.spawn(&*first))?,
            Glut::Scopes { scopes: 0, .. } => cx.spawn(&Glut::Cancel)?,
            Glut::Scopes { scopes, priorities } => {
                let later = scopes.saturating_sub(2000);
                cx.spawn(&Glut::Scopes { scopes: later, priorities })?;
                for at in later..scopes {
                    let hash = |k| BuildHasherDefault::<DefaultHasher>::new().hash_one((at, k));
                    let leaf = |k| Glut::Leaf((hash(k) as u32 % priorities) as i32);
                    cx.scope(&leaf(20), |cx| (0..20).try_for_each(|k| cx.spawn(&leaf(k))))?;
                }
            }
            Glut::Children(children) => {
                (0..children).try_for_each(|_| cx.spawn(&Glut::Leaf(0)))?;
                cx.spawn(&Glut::Cancel)?;
            }
            Glut::Cancel => {
                std::fs::write(std::env::temp_dir().join("full"), "")?;
                await_go();
                cx.cancel_scope()?;
            }
            Glut::Leaf(_) => std::thread::sleep(Duration::from_millis(5)),
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    Worker::new().task::<Late>().task::<Frontier>().task::<Glut>().main()
}
