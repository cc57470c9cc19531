//! Gives orders to the replicas of 6b514bc1, whose own `stop` needs every bank.
//!
//! Once one bank of a cluster runs under this release, nothing else can stop those that were left behind.

use allback_consensus::Position;
use allback_net::{NetError, Security};
use allback_protocol::link::Address;
use allback_protocol::message::BankInfo;
use allback_protocol::{BankId, ClusterId, codec};
use serde::Deserialize;

use super::{Order, Report, Space, Stage};

/// That of its protocol. Its orders are the same as ours.
pub const VERSION: u32 = 16;

pub async fn give(order: Order, address: &str, security: &Security) -> Result<Report, NetError> {
    let report: OldReport = order.exchange(address, &security.speaking(VERSION)).await?;
    Ok(report.into())
}

#[derive(Deserialize)]
struct OldReport(Option<ClusterId>, BankId, Address, Vec<BankInfo>, Vec<Address>, OldStage);

#[derive(Deserialize)]
enum OldStage {
    Running {
        leads: bool,
        lacks_bytes: u64,
    },
    Saving,
    /// The voters, outgoing voters and learners each have an id, an address and a domain, but no host.
    Saved {
        position: Position,
        lineage: u64,
        roll_call: u64,
        seats: [Vec<(u64, Address, String)>; 3],
    },
}

impl From<OldReport> for Report {
    fn from(OldReport(cluster, bank, address, directory, seats, stage): OldReport) -> Report {
        let stage = match stage {
            OldStage::Running { leads, lacks_bytes } => {
                let file_system = (address.clone(), 0);
                Stage::Running {
                    leads,
                    space: Space { file_system, needed_bytes: lacks_bytes, free_bytes: 0 },
                }
            }
            OldStage::Saving => Stage::Saving,
            OldStage::Saved { position, lineage, roll_call, seats } => {
                let seats = seats.map(|all| Vec::from_iter(all.into_iter().map(|seat| (seat, ""))));
                // Its emblems, and the seats that were handed over.
                let later_lists: [Vec<u64>; 2] = Default::default();
                let barrier = codec::encode(&(position, lineage, roll_call, seats, later_lists));
                Stage::Saved(codec::decode(&barrier).expect("a barrier is encoded so"))
            }
        };
        Report { cluster, bank, address, directory, seats, stage }
    }
}

#[test]
fn what_a_replica_of_that_release_has_said_is_understood() {
    let hear = |hex: &str| {
        let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16));
        Report::from(codec::decode::<OldReport>(&Vec::from_iter(bytes.flatten())).unwrap())
    };
    let running = hear(
        "01e7e2a6b0b7bfe1c624000e3132372e302e302e313a373430300100e7e2a6b0b7bfe1c62400010e3132372e\
         302e302e313a37343030010e3132372e302e302e313a37343030000100",
    );
    assert!(
        matches!(running.stage, Stage::Running { leads: true, space } if space.needed_bytes == 0)
    );
    assert_eq!(running.directory[0].replicas, ["127.0.0.1:7400"]);
    let saved = hear(
        "01e7e2a6b0b7bfe1c624000e3132372e302e302e313a373430300100e7e2a6b0b7bfe1c62400010e3132372e\
         302e302e313a37343030010e3132372e302e302e313a37343030020206839ddd83f9b9fadcb501020192b8c2\
         80869087a2520e3132372e302e302e313a373430300462302d300000",
    );
    let Stage::Saved(barrier) = saved.stage else { panic!("{saved:?}") };
    assert_eq!(Vec::from_iter(barrier.seats()), ["127.0.0.1:7400"]);
    let steps = [Order::Report, Order::Save, Order::ExitIfSaved, Order::Exit];
    assert_eq!(codec::encode(&steps)[..], [0, 1, 2, 3]);
}
