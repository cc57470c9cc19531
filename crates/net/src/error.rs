//! What can go wrong with a connection.

use std::io;
use std::path::PathBuf;

use allback_protocol::VERSION;
use allback_protocol::credential::Credential;
use allback_protocol::link::Address;

/// Why a connection could not be made or kept. [`NetError::is_refusal`] says if retrying can help.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The credentials cannot be read or written.
    #[error("cannot use the credentials at {}: {reason}", path.display())]
    Credentials {
        /// The file or folder.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// Plain text is for loopback only.
    #[error("{0} is not a loopback address: reaching other machines needs credentials")]
    NeedsCredentials(Address),
    /// The address is misspelled.
    #[error("{0:?} is not an address: expected HOST:PORT")]
    BadAddress(Address),
    /// The port may be taken.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// Where it was to listen.
        address: Address,
        /// What the operating system said.
        cause: io::Error,
    },
    /// The host's name is misspelled, or the name server is away.
    #[error("the name in {address} does not resolve: {cause}")]
    UnknownHost {
        /// What was dialed.
        address: Address,
        /// What the operating system said.
        cause: io::Error,
    },
    /// A file that is to list addresses cannot be read, or lists none. It may be written later.
    #[error("cannot read any address from the file {0:?}, or it is too long for a list")]
    NoList(String),
    /// The peer is down or cut off.
    #[error("cannot reach {address}: {cause}")]
    Unreachable {
        /// What was dialed.
        address: Address,
        /// What the operating system said.
        cause: io::Error,
    },
    /// Some other program is at the other end.
    #[error("{0} is not an allback node")]
    NotAllback(Address),
    /// The peer runs another release.
    #[error("{peer} speaks protocol version {version}, and this node version {VERSION}")]
    OtherVersion {
        /// Its address.
        peer: Address,
        /// Its [`VERSION`].
        version: u32,
    },
    /// Only the peer uses TLS.
    #[error("{0} uses credentials, and this node has none")]
    PeerHasCredentials(Address),
    /// Only this node uses TLS.
    #[error("{0} has no credentials, and this node requires them")]
    PeerLacksCredentials(Address),
    /// One side did not trust the other's certificate.
    #[error("{0} has the credentials of another cluster")]
    OtherCluster(Address),
    /// The peer may not use, or offer, the service that was dialed.
    #[error("{peer} has {credential}, which is the wrong role for this connection")]
    WrongRole {
        /// Its address.
        peer: Address,
        /// What it showed.
        credential: Credential,
    },
    /// An operator has revoked the peer's credential.
    #[error("{peer} has {credential}, which is revoked")]
    PeerRevoked {
        /// Its address.
        peer: Address,
        /// What it showed.
        credential: Credential,
    },
    /// An operator has revoked this node's credential.
    #[error("these credentials have been revoked: ask the cluster's operator for new ones")]
    Revoked,
    /// The peer may have missed a revocation.
    #[error(
        "a replica cannot tell whether these credentials are revoked, until it has reached more of \
         its bank: start the others"
    )]
    Doubted,
    /// A frame that was to be sent or received is too long.
    #[error("a frame of {0} bytes is over the limit for this link")]
    FrameTooLarge(usize),
    /// The connection ended.
    #[error("the peer closed the connection")]
    Closed,
    /// The connection broke.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl NetError {
    /// Whether it rests on the word of a peer that has not proved to be what was dialed.
    pub fn is_said_by_peer(&self) -> bool {
        use NetError::*;
        matches!(
            self,
            NotAllback(_)
                | OtherVersion { .. }
                | PeerHasCredentials(_)
                | PeerLacksCredentials(_)
                | OtherCluster(_)
                | WrongRole { .. }
        )
    }

    /// Whether the same attempt will fail again until someone changes a setting.
    pub fn is_refusal(&self) -> bool {
        use NetError::*;
        !matches!(
            self,
            Listen { .. }
                | UnknownHost { .. }
                | NoList(_)
                | Unreachable { .. }
                | FrameTooLarge(_)
                | Closed
                | Io(_)
        )
    }
}
