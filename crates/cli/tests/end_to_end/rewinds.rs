//! Jobs that are backed up, and go back to their backups by themselves.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use allback::status::Need;
use allback::{Backups, Client, Error, Job, PlaceError, Refusal, TableRef, Verdict};
use serde_json::Value;

use crate::early_puts::{Call, Early, Step, Trace};
use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};
use crate::time_limits::lone_worker;

const HOUR: Duration = Duration::from_secs(3600);

/// `up` has at least one worker, and would start it again if it were killed.
fn banks_alone(turn: &Turn, banks: u16) -> Up {
    let up = Up::with_test_tasks(turn, &format!("--banks {banks} --workers 1"));
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
    let client = up.client();
    eventually("it is fenced", || total(&client, |bank| bank.workers.len() as u64) == 0);
    up
}

/// Three machines with disks and caches of their own. They are killed when this is dropped.
fn machines(turn: &Turn, up: &Up, generation: &str) -> [Process; 3] {
    [0, 1, 2].map(|n| {
        let (mut worker, name) = (lone_worker(up), format!("{generation}{n}"));
        worker.env("ALLBACK_DIR", turn.path(&name)).env("ALLBACK_DOMAIN", &name);
        worker.env("ALLBACK_CACHE_NAME", format!("{name}-{}", up.process.pid()));
        Process::start(worker.env("ALLBACK_SLOTS", "4"))
    })
}

fn has_backup(job: &Job) -> bool {
    job.status().unwrap().protection.is_some_and(|it| it.has_backup)
}

fn numbers(job: &Job) -> Vec<u64> {
    let mut numbers = Vec::from_iter(job.results::<u64>().map(Result::unwrap));
    numbers.sort();
    numbers
}

fn leaves(depth: u32) -> Do {
    Do::Tree { depth, number: 1, sleep_ms: 0 }
}

#[test]
fn a_job_whose_table_is_lost_goes_back_though_its_client_is_killed_and_two_take_over() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 2);
    let (client, spot) = (up.client(), machines(&turn, &up, "spot"));
    let (creator, reader) = (Gate::new(&turn, "creator"), Gate::new(&turn, "reader"));
    creator.open();
    let pass = Do::PutAndPass { len: 5000, creator, reader: reader.clone() };
    let later = Gate::new(&turn, "later");
    let emitter = Do::All(vec![Do::Wait(later.clone()), leaves(3)]);
    let job = client.submit("job", &Do::All(vec![Do::Away(emitter.into()), pass])).unwrap();
    reader.first_arrival();

    let wait = || {
        let mut command = up.command("wait job --json --every 1h --rewind-after 1s");
        Process::capture(command.arg("--back-up-to").arg(turn.path("place")))
    };
    let (first, plain) = (wait(), Process::capture(&mut up.command("wait job --json")));
    eventually("there is a backup", || has_backup(&job));
    // These results are of the stretch that will be lost.
    later.open();
    eventually("they have come", || job.status().unwrap().counters.get("tasks") == Some(&15));
    assert_eq!(job.status().unwrap().results, 0);
    drop((first, spot));
    reader.open();
    let _new = machines(&turn, &up, "new");
    within(60, "the status names the loss and its job", || {
        let status = client.status().unwrap();
        let is_named =
            |it: &allback::status::Wait| it.account == Some(job.id()) && it.kind() == "copy";
        status.waits.iter().any(is_named) && status.banks.iter().any(|it| it.tables_lost == 1)
    });

    let id = job.id();
    for waiter in [wait(), wait(), plain].map(Process::finish) {
        let mut lines = waiter.json_lines(0);
        let status = lines.pop().unwrap();
        let mut results = Vec::from_iter(lines.iter().filter_map(|it| it["result"].as_u64()));
        results.sort();
        assert_eq!(results, Vec::from_iter(8..16));
        assert_eq!((&status["verdict"], &status["rewinds"]), (&"done".into(), &1.into()));
        assert_eq!(status["counters"], serde_json::json!({ "tasks": 15, "bytes": 5000 }));
    }
    assert_ne!(done(&job).id, id);
    assert!(up.run("status").stdout.contains("done (rewinds: 1)"));
    let events = up.run("events --json").json_lines(0);
    let verdicts = events.iter().filter(|it| it["event"] == "verdict").map(|it| &it["verdict"]);
    assert_eq!(Vec::from_iter(verdicts), [&Value::from("done")]);
    job.delete().unwrap();
    assert!(client.jobs().unwrap().is_empty());
    within(30, "no table is left", || total(&client, |bank| bank.tables_live) == 0);
}

