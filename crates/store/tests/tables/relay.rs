//! A slow network card.

use std::sync::Arc;
use std::time::Duration;

use allback_protocol::tables::Disk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, Node};

/// Puts a relay in front of a worker, which caps the bytes a second that it takes and that it serves.
pub async fn cap(cluster: &Cluster, node: &Node, takes: f64, serves: f64) {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let disk = node.store.disk().unwrap();
    let address = relay.local_addr().unwrap().to_string();
    cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
    let [inward, outward] = [(); 2].map(|()| Arc::new(Mutex::new(Instant::now())));
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let server = TcpStream::connect(&disk.address).await.unwrap();
            client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
            let (client, server) = (client.into_split(), server.into_split());
            tokio::spawn(pass(client.0, server.1, takes, inward.clone()));
            tokio::spawn(pass(server.0, client.1, serves, outward.clone()));
        }
    });
}

/// Puts a relay in front of a worker, which changes one in every 10,000 bytes that it serves.
pub async fn garble(cluster: &Cluster, node: &Node) {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (disk, address) = (node.store.disk().unwrap(), relay.local_addr().unwrap().to_string());
    cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let server = TcpStream::connect(&disk.address).await.unwrap();
            let (client, server) = (client.into_split(), server.into_split());
            let ((mut asks, mut to), (mut from, mut asked)) = (client, server);
            tokio::spawn(async move { tokio::io::copy(&mut asks, &mut asked).await });
            tokio::spawn(async move {
                while tokio::io::copy(&mut (&mut from).take(9_999), &mut to).await? > 0 {
                    to.write_u8(!from.read_u8().await?).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
}

async fn pass(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    bytes_per_s: f64,
    card_free_at: Arc<Mutex<Instant>>,
) -> std::io::Result<()> {
    let mut packet = vec![0; 64 << 10];
    while let len @ 1.. = from.read(&mut packet).await? {
        let mut free_at = card_free_at.lock().await;
        *free_at = (*free_at).max(Instant::now() - Duration::from_millis(10))
            + Duration::from_secs_f64(len as f64 / bytes_per_s);
        sleep_until(*free_at).await;
        drop(free_at);
        to.write_all(&packet[..len]).await?;
    }
    Ok(())
}

/// Puts a relay in front of a worker, which lets each connection stall for so long once it has taken 100 KB.
pub async fn stall(cluster: &Cluster, node: &Node, time: Duration) {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (disk, address) = (node.store.disk().unwrap(), relay.local_addr().unwrap().to_string());
    cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = relay.accept().await {
            let mut server = TcpStream::connect(&disk.address).await.unwrap();
            tokio::spawn(async move {
                let ((asks, mut to), (mut from, mut asked)) = (client.split(), server.split());
                let mut start = asks.take(100_000);
                tokio::select! {
                    _ = tokio::io::copy(&mut start, &mut asked) => {}
                    _ = tokio::io::copy(&mut from, &mut to) => {}
                }
                tokio::time::sleep(time).await;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
}
