//! Format 1 had several ways to hold a job back. What the windows need is worked out anew in every entry.

use std::io;

use super::{Tree, edit_items};

pub(super) fn replace_throttles(bank: &mut Tree) -> io::Result<()> {
    bank.take("throttle")?;
    bank.at("early_results")?.take("crowding")?;
    bank.at("goals")?.take("swamped")?;
    bank.at("shared")?.take("throttled")?;
    edit_items(bank, |name, item| {
        let is_throttle = name == "Shared" && item.at("Throttle").is_ok();
        Ok(!(is_throttle || name == "Swamped" || name == "Crowded"))
    })?;
    for path in ["channels.by_bank", "channels.parked"] {
        for (_, channel) in bank.at(path)?.entries()? {
            for outbox in channel.at("outboxes")?.items()? {
                outbox.at("queued")?.take("backlog_bytes")?;
                outbox.at("backlog")?.take("bytes")?;
            }
        }
    }
    simplify_steps(bank.at("shared.unrouted")?)?;
    for (_, graph) in bank.at("shared.graphs")?.entries()? {
        simplify_steps(graph.at("inbox")?)?;
    }
    send_waiting_offers(bank)
}

fn simplify_steps(queue: &mut Tree) -> io::Result<()> {
    queue.take("early_bytes")?;
    for (_, early) in queue.at("early")?.entries()? {
        *early = early.take("steps")?;
    }
    Ok(())
}

/// Each is a report that holds credit, beside its bound.
fn send_waiting_offers(bank: &mut Tree) -> io::Result<()> {
    for (_, offers) in bank.take("waiting_offers")?.at("by_job")?.entries()? {
        for offer in offers.items()? {
            for report in offer.items()?.drain(1..) {
                let send = Tree::Map(vec![(Tree::of(&"Send")?, report)]);
                bank.at("deferred.items")?.items()?.push(Tree::List(vec![send]));
            }
        }
    }
    Ok(())
}

#[test]
fn an_offer_that_waited_keeps_its_credit() -> io::Result<()> {
    use std::collections::BTreeMap;

    use crate::Bank;
    use crate::bank::accounts::task_report::TaskReport;

    let mut bank = Bank::new(allback_protocol::BankId::FIRST);
    let offer = TaskReport::empty(bank.ledger.open());
    let by_job = BTreeMap::from([(offer.share.account(), vec![("its bound", offer)])]);
    assert!(!bank.is_in_balance());
    let mut tree = Tree::of(&bank)?;
    tree.set("waiting_offers", Tree::of(&BTreeMap::from([("by_job", by_job)]))?)?;
    send_waiting_offers(&mut tree)?;
    assert!(tree.parse::<Bank>()?.is_in_balance());
    Ok(())
}
