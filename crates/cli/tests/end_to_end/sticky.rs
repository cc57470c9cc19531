//! Tasks that stay with the worker of their key. How keys move is tested in `sim/tests/sticky.rs`.

use std::collections::BTreeMap;

use allback::status::JobStatus;
use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::programs::ship;

/// Each but `Fan` counts under its key and its worker.
#[derive(Serialize, Deserialize)]
pub enum Warm {
    /// Starts so many lines for each of so many keys.
    Fan {
        keys: u64,
        lines: u64,
    },
    /// Goes on as a continuation, whose scope has so many children that run anywhere.
    Line {
        key: u64,
        left: u32,
        members: u32,
    },
    Unique(u64),
}

impl Task for Warm {
    const NAME: &'static str = "warm";

    fn sticky_key(&self) -> Option<u64> {
        match *self {
            Warm::Fan { .. } => None,
            Warm::Line { key, .. } | Warm::Unique(key) => Some(key),
        }
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.sticky_key().inspect(|key| cx.add(&format!("{key}@{}", cx.worker()), 1));
        match self {
            Warm::Fan { keys, lines } => (0..keys * lines)
                .try_for_each(|n| cx.spawn(&Warm::Line { key: n % keys, left: 3, members: 1 }))?,
            Warm::Line { left: 0, .. } => {}
            Warm::Line { key, left, members } => cx
                .scope(&Warm::Line { key, left: left - 1, members }, |cx| {
                    (0..members).try_for_each(|_| cx.spawn(&Warm::Fan { keys: 0, lines: 0 }))
                })?,
            Warm::Unique(_) => cx.spawn_once("tag", &self)?,
        }
        Ok(())
    }
}

/// The one worker of each key.
#[track_caller]
fn homes(status: JobStatus) -> BTreeMap<String, String> {
    let pairs = status.counters.keys().map(|it| it.split_once('@').unwrap());
    let homes = BTreeMap::from_iter(pairs.map(|(key, worker)| (key.into(), worker.into())));
    assert_eq!(homes.len(), status.counters.len(), "a key has moved: {:?}", status.counters);
    homes
}

#[test]
fn children_continuations_and_first_tasks_of_one_key_meet() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 4 --banks 1 --slots 1");
    let client = up.client();
    let all = homes(done(&client.submit("fan", &Warm::Fan { keys: 8, lines: 50 }).unwrap()));
    assert!(
        all.len() == 8 && all.values().all(|one| all.values().filter(|it| *it == one).count() == 2)
    );
    // So many members go to the bank ahead of their parent's end, and their continuation with them.
    for (key, members) in [(1, 0), (2, 30_000), (3, 30_000)] {
        let job = client.submit(&format!("line {key}"), &Warm::Line { key, left: 2, members });
        assert_eq!(homes(done(&job.unwrap()))[&key.to_string()], all[&key.to_string()]);
    }
    assert!(
        failure(&client.submit("once", &Warm::Unique(0)).unwrap()).contains("cannot be sticky")
    );
}

const PROVER: &str = r#"
echo allback 2 fan leaf keyless
while read -r _ id type _ _ key; do
    case $type in
        fan) for n in $(seq 90); do echo "$id spawn leaf key=$((n % 3)) sticky : $((n % 3))"; done ;;
        leaf) echo "$id where" && read -r _ _ worker && echo "$id add $key@$worker 1" ;;
        keyless) echo "$id spawn leaf sticky : 0" ;;
    esac
    echo "$id done"
done
"#;

#[test]
fn a_prover_spawns_sticky_tasks() {
    let turn = Turn::take();
    let (up, folder) =
        (Up::new(&turn, "--allow-programs --workers 4 --banks 1 --slots 1"), turn.path("it"));
    std::fs::create_dir(&folder)
        .and_then(|()| std::fs::write(folder.join("it.sh"), PROVER))
        .unwrap();
    let job = |name: &str| {
        assert_eq!(ship(&up, &format!("{name} {name} 0"), &folder, &["sh", "it.sh"]).code, Some(0));
        up.client().job(name).unwrap()
    };
    assert_eq!(homes(done(&job("fan"))).len(), 3);
    assert!(failure(&job("keyless")).contains("needs a `key=`"));
}
