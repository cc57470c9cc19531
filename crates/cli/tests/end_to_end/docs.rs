//! Runs the samples in the docs. A page's `sh` blocks are one script, and each line of its `text`
//! blocks must be among what that prints. Those of concepts.md are doctests of the credit crate.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::harness::*;

#[test]
fn the_readmes_program_is_the_example_and_its_commands_work() {
    let (turn, page) = (Turn::take(), read("README.md"));
    let program = read("examples/primes.rs");
    assert_eq!(blocks(&page, "rust").next(), Some(program.split_once("\n\n").unwrap().1));
    follow(&turn, &page, "");
}

#[test]
fn the_tutorial_works() {
    let (turn, page) = (Turn::take(), read("docs/tutorial.md"));
    let program = read("examples/subsets.rs");
    assert_eq!(
        blocks(&page, "rust").collect::<Vec<_>>().join("\n"),
        program.split_once("\n\n").unwrap().1
    );
    follow(&turn, &page, "");
}

#[test]
fn the_monitoring_guide_works() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    follow(&turn, &read("docs/monitoring.md"), &format!("export ALLBACK_JOIN={}", up.join));
}

#[test]
fn the_fleet_guide_works_and_systemd_accepts_its_units() {
    let turn = Turn::take();
    let subnet = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
    let stand_ins = include_str!("fleet_stand_ins.sh");
    follow(&turn, &read("docs/fleet.md"), &format!("SUBNET={subnet}\n{stand_ins}"));

    for name in
        ["bank", "worker@", "tables", "monitor"].map(|name| format!("allback-{name}.service"))
    {
        let programs = turn.path(&format!("hosts/{subnet}.9/usr/local"));
        let unit =
            read(&format!("deploy/{name}")).replace("/usr/local", programs.to_str().unwrap());
        fs::write(turn.path(&name), unit).unwrap();
        let verified = run(Command::new("systemd-analyze").arg("verify").arg(turn.path(&name)));
        assert!(verified.code == Some(0) && !verified.stderr.contains(&name), "{verified:#?}");
    }
}

pub fn read(path: &str) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

/// Runs a page's commands after `prelude`, in a folder that looks like a checkout after a build.
fn follow(turn: &Turn, page: &str, prelude: &str) {
    let built = Path::new(ALLBACK).parent().unwrap();
    assert!(built.join("examples/subsets").exists(), "first run `cargo build --examples`");
    fs::create_dir(turn.path("target")).unwrap();
    symlink(built, turn.path("target/release")).unwrap();
    symlink(repository().join("deploy"), turn.path("deploy")).unwrap();
    let commands: String = blocks(page, "sh").collect();
    let script = format!("cargo() {{ :; }}; PATH={}:$PATH\n{prelude}\n{commands}", built.display());

    let output = File::create(turn.path("output")).unwrap();
    let mut shell = Command::new("timeout");
    shell.args(["300", "bash", "-euo", "pipefail", "-c", &script]).current_dir(turn.path(""));
    shell.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
    let mut shell = shell.process_group(0).spawn().unwrap();
    let status = shell.wait().unwrap();
    // SAFETY: killpg touches no memory. It ends what the page left running in the background.
    unsafe { libc::killpg(shell.id() as i32, libc::SIGKILL) };

    let output = fs::read_to_string(turn.path("output")).unwrap();
    assert!(status.success(), "{status}:\n{output}");
    for shown in blocks(page, "text").flat_map(str::lines) {
        assert!(output.lines().any(|line| fits(line, shown)), "no `{shown}` in:\n{output}");
    }
}

fn blocks<'a>(page: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    let blocks = page.split("```").skip(1).step_by(2);
    blocks.filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// In `shown`, an ellipsis stands for anything.
fn fits(line: &str, shown: &str) -> bool {
    let Some((start, shown)) = shown.split_once('…') else { return line == shown };
    line.strip_prefix(start).is_some_and(|line| {
        (0..=line.len()).filter_map(|at| line.get(at..)).any(|l| fits(l, shown))
    })
}

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
