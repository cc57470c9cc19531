use std::io;
use std::path::PathBuf;

use allback_protocol::VERSION;
use allback_protocol::link::{Address, MAX_FRAME_BYTES};

/// Why a connection could not be made or kept. [`NetError::is_refusal`] says if retrying can help.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NetError {
    #[error("cannot use the credentials at {}: {reason}", path.display())]
    Credentials { path: PathBuf, reason: String },
    #[error("{0} is not a loopback address: reaching other machines needs credentials")]
    NeedsCredentials(Address),
    #[error("{0:?} is not an address: expected HOST:PORT")]
    BadAddress(Address),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: Address, cause: io::Error },
    #[error("cannot reach {address}: {cause}")]
    Unreachable { address: Address, cause: io::Error },
    #[error("{0} is not an allback node")]
    NotAllback(Address),
    #[error("{peer} speaks protocol version {version}, and this node version {VERSION}")]
    OtherVersion { peer: Address, version: u32 },
    #[error("{0} uses credentials, and this node has none")]
    PeerHasCredentials(Address),
    #[error("{0} has no credentials, and this node requires them")]
    PeerLacksCredentials(Address),
    #[error("{0} has the credentials of another cluster")]
    OtherCluster(Address),
    #[error("a frame of {0} bytes is over the limit of {MAX_FRAME_BYTES}")]
    FrameTooLarge(usize),
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl NetError {
    /// Whether the same attempt will fail again until someone changes a setting.
    pub fn is_refusal(&self) -> bool {
        use NetError::*;
        !matches!(self, Listen { .. } | Unreachable { .. } | FrameTooLarge(_) | Closed | Io(_))
    }
}
