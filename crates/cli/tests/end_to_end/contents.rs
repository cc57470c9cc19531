//! Tables that contain references, and objects that are stored elsewhere.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allback::status::EventKind;
use allback::{Client, Context, Error, Place, Refusal, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

const TWO_BANKS: &str = "--banks 2 --workers 4 --slots 8";

#[derive(Clone, Serialize, Deserialize)]
pub enum Link {
    /// Puts so many more tables, each containing the last, and emits the outermost.
    Grow {
        links: u32,
        /// With the bank of the worker that put it.
        last: Option<(TableRef, u16)>,
        away: bool,
        /// Each is passed when so many links are left.
        gates: Vec<(u32, Gate)>,
    },
    /// Like `Grow`, but each link also contains the top of one of two towers, by turns. The towers
    /// begin on two banks, and are always deeper than the chain.
    Braid {
        links: u32,
        last: Option<TableRef>,
        towers: Vec<TableRef>,
    },
    /// Grows so many braids side by side.
    Braids {
        count: u32,
        links: u32,
    },
    /// Like `Grow`, but each link contains the last so often that its bank has to issue notes.
    Thicken {
        links: u32,
        last: Option<TableRef>,
    },
    /// Emits a binary tree with a table for each of these numbers, which has that number as text.
    Tree(std::ops::Range<usize>),
    Join(usize),
    /// Reads each table of a chain on another worker, and counts `links`. It passes each gate at its depth.
    Walk(TableRef, Vec<(u32, Gate)>),
    /// Makes a file in the folder, passes the gate, and emits a table that contains the file.
    Write(PathBuf, Gate),
    Remove(PathBuf, Gate),
}

impl Link {
    fn chain(links: u32, away: bool) -> Link {
        Link::Grow { links, last: None, away, gates: Vec::new() }
    }
}

impl Task for Link {
    const NAME: &'static str = "link";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let elsewhere = match &self {
            // Those with gates run on banks of two workers, where only a key makes a deep line cross.
            Link::Grow { gates, .. } | Link::Walk(_, gates) if !gates.is_empty() => {
                Place::Key(cx.depth().into())
            }
            _ => Place::Away(cx.depth().into()),
        };
        match self {
            Link::Grow { links: 0, last, .. } => cx.emit(&last.map(|(table, _)| table))?,
            Link::Grow { links, last, away, gates } => {
                gates.iter().filter(|(left, _)| *left == links).for_each(|it| it.1.pass());
                let ((last, last_bank), bank) = (last.unzip(), cx.worker().bank.0);
                cx.add("hops", last_bank.is_some_and(|last| last != bank).into());
                let table = cx.put_with(pattern(links as usize % 100), last.as_slice())?;
                let has_new_home = last.is_some_and(|last| last.id().home() != table.id().home());
                cx.add("new homes", has_new_home.into());
                let next = Link::Grow { links: links - 1, last: Some((table, bank)), away, gates };
                cx.spawn_at(if away { elsewhere } else { Place::Anywhere }, &next)?;
            }
            Link::Braid { links: 0, last, .. } | Link::Thicken { links: 0, last } => {
                cx.emit(&last)?
            }
            Link::Braid { mut links, mut last, mut towers } => {
                if let [a, b] = &mut towers[..] {
                    let tower = if links % 2 == 0 { a } else { b };
                    *tower = raise(cx, tower.clone(), 4)?;
                    let inner: Vec<_> = last.into_iter().chain([tower.clone()]).collect();
                    (links, last) = (links - 1, Some(cx.put_with("a link", &inner)?));
                } else if towers.iter().all(|tower| tower.id().home() != cx.worker().bank) {
                    let ground = cx.put("")?;
                    towers.push(raise(cx, ground, 70 + 2 * towers.len() as u32)?);
                }
                cx.spawn_at(elsewhere, &Link::Braid { links, last, towers })?;
            }
            Link::Braids { count, links } => {
                let braid = Link::Braid { links, last: None, towers: Vec::new() };
                (0..count).try_for_each(|_| cx.spawn(&braid))?
            }
            Link::Thicken { links, last } => {
                let inner = last.map(|last| vec![last; 40]).unwrap_or_default();
                let last = Some(cx.put_with("a link", &inner)?);
                cx.spawn_at(elsewhere, &Link::Thicken { links: links - 1, last })?;
            }
            Link::Tree(numbers) if numbers.is_empty() => {}
            Link::Tree(numbers) => cx.scope(&Link::Join(numbers.start), |cx| {
                let middle = (numbers.start + 1).midpoint(numbers.end);
                cx.spawn_at(Place::Key(middle as u64), &Link::Tree(numbers.start + 1..middle))?;
                cx.spawn(&Link::Tree(middle..numbers.end))
            })?,
            Link::Join(number) => {
                let table = cx.put_with(number.to_string(), &cx.results()?)?;
                cx.emit(&table)?;
            }
            Link::Walk(table, gates) => {
                gates.iter().filter(|(depth, _)| *depth == cx.depth()).for_each(|it| it.1.pass());
                for inner in cx.references(&table)? {
                    cx.spawn_at(elsewhere, &Link::Walk(inner, gates.clone()))?;
                }
                cx.add("links", 1);
                Do::Read(table).run(cx)?;
            }
            Link::Write(folder, gate) => {
                let path = folder.join(format!("{}.object", fastrand::u64(..)));
                let location = path.to_str().unwrap().to_owned();
                let object = cx.put_object(location, &Link::Remove(path.clone(), gate.clone()))?;
                fs::write(path, "a trace")?;
                gate.pass();
                let outer = cx.put_with("", &[object])?;
                cx.emit(&outer)?;
            }
            Link::Remove(path, gate) => {
                gate.pass();
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }
}

fn raise(cx: &mut Context, tower: TableRef, levels: u32) -> Result<TableRef, allback::Error> {
    (0..levels).try_fold(tower, |tower, _| cx.put_with("", &[tower]))
}

fn live_tables(client: &Client) -> u64 {
    total(client, |bank| bank.tables_live)
}

/// Grows a chain, lets go of it, and says how often its links changed banks.
fn free_a_chain(flags: &str, links: u32, away: bool) -> u64 {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    let job = client.submit("chain", &Link::chain(links, away)).unwrap();
    let counters = job.wait().unwrap().counters;
    // Each costs a round trip, however short those are on one machine.
    assert!(counters["new homes"] <= 64, "{counters:?}");
    let hops = counters["hops"];
    // A step may run twice, and what the other run put has 30 s to go.
    within(30, "only the links are left", || {
        let live = live_tables(&client);
        assert!(live >= u64::from(links), "only {live} of {links} links are live");
        live == u64::from(links)
    });
    job.delete().unwrap();
    let began = Instant::now();
    up.expect_no_tables(&client);
    println!("{links} tables with {hops} changes of bank were freed in {:.1?}", began.elapsed());
    hops
}

#[test]
fn a_chain_of_ten_thousand_tables_is_freed_within_thirty_seconds() {
    free_a_chain("--banks 1 --workers 1", 10_000, false);
}

#[test]
fn so_is_one_whose_links_alternate_between_banks() {
    let links = if full_size() { 10_000 } else { 1000 };
    let hops = free_a_chain("--banks 2 --workers 2", links, true);
    assert!(hops > u64::from(links) * 9 / 10, "{hops}");
}

/// Lets go of a chain of `LINKS` tables, and checks that the messages that freed it did not grow
/// with its length. Each takes a write to a log, so a long enough chain would break any limit.
fn expect_few_messages(up: &Up, client: &Client, let_go: impl FnOnce()) {
    // What the chain's makers dropped must have gone home, since only the freeing is to be counted.
    thread::sleep(Duration::from_millis(500));
    let messages = || total(client, |bank| bank.totals.credit_messages);
    let before = messages();
    let_go();
    up.expect_no_tables(client);
    let messages = messages() - before;
    assert!(messages < 200, "freeing {LINKS} links took {messages} messages");
}

const LINKS: u32 = 600;

fn free_in_few_messages(chain: Link) {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2");
    let client = up.client();
    let job = client.submit("chain", &chain).unwrap();
    done(&job);
    expect_few_messages(&up, &client, || job.delete().unwrap());
}

#[test]
fn deeper_tables_of_two_banks_do_not_pull_a_chain_to_and_fro() {
    free_in_few_messages(Link::Braid { links: LINKS, last: None, towers: Vec::new() });
}

#[test]
fn braids_of_25_000_links_are_freed_within_thirty_seconds() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 64");
    let client = up.client();
    // Each link waits for five saves, so a single braid of that length would take half an hour to make.
    let job = client.submit("braids", &Link::Braids { count: 50, links: 500 }).unwrap();
    job.wait().unwrap();
    assert!(live_tables(&client) >= 125_000);
    let (tables, files, began) = (live_tables(&client), up.table_files(), Instant::now());
    job.delete().unwrap();
    within(30, "all are freed", || live_tables(&client) == 0);
    println!("{tables} tables were freed in {:.1?}", began.elapsed());
    up.expect_no_tables(&client);
    println!("their {files} files were gone in {:.1?}", began.elapsed());
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[test]
fn the_notes_of_another_bank_do_not_slow_the_freeing_of_a_chain() {
    free_in_few_messages(Link::Thicken { links: LINKS, last: None });
}

#[test]
fn a_pin_does_not_hide_how_deep_a_chain_is() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2");
    let client = up.client();
    client.pin("chain", &client.put("").unwrap()).unwrap();
    for _ in 0..LINKS / 40 {
        let last = Some((client.pinned("chain").unwrap(), 0));
        let job = client
            .submit("grow", &Link::Grow { links: 40, last, away: true, gates: Vec::new() })
            .unwrap();
        done(&job);
        client.pin("chain", &job.results::<TableRef>().next().unwrap().unwrap()).unwrap();
        job.delete().unwrap();
    }
    expect_few_messages(&up, &client, || client.unpin("chain").unwrap());
}

