//! The worker and the client with which `make.sh` and `make-cellar.sh` fill a cluster. It is built against the release that is to write it.

#[allow(dead_code, reason = "a later release checks the outcomes")]
#[path = "../end_to_end/annex.rs"]
mod annex;
#[allow(dead_code, reason = "a later release checks the outcomes")]
#[path = "../end_to_end/attic.rs"]
mod attic;
#[allow(dead_code, reason = "a later release checks the outcomes")]
#[path = "../end_to_end/cellar.rs"]
mod cellar;
#[allow(dead_code, reason = "a later release checks the outcomes")]
#[path = "../end_to_end/estate.rs"]
mod estate;
#[allow(dead_code, reason = "a later release checks the outcomes")]
#[path = "../end_to_end/wing.rs"]
mod wing;

use std::process::{Command, ExitCode};

use allback::{Client, ClientOptions, Worker};

fn main() -> ExitCode {
    let Some(join) = std::env::args().nth(1) else {
        let worker = Worker::new().task::<estate::Estate>().task::<annex::Annex>();
        return worker.task::<wing::Wing>().task::<attic::Attic>().task::<cellar::Cellar>().main();
    };
    let client = Client::connect(ClientOptions::new(join.split(','))).unwrap();
    let place = std::env::current_dir().unwrap().join("place");
    if let Some(worker) = std::env::args().nth(2) {
        let stop = || Command::new("kill").args(["-STOP", &worker]).status().unwrap();
        cellar::fill(&client, &place, || assert!(stop().success()));
    } else {
        wing::fill(&client, &place);
        attic::fill(&client);
        annex::fill(&client);
        estate::fill(&client);
    }
    client.leave();
    ExitCode::SUCCESS
}