/// A protected job that is about to lose its table, and a worker without a disk that will outlive that.
struct Keeping<'a> {
    job: Job,
    client: Client,
    reader: Gate,
    machines: Option<[Process; 3]>,
    _keeper: Process,
    up: Up,
    turn: &'a Turn,
}

fn on_keeper(steps: impl IntoIterator<Item = Step>) -> Vec<Step> {
    [Step::InPool("keeper".into())].into_iter().chain(steps).collect()
}

impl Keeping<'_> {
    /// The job's first task does these `steps` on that worker, and leaves their table to a reader.
    fn new(turn: &Turn, mut steps: Vec<Step>) -> Keeping<'_> {
        let up = banks_alone(turn, 1);
        let (client, reader) = (up.client(), Gate::new(turn, "reader"));
        let machines = Some(machines(turn, &up, "spot"));
        let settings =
            [("ALLBACK_POOL", "keeper"), ("ALLBACK_SLOTS", "4"), ("ALLBACK_STOP_TIMEOUT", "1h")];
        let _keeper = Process::start(lone_worker(&up).envs(settings));
        steps.push(Step::Spawn(vec![Step::Wait(reader.clone()), Step::Read]));
        let backups = Backups::new(turn.path("place"), HOUR).rewind_after(Duration::ZERO);
        let first = Early(on_keeper(steps), None);
        let job = client.with_backups(backups).submit("job", &first).unwrap();
        eventually("the table is saved", || job.status().unwrap().tally.finished == 1);
        Keeping { job, client, reader, machines, _keeper, up, turn }
    }

    fn replace_disks(&mut self) {
        self.machines = None;
        self.machines = Some(machines(self.turn, &self.up, "new"));
    }

    fn expect_one_rewind(&self) {
        self.reader.open();
        within(60, "it ends or goes back again", || {
            let status = self.job.status().unwrap();
            status.verdict.is_some() || status.rewinds > 1
        });
        assert_eq!(self.job.status().unwrap().rewinds, 1);
        assert_eq!(done(&self.job).counters["reads"], 1);
    }
}

#[test]
fn a_job_goes_back_only_once_though_a_worker_has_kept_the_table_that_is_lost() {
    let turn = Turn::take();
    let mut scene = Keeping::new(&turn, vec![Step::IfKept(vec![], vec![Step::Put, Step::Keep])]);
    scene.replace_disks();
    scene.expect_one_rewind();
}

#[test]
fn a_job_goes_back_only_once_though_a_worker_has_kept_a_lost_table_inside_another() {
    let (turn, keep) = (Turn::take(), vec![Step::Put, Step::Wrap, Step::Keep]);
    let mut scene = Keeping::new(&turn, vec![Step::IfKept(vec![], keep), Step::Unwrap]);
    scene.replace_disks();
    scene.expect_one_rewind();
}

#[test]
fn a_run_from_before_a_rewind_does_not_vouch_for_the_lost_table_that_its_worker_has_kept() {
    let turn = Turn::take();
    let [rerun, before, after] = ["rerun", "before", "after"].map(|name| Gate::new(&turn, name));
    let wait = |gate: &Gate| Step::Wait(gate.clone());
    // To wrap the table waits for its save, so that the straggler is in no escrow.
    let keep = Step::IfKept(vec![wait(&rerun)], vec![Step::Put, Step::Keep, Step::Wrap]);
    let straggler = on_keeper([wait(&before), Step::Spawn(vec![]), wait(&after)]);
    let mut scene = Keeping::new(&turn, vec![keep, Step::Spawn(straggler)]);
    after.open();
    before.first_arrival();
    scene.replace_disks();
    scene.reader.open();
    within(60, "the first task runs again", || !rerun.arrived().is_empty());
    before.open();
    after.first_arrival();
    rerun.open();
    scene.expect_one_rewind();
}

