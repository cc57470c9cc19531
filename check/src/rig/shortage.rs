//! A time in which three disks take copies, but never more than two of them exist at once.

use anyhow::{Result, bail};

use super::cluster::Cluster;
use crate::record::{self, Entry, SECOND};

/// Puts wait for the first of three `workers`. Before that is back, the second loses its disk with their copies.
pub fn swap_disks(cluster: &mut Cluster, workers: &[usize]) -> Result<()> {
    let &[late, lost, _] = workers else { bail!("it takes a cluster of three workers") };
    cluster.kill(&[late])?;
    let (from, earlier) = (record::now(), cluster.nodes[late].disk()?.copies());
    cluster.sleep(4 * SECOND)?;
    cluster.kill(&[lost])?;
    cluster.nodes[lost].disk()?.empty()?;
    cluster.sleep(4 * SECOND)?;
    cluster.restart(&[late])?;
    cluster.sleep(6 * SECOND)?;
    let earlier = earlier.into_iter().collect();
    record::write(Entry::TooFewDisks { from, to: record::now(), earlier });
    cluster.restart(&[lost])
}
