//! Adds up the digests of a run's children. Banks store these sums, so a change here fails the tasks that it finds running.

use allback_protocol::task::Place;

use crate::hash::join;

/// The digest of the children that a run has sent since its last flush. Their order does not count, but their scopes do.
#[derive(Default)]
pub(crate) struct Sent {
    pub sum: [u64; 2],
    count: u64,
    /// Like the second of those, but it also tells apart scopes that have equal continuations. It is that of the members
    /// of the innermost scope so far. No bank stores it for a flush.
    nested: u64,
    /// Those that the next child may be in, the innermost last.
    scopes: Vec<Scope>,
}

struct Scope {
    /// The place of its continuation among the children, and that of its last member if that is known.
    first: u64,
    last: u64,
    continuation: [u64; 2],
    sum_before: [u64; 2],
    nested_before: u64,
}

impl Sent {
    /// Adds a child by its `own` digests: with its tables by id, and with them by content.
    pub fn add_digests(&mut self, place: Place, own: [u64; 2]) {
        while let Some(scope) = self.scopes.pop_if(|it| it.last < self.count) {
            self.close(&scope);
        }
        let outer = self.scopes.last().map_or([0; 2], |it| it.continuation);
        let own = [0, 1].map(|at| join(outer[at], own[at]));
        let times = if let Place::Wait(.., times) = place { times.into() } else { 1 };
        if let Place::After(members) = place {
            let (first, last) = (self.count, self.count + u64::from(members.count));
            let (sum_before, nested_before) = (self.sum, std::mem::take(&mut self.nested));
            self.scopes.push(Scope { first, last, continuation: own, sum_before, nested_before });
        } else {
            self.nested = self.nested.wrapping_add(own[1].wrapping_mul(times));
        }
        self.sum = [0, 1].map(|at| self.sum[at].wrapping_add(own[at].wrapping_mul(times)));
        self.count += 1;
    }

    /// Ends the scope whose continuation went ahead as the child `at`. One that was not filled leaves no trace.
    pub fn end_scope(&mut self, at: u64, is_filled: bool) {
        while let Some(scope) = self.scopes.pop_if(|it| it.first >= at) {
            self.close(&scope);
            if !is_filled {
                (self.sum, self.count, self.nested) =
                    (scope.sum_before, scope.first, scope.nested_before);
            }
        }
    }

    fn close(&mut self, scope: &Scope) {
        self.nested = scope.nested_before.wrapping_add(join(scope.continuation[1], self.nested));
    }

    /// The digest by which a [recheck](allback_protocol::recheck) compares them.
    pub fn into_nested(mut self) -> u64 {
        self.end_scope(0, true);
        self.nested
    }

    /// The same sums, for further children that are in no scope of these.
    pub fn without_scopes(&self) -> Sent {
        Sent { sum: self.sum, ..Sent::default() }
    }
}