#[test]
fn a_rewind_does_not_cancel_a_run_of_another_job_that_has_put_a_table() {
    let turn = Turn::take();
    let (gate, runs) = (Gate::new(&turn, "gate"), Trace(turn.path("runs")));
    let mut scene = Keeping::new(&turn, vec![Step::Put]);
    scene.replace_disks();
    // The first of these waits for the save.
    let emit = || Step::Call(Call::Emit);
    let steps = [Step::Put, emit(), Step::Note(runs.clone()), Step::Wait(gate.clone()), emit()];
    let other = scene.client.submit("other", &Early(on_keeper(steps), None)).unwrap();
    within(60, "its table is saved", || !gate.arrived().is_empty());
    let before = runs.pids();
    scene.expect_one_rewind();
    gate.open();
    done(&other);
    assert_eq!(runs.pids(), before);
}

#[test]
fn a_job_goes_back_to_its_start_with_the_tables_of_its_first_task() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot) = (up.client(), machines(&turn, &up, "spot"));
    let gate = Gate::new(&turn, "gate");
    let read = Do::All(vec![Do::Wait(gate.clone()), Do::Read(client.put(pattern(3000)).unwrap())]);
    let backups = Backups::new(turn.path("place"), HOUR).rewind_after(Duration::ZERO);
    let job = client.with_backups(backups).submit("job", &read).unwrap();
    gate.first_arrival();
    assert!(has_backup(&job), "no task starts before the first backup");
    drop((spot, read));
    gate.open();
    let _new = machines(&turn, &up, "new");
    let status = done(&job);
    assert_eq!((status.rewinds, status.counters["bytes"]), (1, 3000));
}

#[test]
fn a_job_is_not_done_with_a_result_whose_table_is_lost() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot) = (up.client(), machines(&turn, &up, "spot"));
    let gate = Gate::new(&turn, "gate");
    let task = Do::All(vec![Do::Put { len: 3000 }, Do::Spawn(Do::Wait(gate.clone()).into())]);
    let backups = Backups::new(turn.path("place"), HOUR).rewind_after(Duration::ZERO);
    let job = client.with_backups(backups).submit("job", &task).unwrap();
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
    drop(spot);
    gate.open();
    let _new = machines(&turn, &up, "new");
    assert_eq!(done(&job).rewinds, 1);
    within(30, "the lost stretch has no table left", || total(&client, |it| it.tables_live) == 1);
    let table: allback::TableRef = job.results().next().unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(3000));
}

/// Submits a protected job that does these `steps`, and then waits at the gate.
fn submit_until(gate: &Gate, client: &Client, place: &Path, mut steps: Vec<Do>) -> Job {
    steps.push(Do::Spawn(Do::Wait(gate.clone()).into()));
    let backups = Backups::new(place, HOUR).rewind_after(Duration::ZERO);
    let job = client.with_backups(backups).submit("job", &Do::All(steps)).unwrap();
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
    job
}

#[test]
fn a_result_that_no_backup_could_have_spares_no_table_its_confirmation() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot, gate) =
        (up.client(), machines(&turn, &up, "spot"), Gate::new(&turn, "gate"));
    let steps = vec![Do::PutObject, Do::Put { len: 3000 }];
    let job = submit_until(&gate, &client, &turn.path("place"), steps);
    drop(spot);
    gate.open();
    let _new = machines(&turn, &up, "new");
    assert_eq!(done(&job).rewinds, 1);
    let table: TableRef = job.results().nth(1).unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(3000));
}

