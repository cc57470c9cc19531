//! What the addresses that an operator has given stand for by now.
//!
//! A **seed** is an address, a name that resolves to any number of machines, or `@FILE` for a file that lists
//! those. Names and files can change while a node runs, and so lead to a cluster whose machines are all new.

use std::fs::File;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use allback_protocol::link::Address;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Security;
use crate::security::LIST;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Every address gets a connection, so a file whose words take more than this is the wrong one.
const MAX_LIST_BYTES: usize = 64 << 10;
/// So is one that takes this much with its comments.
const MAX_FILE_BYTES: usize = 16 << 20;

/// Looks seeds up again and again, but only for as long as a node is lost.
pub struct Seeds {
    seeds: Vec<Address>,
    security: Security,
    due: Instant,
    looking: JoinSet<Vec<Address>>,
}

impl Seeds {
    /// The first look is due at once.
    pub fn new(seeds: &[Address], security: &Security) -> Seeds {
        let (seeds, security) = (seeds.into(), security.clone());
        Seeds { seeds, security, due: Instant::now(), looking: JoinSet::new() }
    }

    /// Gives the outcome of the next look. Cancel-safe.
    ///
    /// None is due until the node has been lost for a while, or each election would send a fleet to its name server.
    pub async fn next(&mut self, is_lost: bool) -> Vec<Address> {
        if !is_lost {
            self.due = Instant::now() + LOOK_EVERY;
            return std::future::pending().await;
        }
        if self.looking.is_empty() {
            tokio::time::sleep_until(self.due).await;
            let (seeds, security) = (self.seeds.clone(), self.security.clone());
            self.looking.spawn(async move { look_up(&seeds, &security).await });
        }
        let found = self.looking.join_next().await;
        self.due = Instant::now() + LOOK_EVERY;
        found.and_then(Result::ok).unwrap_or_default()
    }
}

/// One address for each machine that `seeds` stand for. A seed that stands for none is kept, so that
/// dialing it gives the reason.
pub async fn look_up(seeds: &[Address], security: &Security) -> Vec<Address> {
    let mut listed = seeds.to_vec();
    if seeds.iter().any(|it| it.starts_with(LIST)) {
        listed = tokio::task::spawn_blocking(move || read_lists(&listed)).await.unwrap_or_default();
    }
    let machines = listed.into_iter().map(|seed| machines(seed, security.clone()));
    let mut found = JoinSet::from_iter(machines).join_all().await.concat();
    found.sort();
    found.dedup();
    found
}

/// Replaces each file among `seeds` by what it lists, if that is anything.
pub fn read_lists(seeds: &[Address]) -> Vec<Address> {
    let read = |seed: &Address| {
        let file = File::open(seed.strip_prefix(LIST)?).ok()?;
        let mut saved = Vec::new();
        file.take(MAX_FILE_BYTES as u64).read_to_end(&mut saved).ok()?;
        let text = allback_protocol::text::of_file(&saved)?;
        let lines = text.lines().filter_map(|line| line.split('#').next());
        let words = lines.flat_map(|line| line.split(',')).flat_map(str::split_whitespace);
        let bytes = words.clone().map(str::len).sum();
        let is_list = saved.len() < MAX_FILE_BYTES && (1..=MAX_LIST_BYTES).contains(&bytes);
        is_list.then(|| Vec::from_iter(words.map(Address::from)))
    };
    seeds.iter().flat_map(|seed| read(seed).unwrap_or_else(|| vec![seed.clone()])).collect()
}

/// A dial of the name itself would stop at the first machine that accepts it, or hang at one that is gone.
async fn machines(seed: Address, security: Security) -> Vec<Address> {
    apart(&security.resolve(&seed).await.unwrap_or_default()).unwrap_or_else(|| vec![seed])
}

/// Gives nothing if they may all be one machine, which has an address of each family.
fn apart(found: &[SocketAddr]) -> Option<Vec<Address>> {
    let old = found.iter().filter(|it| it.is_ipv4()).count();
    (old.max(found.len() - old) > 1).then(|| found.iter().map(SocketAddr::to_string).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_whole_or_not_at_all() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let seeds = [format!("{LIST}{}", file.path().display())];
        let read = |text: String| {
            std::fs::write(&file, text + "127.0.0.1:7400").unwrap();
            read_lists(&seeds)
        };
        assert_eq!(read("#\n".repeat(32766)), ["127.0.0.1:7400"]);
        assert_eq!(read("\u{feff}".into()), ["127.0.0.1:7400"]);
        assert_eq!(read(" ".repeat(MAX_FILE_BYTES - 4)), seeds);
        assert_eq!(read("a:1 ".repeat(MAX_LIST_BYTES)), seeds);
    }

    #[test]
    fn a_name_is_taken_apart_only_if_it_stands_for_several_machines() {
        let [one, same, other] =
            ["127.0.0.1:1", "[::1]:1", "127.0.0.2:1"].map(|it| it.parse().unwrap());
        assert_eq!(apart(&[one, same]), None);
        assert_eq!(apart(&[one, other, same]).unwrap(), ["127.0.0.1:1", "127.0.0.2:1", "[::1]:1"]);
    }

    #[test]
    fn a_file_stands_for_what_it_lists_and_otherwise_for_itself() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("banks");
        let seeds = [format!("@{}", file.display()), "z:1".into()];
        assert_eq!(read_lists(&seeds), seeds);
        std::fs::write(&file, "# none yet\n").unwrap();
        assert_eq!(read_lists(&seeds), seeds);
        std::fs::write(&file, "a:1, b:1 # c:1\r\n\nd:1").unwrap();
        assert_eq!(read_lists(&seeds), ["a:1", "b:1", "d:1", "z:1"]);
    }
}