#[test]
fn a_chain_is_freed_behind_its_reader_while_workers_and_leaders_are_killed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let [early, halfway] = ["early", "halfway"].map(|name| Gate::new(&turn, name));
    let gates = vec![(490, early.clone()), (300, halfway.clone())];
    let chain = Link::Grow { links: 600, last: None, away: true, gates };
    let grow = client.submit("grow", &chain).unwrap();
    eventually("the chain grows", || live_tables(&client) > 100);
    early.first_arrival();
    early.open();
    up.kill_worker_and_leader(&client, 0, 1);
    // Until then a chain stays at one bank, and it could be whole before the election is over.
    eventually("tasks cross between the banks", || {
        let probe = client.submit(&format!("probe-{}", fastrand::u64(..)), &Link::chain(20, true));
        let probe = probe.unwrap();
        let hops = done(&probe).counters["hops"];
        probe.delete().unwrap();
        hops > 4
    });
    halfway.open();
    assert!(done(&grow).counters["hops"] > 100);

    let outermost = grow.results::<TableRef>().next().unwrap().unwrap();
    // After a fence the rest of the chain is held back for seconds, in which the reader could finish.
    let gates = [150, 350, 599].map(|depth| (depth, Gate::new(&turn, &format!("gate-{depth}"))));
    let walk = client.submit("walk", &Link::Walk(outermost, gates.to_vec())).unwrap();
    grow.delete().unwrap();
    for (bank, live) in [(0, 500), (1, 300)] {
        eventually("the links that were read are freed", || live_tables(&client) < live);
        assert_eq!(walk.status().unwrap().verdict, None);
        gates[bank].1.open();
        up.kill_worker_and_leader(&client, bank + 1, bank);
    }
    gates[2].1.open();
    assert_eq!(done(&walk).counters["links"], 600);
    up.expect_no_tables(&client);
}