#[test]
fn a_job_is_not_done_with_a_result_whose_every_copy_is_damaged() {
    const LEN: usize = 3 << 20;
    fn damage(folder: &Path) -> usize {
        let of_entry = |path: PathBuf| match fs::metadata(&path) {
            Ok(it) if it.is_dir() => damage(&path),
            Ok(it) if (LEN..2 * LEN).contains(&(it.len() as usize)) => {
                let file = fs::File::options().write(true).open(path).unwrap();
                file.write_all_at(&[255], LEN as u64 - 1).map(|()| 1).unwrap()
            }
            _ => 0,
        };
        fs::read_dir(folder).unwrap().map(|entry| of_entry(entry.unwrap().path())).sum()
    }
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, _spot, gate) =
        (up.client(), machines(&turn, &up, "spot"), Gate::new(&turn, "gate"));
    let job = submit_until(&gate, &client, &turn.path("place"), vec![Do::Put { len: LEN }]);
    // A cluster that began with one worker keeps one copy.
    let damage_all = || ["spot0", "spot1", "spot2"].map(|disk| damage(&turn.path(disk)));
    eventually("that is damaged", || damage_all().into_iter().sum::<usize>() == 1);
    gate.open();
    assert_eq!(done(&job).rewinds, 1);
    let table: TableRef = job.results().next().unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(LEN));
}

#[test]
fn a_job_that_has_lost_a_table_before_its_first_backup_fails_once_that_is_written_off() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot, gate) =
        (up.client(), machines(&turn, &up, "spot"), Gate::new(&turn, "gate"));
    let task = Do::All(vec![Do::Put { len: 3000 }, Do::Spawn(Do::Wait(gate.clone()).into())]);
    let job = client.submit("job", &task).unwrap();
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
    drop(spot);
    job.protect(Backups::new(turn.path("place"), HOUR)).unwrap();
    gate.open();
    let _new = machines(&turn, &up, "new");
    within(60, "the status names the table, and the job has no verdict", || {
        assert_eq!(job.status().unwrap().verdict, None);
        let kinds = Vec::from_iter(client.waits(job.id()).unwrap().iter().map(|it| it.kind()));
        kinds.contains(&"copy") && kinds.contains(&"confirmation")
    });
    up.run("write-off disks --lost --json").json();
    assert!(failure(&job).contains("no backup"));
}

#[test]
fn a_job_goes_back_for_a_lost_table_while_an_empty_bank_is_down() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --replicas 1 --workers 1");
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
    let client = up.client();
    eventually("it is fenced", || total(&client, |bank| bank.workers.len() as u64) == 0);
    let machine = |name: &str| {
        let mut worker = lone_worker(&up);
        worker.env("ALLBACK_DIR", turn.path(name)).env("ALLBACK_DOMAIN", "one");
        worker.env("ALLBACK_CACHE_NAME", format!("{name}-{}", up.process.pid()));
        Process::start(worker.env("ALLBACK_SLOTS", "4").env("ALLBACK_BANK", "0"))
    };
    let (spot, name) = (machine("spot"), crate::homes::name_at(&client, 0, "job"));
    let (creator, reader) = (Gate::new(&turn, "creator"), Gate::new(&turn, "reader"));
    let pass = Do::PutAndPass { len: 5000, creator: creator.clone(), reader: reader.clone() };
    let job = client.submit(&name, &pass).unwrap();
    let mut keeper = up.command(&format!("wait {name} --every 1h --rewind-after 1s"));
    creator.open();
    reader.first_arrival();
    eventually("the putter has counted", || job.status().unwrap().tally.finished == 1);
    let _keeper = Process::capture(keeper.arg("--back-up-to").arg(turn.path("place")));
    eventually("there is a backup", || has_backup(&job));
    signal(up.pids("bank")[1], libc::SIGSTOP);
    drop(spot);
    reader.open();
    let _new = machine("new");
    within(60, "it has gone back", || job.status().unwrap().rewinds == 1);
}

#[test]
fn a_task_that_catches_the_error_for_a_lost_table_still_sends_its_job_back() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot, gate) =
        (up.client(), machines(&turn, &up, "spot"), Gate::new(&turn, "gate"));
    let read = Do::Try(Do::Read(client.put(pattern(3000)).unwrap()).into());
    let backups = Backups::new(turn.path("place"), HOUR).rewind_after(HOUR);
    let task = Do::All(vec![Do::Wait(gate.clone()), read]);
    let job = client.with_backups(backups).submit("job", &task).unwrap();
    gate.first_arrival();
    drop(spot);
    gate.open();
    let (_new, mut disks) = (machines(&turn, &up, "new"), Vec::new());
    within(60, "the status names the table", || {
        for wait in client.waits(job.id()).unwrap() {
            let Need::Copy(_, named) = wait.need else { continue };
            disks = named.iter().map(ToString::to_string).collect();
        }
        !disks.is_empty()
    });
    up.run(&format!("write-off disks {} --json", disks.join(" "))).json();
    let status = done(&job);
    assert_eq!((status.rewinds, status.counters.get("bytes")), (1, Some(&3000)));
}

