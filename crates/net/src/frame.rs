//! A frame is its length, as four little-endian bytes, and then that many bytes.

use allback_protocol::limits::MAX_FRAME_BYTES;
use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::NetError;

/// Cuts a stream into frames. Its buffer follows what has arrived, never what a length claims.
pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    /// How much room to make for the next read: little on a quiet link, more on a busy one.
    room: usize,
    /// The size of the last large frame. The next is likely to be as large.
    last_large: usize,
    /// The largest frame that it takes.
    pub(crate) most: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Reads from `stream`.
    pub fn new(stream: R) -> Self {
        let buffer = BytesMut::new();
        FrameReader { stream, buffer, room: MIN_ROOM, last_large: 0, most: MAX_FRAME_BYTES }
    }

    /// Waits for the next frame. Cancel-safe.
    pub async fn recv(&mut self) -> Result<Bytes, NetError> {
        self.recv_noting(|_| ()).await
    }

    /// Waits for the next frame, and calls `on_part` whenever more of it has come, but not all.
    pub(crate) async fn recv_noting(
        &mut self,
        mut on_part: impl FnMut(usize),
    ) -> Result<Bytes, NetError> {
        let mut has_read = false;
        loop {
            let wanted = match self.buffer.first_chunk() {
                Some(&REVOKED) => return Err(NetError::Revoked),
                Some(&DOUBTED) => return Err(NetError::Doubted),
                Some(&header) => {
                    HEADER_BYTES + check_len(u32::from_le_bytes(header) as usize, self.most)?
                }
                None => HEADER_BYTES,
            };
            if self.buffer.len() >= wanted {
                self.buffer.advance(HEADER_BYTES);
                let frame = self.buffer.split_to(wanted - HEADER_BYTES).freeze();
                if wanted > MAX_ROOM {
                    // Let the large allocation go when the frame does.
                    self.buffer = BytesMut::from(&self.buffer[..]);
                    self.last_large = wanted;
                }
                return Ok(frame);
            }
            if std::mem::replace(&mut has_read, true) {
                on_part(self.buffer.len());
            }
            self.make_room(wanted - self.buffer.len());
            match self.stream.read_buf(&mut self.buffer).await? {
                0 => return Err(NetError::Closed),
                read => self.room = (2 * read).max(self.room / 2).clamp(MIN_ROOM, MAX_ROOM),
            }
        }
    }

    /// How much has arrived of the next frames, which tells a slow peer from a silent one.
    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    fn make_room(&mut self, missing: usize) {
        let (have, spare) = (self.buffer.len(), self.buffer.capacity() - self.buffer.len());
        if missing > self.room {
            // A large frame grows fourfold at a time, so that little of it is copied.
            if spare < MIN_ROOM {
                self.buffer.reserve(missing.min(self.room.max(3 * have).max(self.last_large)));
            }
        } else if spare < missing.max(self.room / 4) && (have < MAX_ROOM || spare < missing) {
            self.buffer.reserve(self.room);
        }
    }
}

/// Writes frames to a stream.
pub struct FrameWriter<W>(W);

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Writes to `stream`.
    pub fn new(stream: W) -> Self {
        FrameWriter(stream)
    }

    /// Sends `frames`, small ones together in one system call and large ones without a copy.
    /// If this is cancelled, the stream must be dropped.
    pub async fn send(&mut self, frames: &[impl AsRef<[u8]>]) -> Result<(), NetError> {
        let stream = &mut self.0;
        let small = frames.iter().map(|frame| frame.as_ref().len()).filter(|&len| len < MAX_ROOM);
        let total = small.sum::<usize>() + HEADER_BYTES * frames.len();
        let mut batch = Vec::with_capacity(total.min(2 * MAX_ROOM));
        for frame in frames.iter().map(AsRef::as_ref) {
            batch.extend((check_len(frame.len(), MAX_FRAME_BYTES)? as u32).to_le_bytes());
            if frame.len() >= MAX_ROOM {
                stream.write_all_buf(&mut Buf::chain(&batch[..], frame)).await?;
                batch.clear();
            } else {
                batch.extend(frame);
                if batch.len() >= MAX_ROOM {
                    stream.write_all(&batch).await?;
                    batch.clear();
                }
            }
        }
        stream.write_all(&batch).await?;
        Ok(stream.flush().await?)
    }

    /// Tells the peer that no more frames will come, if it still listens.
    pub async fn close(&mut self) {
        let _ = self.0.shutdown().await;
    }
}

/// In place of a length, which is never so large: the receiver's credential is revoked.
pub(crate) const REVOKED: [u8; HEADER_BYTES] = *b"gone";
/// The same, for one that may be.
pub(crate) const DOUBTED: [u8; HEADER_BYTES] = *b"wait";

const HEADER_BYTES: usize = 4;
const MIN_ROOM: usize = 2 << 10;
const MAX_ROOM: usize = 64 << 10;

fn check_len(len: usize, most: usize) -> Result<usize, NetError> {
    if len > most { Err(NetError::FrameTooLarge(len)) } else { Ok(len) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_claimed_length_allocates_nothing() {
        let mut input = (MAX_FRAME_BYTES as u32).to_le_bytes().to_vec();
        input.extend([7; 100]);
        let mut reader = FrameReader::new(&input[..]);
        assert!(matches!(reader.recv().await, Err(NetError::Closed)));
        assert!(reader.buffer.capacity() < 4 * MIN_ROOM);
    }

    #[tokio::test]
    async fn a_length_over_the_limit_is_refused() {
        let mut reader = FrameReader::new(&[0xff; 8][..]);
        assert!(matches!(reader.recv().await, Err(NetError::FrameTooLarge(_))));
    }
}
