//! What a caller waits with.

/// Names a flush or a request until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

impl Ticket {
    /// For a request that the state makes for itself. No caller is given this one.
    pub(crate) const OWN: Ticket = Ticket(0);
}
