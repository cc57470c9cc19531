//! A worker's books, without sockets, threads or clocks.
//!
//! A [`Worker`] is one identity at one bank. Threads [start](Worker::start) its tasks and
//! [finish](Worker::finish) them; it tells the bank in commits. It holds no credit itself: the bank
//! keeps a share for each task and handle that the worker has told it of.
//!
//! A client is a worker without slots. A [`Reader`] only asks questions, and needs no identity.

mod backlog;
mod backoff;
mod blanks;
mod borrower;
mod bounds;
mod branch;
mod call;
mod cancellations;
mod changes;
mod cut;
mod drafts;
mod fleet;
mod handles;
mod holds;
mod lender;
mod lifecycle;
mod quarantine;
mod reader;
mod renewals;
mod requests;
mod saves;
mod session;
mod slots;
mod speculation;
mod stopwatch;
mod tasks;
mod ticket;
mod watch;
mod worker;

pub use bounds::BoundsView;
pub use call::{Call, Effects, Emitted, Handles, Payload};
pub use drafts::{Body, References};
pub use handles::Handle;
pub use quarantine::{CRASH_PATIENCE, Origin};
pub use reader::Reader;
pub use slots::Leave;
pub use tasks::Run;
pub use ticket::Ticket;
pub use worker::{Event, Outcome, Put, Worker, WorkerConfig};