/// `TABLES=100000` measures it.
#[test]
fn a_chain_a_tree_and_a_wide_table_are_read_at_once_though_a_leader_is_killed() {
    let tables = std::env::var("TABLES").map_or(2000, |tables| tables.parse().unwrap());
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let read = |name: &str, table: &TableRef| {
        let (began, all) = (Instant::now(), client.read_nested(table).unwrap());
        println!("the {} tables of the {name} were read in {:.1?}", all.len(), began.elapsed());
        all
    };
    let chain = Link::chain(tables as u32, true);
    let [chain, tree] = [("chain", chain), ("tree", Link::Tree(0..tables))].map(|(name, task)| {
        let job = client.submit(name, &task).unwrap();
        job.results::<TableRef>().last().unwrap().unwrap()
    });

    let links = read("chain", &chain);
    assert_eq!(links.len(), tables);
    for (at, link) in links.iter().enumerate() {
        assert_eq!(link.bytes, pattern((at + 1) % 100));
        assert_eq!(link.references, Vec::from_iter((at + 1..tables).take(1)));
    }
    let nodes = read("tree", &tree);
    let number = |at: usize| str::from_utf8(&nodes[at].bytes).unwrap().parse::<usize>().unwrap();
    let mut numbers = Vec::from_iter((0..nodes.len()).map(number));
    assert!((0..tables).all(|at| nodes[at].references.iter().all(|&it| number(it) > number(at))));
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..tables));

    let wide = client.put_with("", &[vec![tree; 1500], vec![chain]].concat()).unwrap();
    let all = thread::scope(|threads| {
        threads.spawn(|| up.kill_worker_and_leader(&client, 0, 1));
        read("whole", &wide)
    });
    assert_eq!(
        (all.len(), &all[0].references),
        (1 + 2 * tables, &[vec![1; 1500], vec![2]].concat())
    );
}

