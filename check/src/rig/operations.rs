//! What happens to a fleet over weeks: it is stopped, its machines are replaced, and a zone is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::cluster::{Cluster, ZONES};
use super::disk::Disk;
use super::network;
use super::node::{Excuse, Role};
use crate::record::{self, Departure, Entry, SECOND, Time};

const LEAST_ROOM: u64 = 32 << 20;
const MOST_ROOM: u64 = 2 << 30;

/// Runs `allback stop`, and kills `victims` while it is under way. Replicas that exit stay down.
pub fn stop(cluster: &mut Cluster, victims: &[usize]) -> Result<()> {
    let mut spared = cluster.all(Role::Replica);
    spared.retain(|i| cluster.nodes[*i].pid().is_some() && !victims.contains(i));
    excuse(cluster, &cluster.all(Role::Replica), Excuse::Asked);
    let order = cluster.order("stop --connect-timeout 15s")?;
    if !victims.is_empty() {
        await_barrier(cluster);
        cluster.kill(victims)?;
    }
    let succeeded = cluster.await_exit(order)?.success();
    note_stop(cluster, &spared, succeeded, !victims.is_empty())
}

/// Runs `allback stop` with more and more room on the disk of `host`, until it has just enough. That disk stays so full.
pub fn stop_with_least_room(cluster: &mut Cluster, host: usize) -> Result<()> {
    let replicas = cluster.all(Role::Replica);
    excuse(cluster, &replicas, Excuse::Asked);
    let mut room = LEAST_ROOM;
    loop {
        cluster.nodes[host].disk()?.fill_but(room)?;
        // The replicas have yet to notice.
        cluster.sleep(2 * SECOND)?;
        let order = cluster.order("stop --connect-timeout 3s")?;
        let succeeded = cluster.await_exit(order)?.success();
        println!("{} with {} MiB free, `stop` succeeded: {succeeded}", record::now(), room >> 20);
        let log = std::fs::read_to_string("logs/operator.log")?;
        let is_cramped = log.lines().last().is_some_and(|it| it.contains("MiB more on the disk"));
        if succeeded || !is_cramped || room > MOST_ROOM {
            note_stop(cluster, &replicas, succeeded, false)?;
            ensure!(room > LEAST_ROOM, "`stop` was never short of room");
            return Ok(());
        }
        let exited = replicas.iter().map(|&i| &cluster.nodes[i]).filter(|it| it.pid().is_none());
        record::write(Entry::Cramped { exited: exited.map(|it| it.name.clone()).collect() });
        room += room / 4;
    }
}

fn note_stop(
    cluster: &mut Cluster,
    spared: &[usize],
    succeeded: bool,
    disturbed: bool,
) -> Result<()> {
    let returned = record::now();
    // After a stop that failed, the replicas go on by themselves in that time.
    cluster.wait(5 * SECOND, |c| spared.iter().all(|&i| c.nodes[i].pid().is_none()))?;
    // The clients go on submitting meanwhile, and nothing may confirm that.
    cluster.sleep(SECOND)?;
    let exits = exits(cluster, spared);
    record::write(Entry::Stopped { returned, succeeded, disturbed, exits });
    excuse(cluster, &cluster.all(Role::Replica), Excuse::None);
    Ok(())
}

fn exits(cluster: &Cluster, them: &[usize]) -> Vec<(String, Option<i32>)> {
    them.iter().map(|&i| (cluster.nodes[i].name.clone(), cluster.nodes[i].exit_code)).collect()
}

/// Ends the cut around the replicas of a bank that was written off, and notes how they exit.
pub fn let_return(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    excuse(cluster, them, Excuse::Asked);
    network::heal()?;
    cluster.wait(30 * SECOND, |c| them.iter().all(|&i| c.nodes[i].pid().is_none()))?;
    record::write(Entry::Returned { exits: exits(cluster, them) });
    Ok(())
}

