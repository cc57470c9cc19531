//! The status page in a real browser, the metrics, the logs, and what a terminal shows.

use std::fs;
use std::process::Command;

use allback::status::{BankStatus, ClusterStatus, WorkerStatus};
use allback::{BankId, WorkerId};
use allback_monitor::{Monitor, Options, Sample};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::harness::*;
use crate::tasks::{Do, Gate};

#[test]
fn the_page_follows_a_job_through_a_crash_to_its_verdict() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 2 --workers 4"), Gate::new(&turn, "gate"));
    let browser = Browser::open(&turn, &up.status_page());
    browser.expect("#health", "Every bank is healthy");
    browser.expect("#jobs", "No jobs");
    assert_eq!(
        browser.eval("[all('#banks .dot').length, all('#banks .leader').length]"),
        json!([6, 2])
    );

    let (client, name) = (up.client(), "<img src=x>");
    let _table = client.put(vec![0; 1_000_000]).unwrap();
    let job = client.submit(name, &Do::Wait(gate.clone())).unwrap();
    let pid = gate.first_arrival();
    browser.expect("#jobs .chosen", name);
    eventually("its task is counted, and its run charged", || {
        let cell = |head| {
            let column = format!("all('#jobs th').findIndex((th) => th.textContent === '{head}')");
            browser.eval(&format!("Number(all('#jobs .chosen td')[{column}].textContent)"))
        };
        cell("Unfinished") == 1 && cell("Slot-seconds").as_u64() >= Some(1)
    });
    browser.expect("#job .holding.task", &format!("process {pid}"));
    browser.expect("#tables-note", "1 live (1 MB), 0 freed, 3.01 MB on disks");
    eventually("both charts are drawn", || browser.eval("all('#job .line').length") == 2);

    signal(pid, libc::SIGKILL);
    browser.expect("#fences tbody td:last-child", "1");
    gate.open();
    done(&job);
    browser.expect("#job", "The verdict is done");

    failure(&client.submit("wrong", &Do::Fail).unwrap());
    browser.expect("#job", "the lemma is false");
    browser.click("#jobs tbody tr:nth-child(2)");
    browser.expect("#job", "The verdict is done");

    let sources =
        "performance.getEntriesByType('resource').map((r) => new URL(r.name).origin + '/')";
    assert_eq!(browser.eval(&format!("[...new Set({sources})]")), json!([up.status_page()]));

    // Two of the first bank's three.
    up.pids("bank")[..2].iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    browser.expect("#health", "No answer from bank 0, whose jobs are not shown");
    up.pids("bank")[3..5].iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    browser.expect("#health", "No news from any bank");
    drop(up);
    browser.expect("#health", "The monitor does not answer");
}

#[test]
fn four_thousand_workers_fit_on_a_screen_and_the_sick_bank_stands_out() {
    let turn = Turn::take();
    let real = Up::new(&turn, "--banks 1 --workers 1").client().status().unwrap().banks.remove(0);
    let worker = |bank, serial| WorkerStatus {
        stuck: 0,
        barred: Vec::new(),
        id: WorkerId { bank, serial },
        host: format!("host-{bank}-{}", serial / 10),
        ..real.workers[0].clone()
    };
    let bank = |id| {
        let workers = (0..100).map(|serial| worker(id, serial)).collect();
        BankStatus { id, workers, ..real.clone() }
    };
    let mut cluster = ClusterStatus {
        banks: (0..40).map(BankId).map(bank).collect(),
        unreachable: Vec::new(),
        waits: Vec::new(),
    };
    let monitor = Monitor::start(&Options::default()).unwrap();
    let record = |cluster| {
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        monitor.record(Sample { unix_ms, cluster, jobs: Vec::new(), credit: Vec::new() });
    };
    let browser = Browser::open(&turn, &monitor.url());
    browser.expect("#health", "Waiting for the cluster");
    record(cluster.clone());
    cluster.unreachable.push(cluster.banks.remove(23).id);
    cluster.banks[7].replicas[1].healthy = false;
    record(cluster);

    browser.expect("#health", "No answer from bank 23");
    browser.expect("#health", "catching up in bank 7");
    browser.expect("#tiles", "on 400 hosts");
    assert_eq!(browser.text("#banks .silent b"), "23");
    assert_eq!(browser.eval("all('#banks .cells i').length"), 4000);
    let size = browser.eval("[all('#banks')[0].offsetHeight, all('html')[0].scrollWidth]");
    assert!(size[0].as_u64() < Some(900) && size[1].as_u64() <= Some(1400), "{size}");
    browser.click("#banks tr:nth-child(32) .cells i:nth-child(59)");
    browser.expect("#tip", "w31.58");
}

