//! What a bank knows of shelves, and what the first knows of the names at the others.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::BankId;
use allback_protocol::commit::Refusal;
use allback_protocol::names::{Name, Shelf};
use serde::{Deserialize, Serialize};

use crate::bank::exchange::directory::Directory;

/// One entry tells the first bank of at most so many names.
const MOST_TOLD: usize = 8192;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// The shelves that are not at the first bank. That one lists them all, and any other only its own.
    lent: BTreeMap<Shelf, BankId>,
    /// How many names are on each shelf that has any, here or `abroad`. Only the first bank can say where those
    /// are, or that they were lost, so it must not lend their shelves.
    used: BTreeMap<Shelf, u32>,
    /// The banks among which shelves were last divided, and whether each was in reach.
    divided_among: Vec<(BankId, bool)>,
    /// Whether a shelf that belongs elsewhere has become empty since.
    has_emptied: bool,
    /// The names of which the first bank has yet to hear, and whether each is in use now.
    untold: BTreeMap<Name, bool>,
    /// Those that this entry has taken. Empty between entries.
    #[serde(default)]
    new: Vec<Name>,
    /// At the first bank: the names in use at the others, as last heard. One that a write-off has lost stays until it is used anew.
    abroad: BTreeMap<Name, BankId>,
    /// How many it has ever heard of.
    #[serde(default)]
    heard: u64,
    /// The shelves that a bank kept when it was written off. It may have confirmed names of which nobody else heard.
    #[serde(default)]
    orphaned: BTreeMap<Shelf, BankId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NamesMessage {
    /// To or from the first bank: these are empty, and the receiver keeps them from now on.
    Shelves(Vec<Shelf>),
    /// To the first bank: whether each of these is in use at the sender.
    Uses(Vec<(Name, bool)>),
    /// Ahead of these shelves: the bank with which each was written off.
    Orphaned(Vec<(Shelf, BankId)>),
}

impl Names {
    /// Who keeps a shelf, or knows who does. It is certain only if it is this bank.
    pub(super) fn keeper(&self, shelf: Shelf) -> BankId {
        self.lent.get(&shelf).copied().unwrap_or(BankId::FIRST)
    }

    /// The same for a name that is not in use here.
    pub(super) fn home(&self, name: &Name) -> BankId {
        self.abroad.get(name).copied().unwrap_or_else(|| self.keeper(name.shelf()))
    }

    pub fn heard(&self) -> u64 {
        self.heard
    }

    /// A job or pin has been made at this bank, which is `own`.
    pub(crate) fn add(&mut self, own: BankId, name: Name) {
        *self.used.entry(name.shelf()).or_default() += 1;
        self.note(own, name, true);
    }

    pub(crate) fn remove(&mut self, own: BankId, name: Name) {
        self.count_out(own, name.shelf());
        self.note(own, name, false);
    }

    /// Why a name that this bank answers for is not in use, if a write-off is or may be the reason.
    pub fn loss_of(&self, name: &Name) -> Option<Refusal> {
        let doubt = self.orphaned.get(&name.shelf()).copied().map(Refusal::PerhapsLost);
        self.abroad.get(name).copied().map(Refusal::Lost).or(doubt)
    }

    /// Stops saying that a name was lost.
    pub(crate) fn forget_loss(&mut self, name: &Name) {
        if self.abroad.remove(name).is_some() {
            self.count_out(BankId::FIRST, name.shelf());
        }
    }

    pub fn at(&self, bank: BankId, after: Option<&Name>) -> impl Iterator<Item = &Name> {
        let rest = self.abroad.range((after.map_or(Unbounded, Excluded), Unbounded));
        rest.filter(move |(_, at)| **at == bank).map(|(name, _)| name)
    }

    /// Whether [`Names::tend`] has anything to do.
    pub fn is_due(&self, directory: &Directory) -> bool {
        let reaches_first = directory.get(BankId::FIRST).is_some_and(|it| it.reachable);
        self.has_emptied
            || reaches_first && !self.untold.is_empty()
            || self.have_banks_changed(directory)
    }

    /// Whether a bank has come, gone, or come within reach since shelves were last divided.
    pub fn have_banks_changed(&self, directory: &Directory) -> bool {
        !staying(directory).eq(self.divided_among.iter().copied())
    }

    /// The names that this entry has taken. They would pile up in the channel to a first bank that is away.
    pub(super) fn take_new(&mut self, directory: &Directory) -> Option<NamesMessage> {
        let new = self.new.drain(..).filter(|_| !directory.is_away(BankId::FIRST));
        let uses = Vec::from_iter(new.filter_map(|name| self.untold.remove_entry(&name)));
        (!uses.is_empty()).then_some(NamesMessage::Uses(uses))
    }

