//! Transfers that share a narrow link.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_protocol::tables::Disk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::MB;
use crate::cluster::{Cluster, Node, within};

const BYTES_PER_S: usize = 8 * MB;
const LARGE: usize = 60 * MB;
/// An unfair link belongs to a stream until that has been idle for so long.
const HOLD: Duration = Duration::from_millis(50);

/// The way to some workers. It may be as unfair as TCP can be: beside a stream that keeps it busy, others only trickle.
struct Link {
    is_fair: bool,
    /// When it is free again, and the stream that has it.
    state: Mutex<(Instant, u64)>,
    carried: AtomicUsize,
}

impl Link {
    fn new(is_fair: bool) -> Arc<Link> {
        Arc::new(Link { is_fair, state: Mutex::new((Instant::now(), 0)), carried: 0.into() })
    }

    /// Starts a worker at the far end.
    async fn worker(self: &Arc<Self>, cluster: &Cluster, name: usize) -> Node {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(128 << 10).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (relay, link) = (socket.listen(64).unwrap(), self.clone());
        let node = cluster.start(cluster.options(name)).await;
        let (disk, address) = (node.store.disk().unwrap(), relay.local_addr().unwrap().to_string());
        cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
        tokio::spawn(async move {
            while let Ok((client, _)) = relay.accept().await {
                let server = TcpStream::connect(&disk.address).await.unwrap();
                let ((from, mut back), (mut replies, to)) =
                    (client.into_split(), server.into_split());
                tokio::spawn(link.clone().pass(from, to));
                tokio::spawn(async move { tokio::io::copy(&mut replies, &mut back).await });
            }
        });
        node
    }

    async fn pass(
        self: Arc<Self>,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> std::io::Result<()> {
        let (me, mut packet, mut most) = (fastrand::u64(1..), vec![0; 64 << 10], 1 << 10);
        while let len @ 1.. = from.read(&mut packet[..most]).await? {
            let mut state = self.state.lock().await;
            if self.is_fair || state.1 == me || state.0.elapsed() > HOLD {
                let time = Duration::from_secs_f64(len as f64 / BYTES_PER_S as f64);
                (*state, most) =
                    ((state.0.max(Instant::now() - HOLD / 5) + time, me), packet.len());
                sleep_until(state.0).await;
            } else {
                drop(state);
                most = 1 << 10;
                sleep(HOLD).await;
            }
            self.carried.fetch_add(len, Relaxed);
            to.write_all(&packet[..len]).await?;
        }
        Ok(())
    }

    async fn is_busy(&self) {
        within(60, "the link is busy", || self.carried() > 2 * MB).await;
    }

    fn carried(&self) -> usize {
        self.carried.load(Relaxed)
    }
}

#[tokio::test]
async fn a_put_does_not_wait_for_the_end_of_a_repair() {
    let (cluster, link) = (Cluster::new(), Link::new(false));
    let mut nodes = cluster.workers(3).await;
    cluster.put(&nodes[0], LARGE).await;
    nodes.drain(1..).for_each(|node| drop(cluster.kill_and_fence(node)));
    let _far = [link.worker(&cluster, 3).await, link.worker(&cluster, 4).await];
    link.is_busy().await;
    cluster.put(&nodes[0], MB).await;
    assert!(link.carried() < LARGE, "{} bytes went first", link.carried());
}

#[tokio::test]
async fn a_small_put_does_not_wait_for_the_end_of_a_large_one() {
    let (cluster, link) = (Cluster::new(), Link::new(false));
    let nodes = cluster.workers(2).await;
    let _far = link.worker(&cluster, 2).await;
    let small = async {
        link.is_busy().await;
        cluster.put(&nodes[0], MB).await
    };
    tokio::select! {
        _ = cluster.put(&nodes[0], LARGE) => panic!("the large put went first"),
        _ = small => assert!(link.carried() < LARGE, "{} bytes went first", link.carried()),
    }
}

#[tokio::test]
async fn a_save_that_runs_are_held_for_goes_before_others_as_small_and_the_link_is_called_slow() {
    const LEN: usize = 3 * MB;
    let (cluster, link) = (Cluster::new(), Link::new(true));
    let nodes = cluster.workers(2).await;
    let (_far, store) = (link.worker(&cluster, 2).await, &nodes[0].store);
    assert!(!store.is_link_slow());
    let others = futures_util::future::join_all((0..24).map(|_| cluster.put(&nodes[0], LEN)));
    let held = async {
        link.is_busy().await;
        store.save_first(cluster.open(), vec![7; LEN].into()).await.unwrap();
        link.carried()
    };
    let (_, carried) = tokio::join!(others, held);
    // As one among equals it would be the last.
    assert!(carried < 18 * LEN, "{carried} bytes went first");
    assert!(store.is_link_slow(), "the next burst may be about to begin");
}

#[tokio::test]
async fn spares_that_are_no_quicker_do_not_keep_their_shares_of_the_link() {
    let (cluster, link) = (Cluster::new(), Link::new(true));
    let nodes = cluster.workers(2).await;
    let _first = link.worker(&cluster, 2).await;
    let spares = async {
        link.is_busy().await;
        futures_util::future::join_all((3..8).map(|name| link.worker(&cluster, name))).await
    };
    let _kept = tokio::join!(cluster.put(&nodes[0], LARGE), spares);
    assert!(link.carried() < 2 * LARGE, "it took {} bytes", link.carried());
}
