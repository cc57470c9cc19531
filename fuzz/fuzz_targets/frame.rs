#![no_main]

use allback_net::{FrameReader, FrameWriter};
use tokio::io::AsyncWriteExt;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [piece, bytes @ ..] = input else { return };
    let (mut near, far) = tokio::io::duplex(1 + usize::from(*piece).pow(2));
    let feed = async move { near.write_all(bytes).await };
    let read = async {
        let (mut reader, mut frames) = (FrameReader::new(far), Vec::new());
        while let Ok(frame) = reader.recv().await {
            frames.push(frame);
        }
        let mut written = Vec::new();
        FrameWriter::new(&mut written).send(&frames).await.unwrap();
        assert!(bytes.starts_with(&written));
        if let Some((header, rest)) = bytes[written.len()..].split_first_chunk() {
            assert!(rest.len() < u32::from_le_bytes(*header) as usize, "a whole frame was left");
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _ = runtime.block_on(async { tokio::join!(feed, read) });
});
