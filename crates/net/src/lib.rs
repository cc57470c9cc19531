//! Connections between nodes: mutual TLS, a handshake, and frames.
//!
//! [`connect`] and [`Listener`] make [`Connection`]s. A [`Hub`] runs the link commands of an
//! I/O-free core on them. Workers write to each other in [`Datagrams`].

mod connection;
mod credentials;
mod datagram;
mod error;
mod folder_lock;
mod frame;
mod handshake;
mod host;
mod hub;
mod listener;
mod lobby;
mod names;
mod private;
mod probe;
mod revocation;
mod security;
mod seeds;
mod signpost;
mod sparing;

pub use connection::{Connection, Incoming, Outgoing, connect};
pub use credentials::{add_credential, make_credentials, read_credential};
pub use datagram::{DatagramReader, Datagrams};
pub use error::NetError;
pub use folder_lock::FolderLock;
pub use frame::{FrameReader, FrameWriter};
pub use handshake::{Hello, Service, answer};
pub use host::host_name;
pub use hub::{Hub, catch_up};
pub use listener::Listener;
pub use lobby::{Crowd, Lobby};
pub use private::make_private;
pub use security::Security;
pub use seeds::{Seeds, look_up, read_lists};
pub use signpost::{find_credentials, point_to_credentials};