/// Returns as the first replica writes its state, or half of the time at some moment before.
fn await_barrier(cluster: &mut Cluster) {
    let limit = if cluster.rng.bool() { 10 * SECOND } else { cluster.rng.u64(..SECOND / 10) };
    let deadline = record::now() + limit;
    let disks = || cluster.nodes.iter().filter_map(|node| node.disk.as_ref());
    while record::now() < deadline && !disks().any(Disk::has_portable_state) {
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// Gives workers SIGTERM at once, and SIGKILL when their notice is up. They stay down.
pub fn give_notice(cluster: &mut Cluster, them: &[usize], notice: Time) -> Result<()> {
    let mut staying = cluster.all(Role::Worker);
    staying.retain(|i| !them.contains(i));
    let mut leaving = BTreeMap::new();
    for &i in them {
        leaving.insert(i, cluster.nodes[i].disk()?.copies());
    }
    excuse(cluster, them, Excuse::Asked);
    let signalled = record::now();
    them.iter().try_for_each(|&i| cluster.nodes[i].signal(Signal::TERM))?;
    while !leaving.is_empty() {
        let left = (signalled + notice).saturating_sub(record::now());
        if !cluster.wait(left, |c| leaving.keys().any(|&i| c.nodes[i].pid().is_none()))? {
            cluster.kill(them)?;
        }
        let copies = holders(cluster, &staying)?;
        for (i, mut had) in leaving.extract_if(.., |&i, _| cluster.nodes[i].pid().is_none()) {
            let node = &cluster.nodes[i];
            had.extend(node.disk()?.copies());
            let count = |table: String| (copies.get(&table).map_or(0, BTreeSet::len), table);
            record::write(Entry::Departed(Departure {
                node: node.name.clone(),
                signalled,
                code: node.exit_code,
                staying: staying.len(),
                elsewhere: had.into_iter().map(count).map(|(n, table)| (table, n)).collect(),
            }));
        }
    }
    excuse(cluster, them, Excuse::None);
    Ok(())
}

/// Gives replicas SIGTERM at once, and only then starts a spare for each, on a new machine.
pub fn begin_hand_over(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    excuse(cluster, them, Excuse::Asked);
    them.iter().try_for_each(|&i| cluster.nodes[i].signal(Signal::TERM))?;
    for &i in them {
        let spares = cluster.of_bank(cluster.nodes[i].bank, Role::Unborn);
        let spare = &mut cluster.nodes[*spares.first().context("no machine is left")?];
        spare.role = Role::Replica;
        spare.start()?;
    }
    cluster.publish()
}

/// They must leave without their seats. Then they are gone for good, and their addresses are silent.
pub fn end_hand_over(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    cluster.wait(35 * SECOND, |c| them.iter().all(|&i| c.nodes[i].pid().is_none()))?;
    cluster.kill(them)?;
    for &i in them {
        let node = &mut cluster.nodes[i];
        let log = std::fs::read_to_string(format!("logs/{}.log", node.name))?;
        if node.exit_code != Some(0) || log.contains("keep its folder") {
            let what = format!("{} did not hand its seat over: {:?}", node.name, node.exit_code);
            record::write(Entry::Surprise { what });
        }
        node.role = Role::Removed;
        network::unplug(i)?;
    }
    cluster.publish()
}

/// Notes in which zones the running workers have each table, now that repair has had its time.
pub fn note_spread(cluster: &Cluster, lost_zones: usize) -> Result<()> {
    let mut workers = cluster.all(Role::Worker);
    workers.retain(|&i| !cluster.nodes[i].is_stopped());
    let since = record::now();
    let zones = |disks: BTreeSet<usize>| disks.into_iter().map(|i| i % ZONES).collect();
    let copies = holders(cluster, &workers)?.into_iter().map(|(table, at)| (table, zones(at)));
    record::write(Entry::Spread { since, zones: ZONES - lost_zones, copies: copies.collect() });
    Ok(())
}

/// Which of these workers have a copy of each table.
fn holders(cluster: &Cluster, workers: &[usize]) -> Result<BTreeMap<String, BTreeSet<usize>>> {
    let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
    for &i in workers {
        for table in cluster.nodes[i].disk()?.copies() {
            holders.entry(table).or_default().insert(i);
        }
    }
    Ok(holders)
}

fn excuse(cluster: &mut Cluster, them: &[usize], excuse: Excuse) {
    them.iter().for_each(|&i| cluster.nodes[i].may_exit = excuse);
}
