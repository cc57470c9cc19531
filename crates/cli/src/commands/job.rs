//! `allback submit`, `wait`, `logs`, `update`, `retry`, `cancel` and `delete`.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use allback::status::{JobStatus, Verdict, Wait};
use allback::{BackupFlags, Client, ClientOptions, DynamicTask, Job};
use allback_protocol::text::{indented, one_line};
use allback_prover::{Program, Shipped, Start};
use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::parse_time;
use super::settings::{self, SettingsArgs};
use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::{self, Output};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Name {
    /// The job's name
    name: String,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
#[command(mut_arg("back_up_to", |arg| arg.requires("wait")))]
pub struct SubmitArgs {
    #[command(flatten)]
    job: Name,
    /// The name of its first task's type
    task: String,
    /// That task, as JSON, or `@FILE` for a file that has it
    #[arg(default_value = "null", value_parser = super::payload::read)]
    payload: String,
    /// Run that task in this pool of workers. Its children do not inherit that
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Then do as `allback wait` does
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    backups: BackupFlags,
    // Parking gains that one bad task costs only itself. It is not the default, since a job with a
    // typo would run all its tasks and never end. Use it for a long search. See journal/parking.md.
    /// What to do with a task that keeps erring or crashing
    #[arg(long, value_enum, default_value = "fail")]
    on_failure: OnFailure,
    /// Whose job it is. Slots are shared among owners first [default: the credential's name]
    #[arg(long, env = "ALLBACK_OWNER", value_name = "NAME")]
    owner: Option<String>,
    #[command(flatten)]
    settings: SettingsArgs,
    /// Send this along, for workers with --allow-programs to run: a Python file with the modules
    /// beside it, a folder of Python, or an executable prover. See docs/programs.md
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// Start the program by these words instead, in the folder that has its files
    #[arg(last = true, requires = "program")]
    command: Vec<String>,
}

#[derive(clap::Args)]
#[command(mut_group("settings", |group| group.required(true)))]
pub struct UpdateArgs {
    #[command(flatten)]
    job: Name,
    #[command(flatten)]
    settings: SettingsArgs,
}

#[derive(clap::Args)]
pub struct RetryArgs {
    #[command(flatten)]
    job: Name,
    #[command(flatten)]
    program: NewProgram,
}

#[derive(clap::Args)]
pub struct NewProgram {
    /// Run the rest of the job with this, in place of the program that it was submitted with
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// Start the program by these words instead, in the folder that has its files
    #[arg(last = true, requires = "program")]
    command: Vec<String>,
}

impl NewProgram {
    pub fn read(self) -> Result<Option<Program>> {
        self.read_for("")
    }

    /// For a first task with these `arguments`.
    fn read_for(self, arguments: &str) -> Result<Option<Program>> {
        let mut program = self.program.as_deref().map(Program::at).transpose()?;
        let words = format!("{} {arguments}", self.command.join(" "));
        program.iter_mut().try_for_each(|it| it.mention(words.as_bytes()))?;
        Ok(match self.command.is_empty() {
            true => program,
            false => program.map(|program| program.started_by(Start::Command(self.command))),
        })
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OnFailure {
    /// Fail the job
    Fail,
    /// Go on with the rest, and keep the task for `allback retry`
    Park,
}

#[derive(clap::Args)]
pub struct WaitArgs {
    #[command(flatten)]
    job: Name,
    /// Stop waiting after this long, as in 90s or 2h. The job carries on
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    timeout: Option<Duration>,
    #[command(flatten)]
    backups: BackupFlags,
}

#[derive(clap::Args)]
pub struct LogsArgs {
    #[command(flatten)]
    job: Name,
    /// Keep printing until the job has ended
    #[arg(long, short)]
    follow: bool,
}

pub fn submit(args: SubmitArgs, out: Output) -> Result<Exit> {
    serde_json::from_str::<IgnoredAny>(&args.payload).context("the task is not JSON")?;
    let program = NewProgram { program: args.program, command: args.command };
    let program = program.read_for(&args.payload)?;
    with_client(args.job.client, move |client| {
        // Once the job is on its way, giving up could not tell whether it has started.
        client.home_of(&args.job.name)?;
        let owner = args.owner.filter(|owner| !owner.is_empty());
        let client = args.backups.apply(client.with_job_options(args.settings.options(owner)));
        let client = &match args.on_failure {
            OnFailure::Fail => client,
            OnFailure::Park => client.parking_failures(),
        };
        let job = match program {
            Some(program) => {
                let json = allback_protocol::text::json_on_one_line(args.payload.as_bytes());
                // By this the bank knows a later try, and starts no second job.
                let call = RandomState::new().hash_one(0);
                loop {
                    let task =
                        put(&program, client)?.first_task(&args.task, json.clone(), Vec::new());
                    let task = task.with_pool(args.pool.clone());
                    match client.submit_in_call(&args.job.name, &task, false, call) {
                        // That has voided the program's table, which can be put anew.
                        Err(allback::Error::Fenced) => {}
                        job => break job?,
                    }
                }
            }
            None => {
                let task = DynamicTask::json(&args.task, &args.payload).with_pool(args.pool);
                client.submit(&args.job.name, &task)?
            }
        };
        // Watching needs no identity, so a wait of days has no lease to keep. Backups need one.
        if args.backups.backups().is_none() {
            client.leave();
        }
        if args.wait {
            return follow(client, &job, None, out);
        }
        show(&job.status()?, out)?;
        Ok(Exit::Success)
    })
}

/// Says so if that waits, as it does for as long as too few workers have disks.
pub fn put(program: &Program, client: &Client) -> Result<Shipped> {
    let ((_putting, done), watcher) = (mpsc::channel::<()>(), client.clone());
    thread::spawn(move || {
        if done.recv_timeout(Duration::from_secs(5)) == Err(mpsc::RecvTimeoutError::Timeout) {
            output::note("the program is not saved on the workers' disks yet");
            watcher.status().into_iter().flat_map(|it| it.waits).for_each(output::note);
        }
    });
    Ok(program.put(client)?)
}

pub fn wait(args: WaitArgs, out: Output) -> Result<Exit> {
    let Some(backups) = args.backups.backups() else {
        let client = Client::connect(args.job.client)?;
        return follow(&client, &find(&client, &args.job.name)?, args.timeout, out);
    };
    with_client(args.job.client, move |client| {
        let job = find(client, &args.job.name)?;
        job.protect(backups)?;
        follow(client, &job, args.timeout, out)
    })
}

pub fn logs(LogsArgs { job, follow }: LogsArgs, out: Output) -> Result<Exit> {
    let job = find(&Client::connect(job.client)?, &job.name)?;
    let mut has_shown_error = false;
    for line in job.logs(follow) {
        let line = line?;
        has_shown_error |= line.is_error;
        let mut json = json!(line);
        (json["job"], json["worker"]) = (job.name().into(), line.worker.to_string().into());
        let time = UNIX_EPOCH + Duration::from_millis(line.unix_ms);
        out.print(
            json,
            format_args!("{} {}", humantime::format_rfc3339_millis(time), indented(line)),
        )?;
    }
    // Lines may be lost, and some failures are no task's error. The verdict is saved.
    if let Some(verdict @ Verdict::Failed { .. }) = job.status()?.verdict {
        let verdict = if has_shown_error { verdict.word().into() } else { verdict.to_string() };
        output::note(format_args!("job {}: {}", one_line(job.name()), indented(verdict)));
    }
    Ok(Exit::Success)
}

pub fn cancel(Name { name, client }: Name, out: Output) -> Result<Exit> {
    with_client(client, move |client| {
        let job = find(client, &name)?;
        job.cancel()?;
        show(&job.wait()?, out)?;
        Ok(Exit::Success)
    })
}

pub fn update(UpdateArgs { job, settings }: UpdateArgs, out: Output) -> Result<Exit> {
    with_client(job.client, move |client| {
        let job = find(client, &job.name)?;
        job.update(settings.options(None))?;
        show(&job.status()?, out)?;
        Ok(Exit::Success)
    })
}

pub fn retry(args: RetryArgs, out: Output) -> Result<Exit> {
    let (Name { name, client }, program) = (args.job, args.program.read()?);
    with_client(client, move |client| {
        let job = find(client, &name)?;
        let JobStatus { verdict, parked, .. } = job.status()?;
        if let Some(verdict @ Verdict::Suspended { .. }) = verdict {
            bail!(
                "job {name} has ended as {verdict}: run `allback resume`, which takes --program too"
            );
        }
        if let Some(verdict) = verdict.filter(|verdict| *verdict != Verdict::Done) {
            bail!(
                "job {name} has ended as {}: only a job that runs with `--on-failure park` keeps tasks to retry",
                verdict.word()
            );
        }
        match program {
            Some(program) => retry_with(&job, &program, client)?,
            None => job.retry()?,
        }
        let text = format!(
            "job {}: parked tasks that run again: {}",
            one_line(&name),
            HumanCount(parked.tasks)
        );
        out.print(json!({ "name": name, "retried": parked.tasks }), text)?;
        Ok(Exit::Success)
    })
}

/// Gives a job a new program, and has its parked tasks run again.
pub fn retry_with(job: &Job, program: &Program, client: &Client) -> Result<()> {
    loop {
        match job.retry_with(put(program, client)?.table()) {
            // That has voided the program's table, which can be put anew.
            Err(allback::Error::Fenced) => {}
            result => return Ok(result?),
        }
    }
}

pub fn delete(Name { name, client }: Name, out: Output) -> Result<Exit> {
    with_client(client, move |client| {
        find(client, &name)?.delete()?;
        out.print(json!({ "deleted": name }), format_args!("job {}: deleted", one_line(&name)))?;
        Ok(Exit::Success)
    })
}

pub fn find(client: &Client, name: &str) -> Result<Job> {
    client
        .home_of(name)
        .and_then(|_| client.job(name))
        .with_context(|| format!("cannot find job {name}"))
}

/// Prints a job's status.
pub fn show(job: &JobStatus, out: Output) -> Result<()> {
    out.print(to_json(job), to_text(job))
}

pub fn to_text(job: &JobStatus) -> String {
    let tally = &job.tally;
    let counts = [
        ("tasks", tally.finished),
        ("tasks logged", tally.logged),
        ("tasks moved", tally.moved),
        ("tasks requeued", tally.requeued),
        ("max depth", tally.max_depth.into()),
        ("results", job.results),
    ];
    let if_any = [
        ("tasks unfinished", job.unfinished),
        ("tasks parked", job.parked.tasks),
        ("rewinds", job.rewinds),
        ("runs replaced", tally.replaced.into()),
        ("shared goals", job.shared.goals),
        ("shared hits", job.shared.hits),
        ("shared finished", job.shared.finished),
        ("shared dropped", job.shared.dropped),
    ];
    let counts = counts.into_iter().chain(if_any.into_iter().filter(|&(_, n)| n > 0));
    let counts = counts.map(|(name, n)| [format!("  {name}"), HumanCount(n).to_string()]);
    let counters =
        job.counters.iter().map(|(name, n)| [format!("  counter {name}"), n.to_string()]);
    let bounds =
        job.bounds.iter().map(|(name, best)| [format!("  bound {name}"), best.to_string()]);
    let cost = ["  slot-seconds".into(), format!("{:.3}", job.slot_seconds)];
    let rows = output::table(
        settings::rows(&job.settings).chain(counts).chain([cost]).chain(counters).chain(bounds),
    );
    let parked = job.parked.reasons.iter().map(|reason| format!("\nparked: {}", indented(reason)));
    let parked = String::from_iter(parked);
    format!("job {}: {}\n{rows}{parked}", one_line(&job.name), indented(state(job)))
}

pub fn state(job: &JobStatus) -> String {
    job.verdict.as_ref().map_or("running".into(), Verdict::to_string)
}

/// `verdict` is one word, or null while the job runs.
pub fn to_json(job: &JobStatus) -> Value {
    let mut json = json!(job);
    json["id"] = job.id.to_string().into();
    job.verdict.iter().for_each(|verdict| add_verdict(&mut json, verdict));
    json
}

pub fn add_verdict(json: &mut Value, verdict: &Verdict) {
    json["verdict"] = verdict.word().into();
    if let Some(reason) = verdict.reason() {
        json["reason"] = reason.into();
    }
    if let Verdict::Suspended { place } = verdict {
        json["place"] = place.as_str().into();
    }
}

enum News {
    Result(Value),
    Progress(JobStatus),
    Wait(Wait),
    /// The last result has been told.
    Verdict(JobStatus),
    /// Only parked tasks are left.
    Stalled(JobStatus),
}

/// The job is read on other threads, so that the timeout holds even while the cluster is down.
pub fn follow(client: &Client, job: &Job, timeout: Option<Duration>, out: Output) -> Result<Exit> {
    let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    let mut latest = job.status()?;
    let (sender, news) = mpsc::sync_channel(64);
    let (results, reader) = (sender.clone(), job.clone());
    thread::spawn(move || {
        let verdict = std::iter::once_with(|| reader.wait().map(News::Verdict));
        // The verdict tells of that, with an exit code of its own.
        let found =
            reader.results_json().filter(|it| !matches!(it, Err(allback::Error::Suspended(_))));
        let mut all = found.map(|result| result.map(News::Result)).chain(verdict);
        all.try_for_each(|news| results.send(news).ok())
    });
    let (warnings, client, watched) = (sender.clone(), client.clone(), job.clone());
    thread::spawn(move || {
        // Otherwise a misspelt type would wait in silence.
        let mut looks = (0..).flat_map(|n| {
            thread::sleep(Duration::from_secs(1 << n.min(5)));
            client.waits(watched.id()).unwrap_or_default()
        });
        let first = looks.find(|wait| wait.account == Some(watched.id()));
        first.map(|wait| warnings.send(Ok(News::Wait(wait))).ok())
    });
    let reader = job.clone();
    thread::spawn(move || {
        while sender.send(reader.status().map(News::Progress)).is_ok() {
            if reader.is_stalled().unwrap_or(false) {
                _ = sender.send(reader.status().map(News::Stalled));
            }
            thread::sleep(Duration::from_millis(200));
        }
    });

    let (mut printed, mut has_told_of_parking) = (0, false);
    let mut progress = Progress::after(latest.tally.finished);
    loop {
        let left = match deadline {
            Some(deadline) if latest.verdict.is_none() => {
                deadline.saturating_duration_since(Instant::now())
            }
            _ => Duration::MAX,
        };
        let Some(news) = news.recv_timeout(left).ok().filter(|_| !left.is_zero()) else { break };
        match news? {
            News::Result(result) => {
                printed += 1;
                progress.above(|| out.print(json!({ "result": result }), &result))?
            }
            News::Progress(status) => {
                progress.update(status.tally.finished, format!("depth {}", status.tally.max_depth));
                if let Some(reason) = status.parked.reasons.first().filter(|_| !has_told_of_parking)
                {
                    progress.above(|| output::note(format_args!("parked: {}", indented(reason))));
                    has_told_of_parking = true;
                }
                latest = status;
            }
            // This is told again and again, and the results so far come first.
            News::Stalled(status) if printed < status.results || status.parked.tasks == 0 => {}
            News::Stalled(status) => {
                let advice =
                    "only parked tasks are left: run `allback retry JOB` or `allback cancel JOB`";
                progress.above(|| output::note(advice));
                latest = status;
                break;
            }
            News::Wait(wait) => progress.above(|| output::note(one_line(wait))),
            News::Verdict(status) => {
                latest = status;
                break;
            }
        }
    }
    drop(progress);
    for name in latest.bounds.keys().filter(|_| latest.verdict.is_some()) {
        if let Some(allback::Best { value, result }) = job.best_json(name)? {
            let json = json!({ "bound": name, "value": value, "best": result });
            out.print(json, format!("{} = {value}: {result}", one_line(name)))?;
        }
    }
    show(&latest, out)?;
    Ok(latest.verdict.as_ref().into())
}
