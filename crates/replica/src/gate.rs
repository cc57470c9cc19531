//! Holds back what a leader says, until a majority of the replicas have the state from which it was said.
//!
//! A leader whose state has gone wrong, through bad memory or a bug, thus tells nobody a verdict, frees no
//! table, hands out no task and sends no credit to another bank.

use std::collections::VecDeque;

use allback_protocol::link::{LinkCommand, LinkId};

/// With this much held, a link that is to carry more is closed, as it would be if its reader lagged.
const MAX_HELD_BYTES: usize = 512 << 20;

/// The gate of one term.
#[derive(Debug, Default)]
pub(crate) struct Gate {
    /// Each waits for agreement on so many entries.
    held: VecDeque<(u64, LinkCommand)>,
    held_bytes: usize,
    agreed: u64,
}

impl Gate {
    /// Takes what the server has said after so many `entries`. Gives it back if it may overtake the rest.
    pub fn hold(&mut self, entries: u64, command: LinkCommand) -> Option<LinkCommand> {
        let command = match frame(&command) {
            None if matches!(
                command,
                LinkCommand::Dial(..) | LinkCommand::Probe(_) | LinkCommand::Verify(_)
            ) =>
            {
                return Some(command);
            }
            Some((link, frame)) if only_keeps_in_touch(link, frame) => return Some(command),
            Some((link, _)) if self.held_bytes > MAX_HELD_BYTES => LinkCommand::Close(link),
            _ => command,
        };
        self.held_bytes += bytes(&command);
        self.held.push_back((entries, command));
        None
    }

    pub fn open_up_to(&mut self, entries: u64) {
        self.agreed = entries;
    }

    pub fn poll(&mut self) -> Option<LinkCommand> {
        let (_, command) = self.held.pop_front_if(|(entries, _)| *entries <= self.agreed)?;
        self.held_bytes -= bytes(&command);
        Some(command)
    }

    /// Ends the term. The frames that are still held are never sent, so their links must carry no later ones.
    pub fn abandon(self) -> impl Iterator<Item = LinkCommand> {
        let close = |command| frame(&command).map(|it| LinkCommand::Close(it.0)).unwrap_or(command);
        self.held.into_iter().map(move |(_, command)| close(command))
    }
}

fn frame(command: &LinkCommand) -> Option<(LinkId, &[u8])> {
    match command {
        LinkCommand::Send(link, frame) | LinkCommand::SendBulk(link, frame) => Some((*link, frame)),
        LinkCommand::Dial(..)
        | LinkCommand::Probe(_)
        | LinkCommand::Verify(_)
        | LinkCommand::Close(_) => None,
    }
}

fn bytes(command: &LinkCommand) -> usize {
    frame(command).map_or(0, |(_, frame)| frame.len())
}

/// Whether it is a hello, a sign of life or a list of replicas. If those waited for slow followers, every
/// caller would give up its link. They are the first variants of their enums, and a frame begins with its variant.
fn only_keeps_in_touch(link: LinkId, frame: &[u8]) -> bool {
    matches!((link, frame), (LinkId::Dialed(_), [0..=1, ..]) | (LinkId::Accepted(_), [0..=2, ..]))
}

#[cfg(test)]
mod tests {
    use allback_protocol::codec;
    use allback_protocol::message::{FromBank, ToBank};

    use super::*;

    const LINK: LinkId = LinkId::Accepted(1);

    #[test]
    fn only_hellos_and_signs_of_life_go_ahead() {
        let mut ahead = 0;
        for variant in 0..=u8::MAX {
            let frame = [[variant].as_slice(), &[0; 200]].concat();
            if only_keeps_in_touch(LINK, &frame) {
                let (message, _) = codec::decode_first(&frame).unwrap();
                use FromBank::{Leaderless, Pong, Replicas};
                assert!(matches!(message, Replicas(_) | Pong | Leaderless(_)));
                ahead += 1;
            }
            if only_keeps_in_touch(LinkId::Dialed(1), &frame) {
                let (message, _) = codec::decode_first(&frame).unwrap();
                assert!(matches!(message, ToBank::Hello(_) | ToBank::Ping));
                ahead += 1;
            }
        }
        assert_eq!(ahead, 5);
    }

    #[test]
    fn a_frame_leaves_once_its_state_is_agreed_or_never() {
        let (mut gate, said) = (Gate::default(), codec::encode(&FromBank::Fenced));
        for entries in [7, 8] {
            assert!(gate.hold(entries, LinkCommand::Send(LINK, said.clone())).is_none());
        }
        gate.open_up_to(6);
        assert!(gate.poll().is_none());
        gate.open_up_to(7);
        assert!(matches!((gate.poll(), gate.poll()), (Some(LinkCommand::Send(..)), None)));
        assert!(matches!(Vec::from_iter(gate.abandon())[..], [LinkCommand::Close(LINK)]));
    }

    #[test]
    fn what_is_held_does_not_grow_without_bound() {
        let (mut gate, large) = (Gate::default(), bytes::Bytes::from(vec![9; 1 << 20]));
        (0..1000).for_each(|_| _ = gate.hold(1, LinkCommand::Send(LINK, large.clone())));
        assert_eq!(gate.held_bytes, MAX_HELD_BYTES + large.len());
        assert!(matches!(gate.held.back(), Some((_, LinkCommand::Close(LINK)))));
    }
}