#[test]
fn a_client_that_has_left_still_gets_the_verdict_that_it_waits_for() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let job = submit_until(&gate, &client, &turn.path("place"), vec![Do::Put { len: 3000 }]);
    client.leave();
    gate.open();
    assert_eq!(job.wait_timeout(Duration::from_secs(60)).unwrap().verdict, Some(Verdict::Done));
}

#[test]
fn results_that_were_fetched_before_a_rewind_can_be_read_after_it() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, spot, gate) =
        (up.client(), machines(&turn, &up, "spot"), Gate::new(&turn, "gate"));
    let steps = [1000, 2000, 3000].map(|len| Do::Put { len }).into_iter();
    let task = Do::All(steps.chain([Do::Spawn(Do::Wait(gate.clone()).into())]).collect());
    let job = client.submit("job", &task).unwrap();
    let fetched = Vec::from_iter(job.unread_results(|| true).take(3));
    job.protect(Backups::new(turn.path("place"), HOUR).rewind_after(Duration::ZERO)).unwrap();
    eventually("there is a backup", || has_backup(&job));
    drop(spot);
    gate.open();
    let _new = machines(&turn, &up, "new");
    assert_eq!(done(&job).rewinds, 1);
    for (result, len) in fetched.into_iter().zip([1000, 2000, 3000]).rev() {
        assert_eq!(*client.map(&result.unwrap().read().unwrap()).unwrap(), pattern(len));
    }
}

#[test]
fn a_copy_on_a_worker_that_is_dead_but_not_yet_fenced_confirms_no_job() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let (client, keeper, spot) = (up.client(), up.client(), machines(&turn, &up, "spot"));
    let (gate, place) = (Gate::new(&turn, "gate"), turn.path("place"));
    let task = Do::All(vec![Do::Put { len: 3000 }, Do::Spawn(Do::Wait(gate.clone()).into())]);
    let backups = || Backups::new(place.clone(), HOUR).rewind_after(Duration::ZERO);
    keeper.with_backups(backups()).submit("job", &task).unwrap();
    let job = client.job("job").unwrap();
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
    keeper.leave();
    gate.open();
    let is_unconfirmed =
        || client.status().unwrap().waits.iter().any(|it| it.kind() == "confirmation");
    eventually("the status asks for a client", is_unconfirmed);

    drop(spot);
    assert_eq!(job.wait_timeout(Duration::from_secs(1)).unwrap().verdict, None);
    let _new = machines(&turn, &up, "new");
    job.protect(backups()).unwrap();
    assert_eq!(done(&job).rewinds, 1);
}

#[test]
fn a_plain_wait_finds_the_tables_of_a_job_whose_client_is_dead_and_is_not_told_done_without_them() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 2);
    let (client, keeper, spot) = (up.client(), up.client(), machines(&turn, &up, "spot"));
    let backups = |name: &str| Backups::new(turn.path(name), HOUR).rewind_after(Duration::ZERO);
    let [(whole, first), (holed, second)] = ["whole", "holed"].map(|name| {
        let gate = Gate::new(&turn, &format!("{name}-gate"));
        let task = Do::All(vec![Do::Put { len: 3000 }, Do::Spawn(Do::Wait(gate.clone()).into())]);
        keeper.with_backups(backups(name)).submit(name, &task).unwrap();
        let job = client.job(name).unwrap();
        eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
        (job, gate)
    });
    keeper.leave();
    let is_told = |kind| client.status().unwrap().waits.iter().any(|it| it.kind() == kind);

    first.open();
    eventually("the status asks for a client", || is_told("confirmation"));
    let plain = std::thread::spawn(move || done(&whole));
    within(5, "it has its verdict", || plain.is_finished());
    assert_eq!(plain.join().map(|it| (it.results, it.rewinds)).unwrap(), (1, 0));

    drop(spot);
    second.open();
    let _new = machines(&turn, &up, "new");
    let mut plain = Process::capture(&mut up.command("wait holed --json"));
    within(60, "the status names the table", || is_told("copy"));
    assert!(plain.is_running());
    holed.protect(backups("holed")).unwrap();
    assert_eq!(plain.finish().json_lines(0).pop().unwrap()["rewinds"], 1);
    let table: allback::TableRef = holed.results().next().unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(3000));
}

