//! Bad weather for the workers' datagrams, while every connection works.
//!
//! Not every kernel can delay packets. So the bridge drops all datagrams, and a thread that has
//! overheard them delivers them by hand: late, twice, damaged or never. Cuts do not stop it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::network;

/// What happens to each datagram. Besides, some are repeated up to 3 s later, whole or damaged.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub lost_percent: u8,
    /// Each is delayed by up to this much, so they also overtake each other.
    pub late_ms: u64,
}

/// Where an IPv4 packet's fields are in its Ethernet frame.
const FRAGMENT: usize = 20;
const PROTOCOL: u32 = 23;
const DESTINATION_HOST: usize = 33;
const CHECKSUM: usize = 40;
const PAYLOAD: usize = 42;

impl Weather {
    /// Lasts while `meanwhile` runs, and until the last datagram has been delivered.
    pub fn during(self, rng: Rng, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let (tap, over) = (Tap::open()?, AtomicBool::new(false));
        std::thread::scope(|scope| {
            let courier = scope.spawn(|| self.deliver(&tap, rng, &over));
            let outcome = network::drop_datagrams(true).and_then(|()| meanwhile());
            let outcome = outcome.and(network::drop_datagrams(false));
            over.store(true, Ordering::Relaxed);
            ensure!(courier.join().expect("the courier panicked") > 0, "no datagram was seen");
            outcome
        })
    }

    /// Says how many it has overheard.
    fn deliver(self, tap: &Tap, mut rng: Rng, over: &AtomicBool) -> u64 {
        let (mut waiting, mut heard) = (BinaryHeap::new(), 0);
        while !(over.load(Ordering::Relaxed) && waiting.is_empty()) {
            if let Some(mut frame) = tap.overhear().filter(|_| !over.load(Ordering::Relaxed)) {
                heard += 1;
                let mut after = |most_ms: u64, frame: Vec<u8>, rng: &mut Rng| {
                    let delay = Duration::from_micros(rng.u64(..=most_ms * 1000));
                    waiting.push(Reverse((Instant::now() + delay, frame)));
                };
                if rng.u8(..100) >= self.lost_percent {
                    after(self.late_ms, frame.clone(), &mut rng);
                }
                if self.lost_percent < 100 && rng.u8(..10) == 0 {
                    if rng.u8(..4) == 0 && frame.len() > PAYLOAD {
                        let at = rng.usize(PAYLOAD..frame.len());
                        frame[at] ^= 1 << rng.u8(..8);
                    }
                    after(if rng.bool() { self.late_ms } else { 3_000 }, frame, &mut rng);
                }
            }
            while waiting.peek().is_some_and(|Reverse((due, _))| *due <= Instant::now()) {
                waiting.pop().into_iter().for_each(|Reverse((_, frame))| tap.send(&frame));
            }
        }
        heard
    }
}

/// A packet socket on every port of the bridge.
struct Tap(OwnedFd);

impl Tap {
    fn open() -> Result<Tap> {
        let every_protocol = i32::from((libc::ETH_P_ALL as u16).to_be());
        let kind = libc::SOCK_RAW | libc::SOCK_CLOEXEC;
        // SAFETY: this call takes no pointers.
        let fd = unsafe { libc::socket(libc::AF_PACKET, kind, every_protocol) };
        ensure!(fd >= 0, "no packet socket: {}", io::Error::last_os_error());
        // SAFETY: the descriptor is new, and nothing else owns it.
        let tap = Tap(unsafe { OwnedFd::from_raw_fd(fd) });
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut only_udp = [
            step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, PROTOCOL),
            step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, libc::IPPROTO_UDP as u32),
            step(libc::BPF_RET | libc::BPF_K, 0, u32::MAX),
            step(libc::BPF_RET | libc::BPF_K, 0, 0),
        ];
        let filter = libc::sock_fprog { len: only_udp.len() as u16, filter: only_udp.as_mut_ptr() };
        tap.set(libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &filter)?;
        tap.set(libc::SOL_SOCKET, libc::SO_RCVTIMEO, &libc::timeval { tv_sec: 0, tv_usec: 500 })?;
        tap.set(libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, &(16i32 << 20))?;
        tap.set(libc::SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, &1i32)?;
        Ok(tap)
    }

    fn set<T>(&self, level: i32, name: i32, value: &T) -> Result<()> {
        let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as u32);
        // SAFETY: the pointer is to a value of that length, which outlives the call.
        let status = unsafe { libc::setsockopt(self.0.as_raw_fd(), level, name, value, len) };
        ensure!(status == 0, "cannot set a packet socket up: {}", io::Error::last_os_error());
        Ok(())
    }

    fn overhear(&self) -> Option<Vec<u8>> {
        let mut buffer = [0; 1 << 16];
        let len = rustix::io::read(&self.0, &mut buffer).ok()?;
        let mut frame = buffer[..len].to_vec();
        if len < PAYLOAD || frame[12..14] != [8, 0] || frame[PROTOCOL as usize] != 17 {
            return None;
        }
        // The sender has left the checksum to its device. Zero stands for none.
        if frame[FRAGMENT] & 0x1f == 0 && frame[FRAGMENT + 1] == 0 {
            frame[CHECKSUM..PAYLOAD].fill(0);
        }
        Some(frame)
    }

    fn send(&self, frame: &[u8]) {
        let port = network::port_of_host(frame[DESTINATION_HOST]);
        let port = CString::new(port).expect("a name has no zero in it");
        // SAFETY: all zeros are a valid address, and each pointer is to a value that outlives its call.
        unsafe {
            let mut to: libc::sockaddr_ll = std::mem::zeroed();
            to.sll_family = libc::AF_PACKET as u16;
            to.sll_protocol = (libc::ETH_P_IP as u16).to_be();
            to.sll_ifindex = libc::if_nametoindex(port.as_ptr()) as i32;
            let (to, len) = (std::ptr::from_ref(&to).cast(), size_of_val(&to) as u32);
            libc::sendto(self.0.as_raw_fd(), frame.as_ptr().cast(), frame.len(), 0, to, len);
        }
    }
}