#[test]
fn an_inner_reference_outlives_the_outer_table() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let (a, b) = (client.put(pattern(3)).unwrap(), client.put(pattern(5)).unwrap());
    assert!(client.references(&a).unwrap().is_empty());
    client.pin("outer", &client.put_with("outer", &[b.clone(), a, b]).unwrap()).unwrap();
    drop(client);

    let client = up.client();
    let mut inner = client.references(&client.pinned("outer").unwrap()).unwrap();
    assert_eq!(inner.iter().map(TableRef::len).collect::<Vec<_>>(), [5, 3, 5]);
    let a = inner.swap_remove(1);
    drop(inner);
    client.unpin("outer").unwrap();
    within(30, "only one table is left", || live_tables(&client) == 1);
    assert_eq!(*client.map(&a).unwrap(), pattern(3));
    drop(a);
    up.expect_no_tables(&client);
}

#[test]
fn an_object_is_cleaned_up_after_a_failed_run_and_after_its_job_is_deleted() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let (client, folder) = (up.client(), turn.path("objects"));
    fs::create_dir(&folder).unwrap();
    let objects = || fs::read_dir(&folder).unwrap().count();

    let job = client.submit("job", &Link::Write(folder.clone(), gate.clone())).unwrap();
    signal(gate.first_arrival(), libc::SIGKILL);
    eventually("the rerun makes another", || objects() == 2);
    gate.open();
    done(&job);
    within(30, "the first run's object is removed", || objects() == 1);

    let outer = job.results::<TableRef>().next().unwrap().unwrap();
    let object = client.references(&outer).unwrap().remove(0);
    drop(outer);
    job.delete().unwrap();
    within(30, "the outer table is freed", || live_tables(&client) == 1);
    thread::sleep(Duration::from_millis(500));
    let location = String::from_utf8(client.map(&object).unwrap().to_vec()).unwrap();
    assert_eq!(fs::read_to_string(location).unwrap(), "a trace");
    drop(object);
    within(30, "the object is removed", || objects() == 0);
    up.expect_no_tables(&client);
}

#[test]
fn a_cleanup_survives_its_worker_and_leader_and_a_failing_one_is_reported_and_tried_again() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let (client, path) = (up.client(), turn.path("object"));
    fs::write(&path, "").unwrap();
    let good = client.put_object("good", &Link::Remove(path.clone(), gate.clone())).unwrap();
    let (read, mended) = (Do::Read(client.put(pattern(9)).unwrap()), turn.path("mended"));
    let reads = Do::All(vec![read, Do::FailUnless(mended.clone())]);
    let bad = client.put_object("bad", &reads).unwrap();
    drop((reads, client.put_with("", &[good, bad]).unwrap()));

    signal(gate.first_arrival(), libc::SIGKILL);
    up.kill_worker_and_leader(&client, 0, 0);
    eventually("the clean-up runs again", || gate.arrived().len() > 1);
    gate.open();
    within(30, "the object is removed", || !path.exists());
    within(30, "the failure is reported", || {
        client.events(false).any(|event| {
            matches!(event.unwrap().kind, EventKind::CleanupFailed { error } if error.contains("the lemma is false"))
        })
    });
    assert!(total(&client, |bank| bank.tables_live) > 0, "the clean-up was dropped");
    fs::write(mended, "").unwrap();
    up.expect_no_tables(&client);
}

#[test]
fn a_name_is_taken_by_what_the_first_tasks_tables_hold_and_not_by_their_ids() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let (first, restarted) = (up.client(), up.client());
    let submit = |client: &Client, name, table| {
        let task = Do::All(vec![Do::Keep(Some(table)), Do::Keep(None)]);
        match client.submit(name, &task) {
            Err(Error::Refused(Refusal::NameTaken)) => None,
            job => Some(done(&job.unwrap()).id),
        }
    };
    let plain = |client: &Client, bytes: [u8; 3]| client.put(bytes.to_vec()).unwrap();
    let nested = |client: &Client, bytes| {
        let inner = [plain(client, [0; 3]), plain(client, bytes)];
        let middle = client.put_with(vec![1], &inner).unwrap();
        client.put_with(vec![2], &[middle, inner[0].clone()]).unwrap()
    };
    for name in ["plain", "nested"] {
        let put = |client, bytes| match name {
            "plain" => plain(client, bytes),
            _ => nested(client, bytes),
        };
        let job = submit(&first, name, put(&first, [1, 2, 3])).unwrap();
        assert_eq!(submit(&restarted, name, put(&restarted, [1, 2, 4])), None, "{name}");
        assert_eq!(submit(&restarted, name, put(&restarted, [1, 2, 3])), Some(job), "{name}");
    }

    // Tables that tasks have put, at both banks, are alike too.
    let [one, other] = ["one", "other"].map(|name| {
        let job = first.submit(name, &Link::chain(200, true)).unwrap();
        done(&job);
        job.results::<Option<TableRef>>().next().unwrap().unwrap().unwrap()
    });
    let job = submit(&first, "chain", one).unwrap();
    assert_eq!(submit(&first, "chain", other), Some(job));
}