#[test]
fn metrics_count_what_happened_and_the_reference_lists_them_all() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 2 --workers 4"), Gate::new(&turn, "gate"));
    let client = up.client();
    done(&client.submit("tree", &Do::tree(1, 0)).unwrap());
    client.submit("a \"b\"\n", &Do::Wait(gate.clone())).unwrap();
    signal(gate.first_arrival(), libc::SIGKILL);

    let mut text = String::new();
    eventually("the task is seen to be requeued", || {
        text = curl(&format!("{}metrics", up.status_page()));
        text.contains(r#"allback_job_tasks_requeued_total{name="a \"b\"\n"} 1"#)
    });
    let series = || text.lines().filter(|line| line.starts_with("allback_"));
    let sum = |start: &str| -> f64 {
        let values = series().filter(|line| line.starts_with(start));
        values.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
    };
    assert_eq!((sum("allback_bank_up"), sum("allback_fences_total")), (2.0, 1.0), "{text}");
    assert_eq!(sum(r#"allback_jobs{state="done"}"#), 1.0);
    let reference = crate::docs::read("docs/reference.md");
    for name in series().filter_map(|line| line.split(['{', ' ']).next()) {
        assert!(reference.contains(&format!("`{name}`")), "docs/reference.md lacks {name}");
    }
}

#[test]
fn strangers_cannot_read_and_nobody_can_write() {
    let turn = Turn::take();
    run(&mut allback("monitor --join 127.0.0.1:1 --http 0.0.0.0:0")).assert_error("password");
    let code = |request: String| curl(&format!("-o /dev/null -w %{{http_code}} {request}"));
    let open = Monitor::start(&Options::default()).unwrap().url();
    assert_eq!(code(format!("{open}view.json")), "200");
    assert_eq!(code(format!("-H Host:evil.example {open}view.json")), "403");
    assert_eq!(code(format!("-X POST {open}view.json")), "405");

    let options = Options { http: None, http_password_file: Some(turn.path("password")) };
    fs::write(turn.path("password"), "\n").unwrap();
    assert!(Monitor::start(&options).is_err());
    fs::write(turn.path("password"), "open:sesame\n").unwrap();
    let locked = Monitor::start(&options).unwrap().url();
    for path in ["", "view.json", "metrics"] {
        assert_eq!(code(format!("{locked}{path}")), "401");
        assert_eq!(code(format!("-u me:open {locked}{path}")), "401");
        assert_eq!(code(format!("-u me:open:sesame {locked}{path}")), "200");
    }
    let browser = Browser::open(&turn, &locked.replace("//", "//me:open%3Asesame@"));
    browser.expect("#health", "Waiting for the cluster");
}

#[test]
fn every_line_of_a_json_log_is_json_down_to_the_last_error() {
    let turn = Turn::take();
    let example = std::path::Path::new(ALLBACK).with_file_name("examples").join("subsets");
    let flags = "--banks 1 --workers 1 --log info --log-format json";
    let up = Up::with_program(&turn, flags, &[example.to_str().unwrap()]);
    let parse = |log: &str| -> Vec<Value> {
        log.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    let log = |name| parse(&fs::read_to_string(up.dir.join(format!("logs/{name}.log"))).unwrap());
    assert!(log("bank-0-1").iter().any(|line| line["bank"] == 0));
    eventually("the worker logs its identity", || {
        log("worker-0").iter().any(|l| l["worker"] == "w0.0")
    });

    let mut second = allback("bank --dir");
    second.arg(up.dir.join("bank-0-0")).env("ALLBACK_LOG_FORMAT", "json");
    assert_eq!(parse(&run(&mut second).stderr).pop().unwrap()["level"], "ERROR");
}

#[test]
fn progress_is_live_on_a_terminal_and_plain_in_a_pipe() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 1 --workers 1"), Gate::new(&turn, "gate"));
    up.client().submit("slow", &Do::Wait(gate)).unwrap();
    let piped = up.run("wait slow --timeout 7");
    assert!(
        piped.stderr.contains(" s: 0 tasks") && !piped.stderr.contains(['\x1b', '\r']),
        "{piped:?}"
    );

    let wait = format!("{ALLBACK} wait slow --timeout 3 --join {}", up.join);
    let live = run(Command::new("script").args(["-qec", &wait, "/dev/null"]).env("TERM", "xterm"));
    assert!(live.code == Some(5) && live.stdout.matches("\x1b[2K").count() > 1, "{live:?}");
}

pub fn curl(args: &str) -> String {
    run(Command::new("curl").args(["--silent", "--noproxy", "*"]).args(args.split(' '))).stdout
}