#[test]
fn jobs_whose_disks_are_written_off_go_back_rather_than_fail_or_park() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 2);
    let (client, spot) = (up.client(), machines(&turn, &up, "spot"));
    let (gate, later) = (Gate::new(&turn, "gate"), Gate::new(&turn, "later"));
    let wait = || Do::Spawn(Do::Wait(gate.clone()).into());
    let read =
        |len| Do::All(vec![Do::Wait(gate.clone()), Do::Read(client.put(pattern(len)).unwrap())]);
    let submit = |client: &Client, name: &str, task: Do| {
        let backups = Backups::new(turn.path(name), HOUR).rewind_after(HOUR);
        client.with_backups(backups).submit(name, &task).unwrap()
    };
    let reader = submit(&client, "reader", read(3000));
    let parker = submit(&client.parking_failures(), "parker", read(4000));
    let emitter = submit(&client, "emitter", Do::All(vec![Do::Put { len: 5000 }, wait()]));
    eventually("each has a backup", || [&reader, &parker].into_iter().all(has_backup));
    eventually("the table is emitted", || emitter.status().unwrap().tally.finished == 1);
    drop(spot);
    gate.open();
    let (_new, mut disks) = (machines(&turn, &up, "new"), BTreeSet::new());
    for job in [&reader, &parker, &emitter] {
        within(60, "the status names the job's table", || {
            let own = client.waits(job.id()).unwrap().into_iter();
            own.filter(|it| it.account == Some(job.id())).any(|wait| {
                let Need::Copy(_, named) = wait.need else { return false };
                disks.extend(named.iter().map(ToString::to_string));
                true
            })
        });
    }
    let faulty = submit(&client, "faulty", Do::All(vec![Do::Wait(later.clone()), Do::Fail]));
    later.first_arrival();
    up.run(&format!("write-off disks {} --json", Vec::from_iter(disks).join(" "))).json();
    later.open();

    for (job, len) in [(&reader, 3000), (&parker, 4000)] {
        let status = done(job);
        assert_eq!((status.rewinds, status.counters["bytes"]), (1, len));
    }
    assert_eq!(done(&emitter).rewinds, 1);
    let table: allback::TableRef = emitter.results().next().unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(5000));
    assert!(!failure(&faulty).contains("written off"), "a task's own fault still ends its job");
}

