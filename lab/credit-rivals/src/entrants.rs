//! The schemes by name, each ready to be run on a fleet.

use crate::fleet::{Exhausted, Figures, Setup, run};
use crate::schemes::{cells, counting, fractions, pledges, units};

#[derive(Clone, Copy)]
pub struct Entrant {
    pub name: &'static str,
    pub run: fn(Setup) -> Result<Figures, Exhausted>,
}

pub const ALL: [Entrant; 7] =
    [HALVING, FRACTIONS, BORROWING, CELLS, COUNTING, FIRST_PLEDGES, PLEDGES];
pub const HALVING: Entrant = Entrant { name: "plain halving", run: run::<units::Halving> };
pub const FRACTIONS: Entrant =
    Entrant { name: "exact fractions", run: run::<fractions::Fractions> };
pub const BORROWING: Entrant = Entrant { name: "borrow from home", run: run::<units::Borrowing> };
pub const CELLS: Entrant = Entrant { name: "indirection cells", run: run::<cells::ManyCells> };
pub const COUNTING: Entrant = Entrant { name: "counting by bank", run: run::<counting::Counting> };
pub const FIRST_PLEDGES: Entrant =
    Entrant { name: "pledges, first design", run: run::<cells::OneCell> };
pub const PLEDGES: Entrant = Entrant { name: "pledge and reissue", run: run::<pledges::Pledges> };