    /// Gives up the shelves that belong elsewhere. Gives what is to be sent, and to whom.
    pub(super) fn tend(
        &mut self,
        own: BankId,
        directory: &Directory,
    ) -> Vec<(BankId, NamesMessage)> {
        self.divided_among = staying(directory).collect();
        let mut messages = Vec::new();
        if self.reaches(BankId::FIRST) && !self.untold.is_empty() {
            let uses = std::iter::from_fn(|| self.untold.pop_first()).take(MOST_TOLD).collect();
            messages.push((BankId::FIRST, NamesMessage::Uses(uses)));
        }
        // A shelf must not overtake word of its names, or the first bank would give one to a second job.
        self.has_emptied = self.reaches(BankId::FIRST) && !self.untold.is_empty();
        let is_leaving = directory.removal(own).is_some();
        let is_free = |shelf: &Shelf| {
            self.keeper(*shelf) == own && (is_leaving || !self.used.contains_key(shelf))
        };
        let mut leaving = BTreeMap::<_, Vec<_>>::new();
        for shelf in Shelf::all().filter(|_| !self.has_emptied).filter(is_free) {
            if let Some(to) = self.destination(own, shelf) {
                leaving.entry(to).or_default().push(shelf);
            }
        }
        for (to, shelves) in leaving {
            self.set_keeper(&shelves, to);
            let orphaned = shelves.iter().filter_map(|it| Some((*it, *self.orphaned.get(it)?)));
            let orphaned = Vec::from_iter(orphaned);
            messages
                .extend((!orphaned.is_empty()).then_some((to, NamesMessage::Orphaned(orphaned))));
            messages.push((to, NamesMessage::Shelves(shelves)));
        }
        messages
    }

    pub(crate) fn handle(&mut self, own: BankId, from: BankId, message: NamesMessage) {
        match message {
            NamesMessage::Shelves(shelves) => {
                self.set_keeper(&shelves, own);
                self.has_emptied = true;
            }
            NamesMessage::Orphaned(shelves) => self.orphaned.extend(shelves),
            NamesMessage::Uses(uses) => {
                for (name, is_used) in uses {
                    if !is_used {
                        self.forget_loss(&name);
                    } else if self.abroad.insert(name.clone(), from).is_none() {
                        *self.used.entry(name.shelf()).or_default() += 1;
                        self.heard += 1;
                    }
                }
            }
        }
    }

    /// At the first bank: takes back the shelves of a bank whose removal is complete.
    pub(crate) fn inherit(&mut self, bank: BankId, is_loss: bool) {
        let shelves = Vec::from_iter(self.lent.extract_if(.., |_, keeper| *keeper == bank));
        if is_loss {
            self.orphaned.extend(shelves);
        } else {
            Vec::from_iter(self.at(bank, None).cloned())
                .iter()
                .for_each(|name| self.forget_loss(name));
        }
        self.has_emptied = true;
    }

    /// How much it keeps for names that are in use, or were until lately.
    pub(crate) fn remembered(&self, directory: &Directory) -> usize {
        let lost = self.abroad.values().filter(|&&bank| directory.is_lost(bank));
        self.used.values().sum::<u32>() as usize - lost.count() + self.untold.len()
    }

    fn count_out(&mut self, own: BankId, shelf: Shelf) {
        let used = self.used.get_mut(&shelf).expect("the name was added");
        *used -= 1;
        if *used == 0 {
            self.used.remove(&shelf);
            self.has_emptied |= self.keeper(shelf) == own && self.destination(own, shelf).is_some();
        }
    }

    /// A name that comes and goes while the first bank is away costs nothing.
    fn note(&mut self, own: BankId, name: Name, is_used: bool) {
        if own == BankId::FIRST {
            self.forget_loss(&name);
        } else if self.untold.remove(&name).is_none() {
            self.new.extend(is_used.then(|| name.clone()));
            self.untold.insert(name, is_used);
        }
    }

    /// Where an empty shelf of this bank should go next. None goes toward a bank that is out of reach, since its
    /// names could not be used until it had arrived.
    fn destination(&self, own: BankId, shelf: Shelf) -> Option<BankId> {
        let best = shelf.best_of(self.divided_among.iter().map(|&(bank, _)| bank))?;
        let next = if own == BankId::FIRST { best } else { BankId::FIRST };
        let can_go = self.reaches(best) && self.reaches(next);
        (best != own && can_go).then_some(next)
    }

    fn reaches(&self, bank: BankId) -> bool {
        self.divided_among.binary_search(&(bank, true)).is_ok()
    }

    fn set_keeper(&mut self, shelves: &[Shelf], keeper: BankId) {
        for &shelf in shelves {
            match keeper {
                BankId::FIRST => self.lent.remove(&shelf),
                _ => self.lent.insert(shelf, keeper),
            };
        }
    }
}

/// The banks that are not being removed, in order, and whether each is in reach.
fn staying(directory: &Directory) -> impl Iterator<Item = (BankId, bool)> {
    let routes = directory.routes().iter().map(|route| (route.info.id, route.reachable));
    routes.filter(|&(bank, _)| directory.removal(bank).is_none())
}