#[test]
fn a_write_off_sends_back_the_jobs_that_have_lost_work_or_their_home_and_no_other() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 3 --workers 3 --slots 8");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let name_at = |bank: u16, prefix: &str| {
        let names = (0..).map(|n| format!("{prefix}{n}"));
        names.into_iter().find(|it| client.home_of(it).unwrap().0 == bank).unwrap()
    };
    let last = |gate: &Gate| Do::All(vec![Do::Wait(gate.clone()), leaves(3)]);
    let backups = |name: &str| Backups::new(turn.path(name), HOUR);
    let keeper = up.client();
    let submit = |name: String, task: Do| {
        keeper.with_backups(backups(&name)).submit(&name, &task).unwrap();
        let job = client.job(&name).unwrap();
        eventually("there is a backup", || has_backup(&job));
        job
    };
    let own_gate = Gate::new(&turn, "own");
    let spared = submit(name_at(1, "spared"), last(&own_gate));
    own_gate.first_arrival();
    let homeless = submit(name_at(2, "homeless"), last(&gate));
    let unwanted = submit(name_at(2, "unwanted"), last(&gate));
    let everywhere = (0..60).map(|key| Do::Keyed(key, Do::Wait(gate.clone()).into()));
    let all = everywhere.chain([Do::Spawn(last(&gate).into())]);
    let hurt = submit(name_at(1, "hurt"), Do::All(all.collect()));
    eventually("it is at all banks", || hurt.status().unwrap().tally.finished == 1);
    keeper.leave();
    let watched = up.client().job(homeless.name()).unwrap();
    let plain = std::thread::spawn(move || numbers(&watched));
    let lost = up.processes().into_iter().filter(|it| it["role"] == "bank" && it["bank"] == 2);
    let lost = Vec::from_iter(lost.map(|it| it["pid"].as_u64().unwrap() as u32));
    lost.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    assert_eq!(up.run("write-off bank 2 --json").json()["stage"], "written_off");
    lost.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    gate.open();
    own_gate.open();

    assert_eq!((done(&spared).rewinds, numbers(&spared)), (0, Vec::from_iter(8..16)));
    for job in [&hurt, &homeless, &unwanted] {
        assert_eq!(client.job(job.name()).unwrap().status().unwrap().verdict, None);
        assert!(job.status().unwrap().protection.unwrap().is_stranded);
        assert!(client.waits(job.id()).unwrap().iter().any(|it| it.need == Need::Rewind));
        assert!(matches!(job.delete(), Err(Error::Refused(Refusal::StillRunning))));
    }
    unwanted.cancel().unwrap();
    for job in [&hurt, &homeless, &unwanted] {
        job.protect(backups(job.name())).unwrap();
    }
    for job in [&hurt, &homeless] {
        assert_eq!((done(job).rewinds, numbers(job)), (1, Vec::from_iter(8..16)));
    }
    assert_eq!(plain.join().unwrap(), Vec::from_iter(8..16));
    let status = unwanted.wait().unwrap();
    assert_eq!((status.verdict, status.rewinds), (Some(Verdict::Cancelled), 0));
}

#[test]
fn a_failed_backup_is_told_of_and_no_other_job_gets_the_place() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, gate, place) = (up.client(), Gate::new(&turn, "gate"), turn.path("place"));
    let protecting = client.with_backups(Backups::new(&place, Duration::from_millis(200)));
    let job = protecting.submit("job", &Do::All(vec![Do::Wait(gate.clone()), Do::Fail])).unwrap();
    gate.first_arrival();

    let is_told =
        |client: &Client| client.status().unwrap().waits.iter().any(|it| it.kind() == "backup");
    eventually("a file is where the claims belong", || {
        _ = fs::remove_dir_all(place.join("claims"));
        fs::write(place.join("claims"), "").is_ok()
    });
    eventually("the status tells of the failure", || is_told(&client));
    fs::remove_file(place.join("claims")).unwrap();
    eventually("a backup succeeds again", || !is_told(&client));

    // A client that takes over may repeat the command that resumed the job.
    assert_eq!(protecting.resume(&place).unwrap().id(), job.id());
    let is_refused = |name| {
        matches!(protecting.submit(name, &Do::Count), Err(Error::Place(PlaceError::OtherJob(_))))
    };
    assert!(is_refused("other"));
    gate.open();
    failure(&job);
    assert_eq!(job.status().unwrap().rewinds, 0);
    job.delete().unwrap();
    assert!(is_refused("job"), "the place has an earlier job of that name");
    // That is all that a first backup leaves if its client is killed.
    let manifest = fs::read_dir(place.join("manifests")).unwrap().next().unwrap().unwrap();
    let other = turn.path("other");
    fs::create_dir_all(other.join("claims")).unwrap();
    fs::write(other.join("claims").join(manifest.file_name()), "job").unwrap();
    let claimed = client.with_backups(Backups::new(other, HOUR)).submit("job", &Do::Count);
    assert!(matches!(claimed, Err(Error::Place(PlaceError::OtherJob(_)))));
    assert!(client.jobs().unwrap().is_empty());
    up.run("submit job do --back-up-to somewhere --every 1m").assert_error("--wait");
}
