//! In format 1, many fields of the bank each kept a piece of every job.

use std::io;

use super::Tree;

pub(super) fn gather(bank: &mut Tree) -> io::Result<()> {
    let mut by_job = bank.at("shared")?.take("graphs")?;
    for (_, part) in by_job.entries()? {
        let graph = std::mem::replace(part, Tree::Map(Vec::new()));
        part.set("graph", graph)?;
    }
    let mut parts = Tree::Map(Vec::new());
    parts.set("by_job", by_job)?;
    bank.set("parts", parts)
}
