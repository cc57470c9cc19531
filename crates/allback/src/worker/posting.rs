//! How a worker finds out who is revoked, and which bank to join.
//!
//! One that has worked before asks only the bank that it was at. So a fleet that starts at once is spread as it was,
//! and does not crowd around the banks of `--join`.

use std::time::Duration;

use allback_net::{NetError, Security};
use allback_protocol::link::Address;
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::{BankId, ClusterId};
use tokio::sync::Notify;

use crate::node::{Banks, Node, Post, Queries, Urgency, patience_with_own_bank};
use crate::{ClientOptions, Error};

/// Its last bank has between these times to show that it is there, before others are asked too.
const HEAD_START_MS: std::ops::Range<u64> = 500..1500;
/// One that may join any bank takes its guide, if the one that it is referred to is silent for this long.
const REFERRAL: Duration = Duration::from_secs(10);
/// One that is refused on its way to another bank waits this long, and twice as long each time.
const ASK_AGAIN: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

/// The post of a worker that has just started, and which replica leads there, if it has seen that.
pub(super) async fn find_first(
    node: &Node,
    options: &ClientOptions,
    wish: Option<BankId>,
    security: &Security,
) -> Result<(Post, Option<Address>), Error> {
    let cluster = node.store.cluster();
    // With other addresses or another number, its operator may mean it to go elsewhere.
    let is_current = |last: &&Post| {
        cluster.is_none_or(|it| it == last.cluster)
            && last.join == options.join
            && wish.is_none_or(|it| it == last.bank)
    };
    let Some(last) = node.last_post.get().as_ref().filter(is_current) else {
        return Ok((find(node, options, cluster, wish, security, Urgency::Worker).await?, None));
    };
    let (line, is_unfit) = (line_to(last, security), Notify::new());
    let elsewhere = async {
        let ask_others = || find(node, options, cluster, wish, security, Urgency::Aside);
        tokio::time::sleep(Duration::from_millis(fastrand::u64(HEAD_START_MS))).await;
        tokio::select! {
            biased;
            () = line.until_answered(true) => {}
            post = ask_others() => return post,
        }
        tokio::select! {
            () = tokio::time::sleep(patience_with_own_bank()) => {}
            () = line.until_answered(false) => {}
            () = is_unfit.notified() => {}
        }
        ask_others().await
    };
    tokio::select! {
        biased;
        () = await_clearance(&line, &is_unfit, security) => {
            Ok((Post { replicas: line.replicas(), ..last.clone() }, line.leader()))
        }
        post = elsewhere => Ok((post?, None)),
    }
}

/// The post of a worker whose bank is removed. An old address of the first bank may be another's by
/// now, and the only one that answers during an outage. So a refusal is no reason to give up.
pub(super) async fn find_next(
    node: &Node,
    options: &ClientOptions,
    cluster: ClusterId,
    wish: Option<BankId>,
    security: &Security,
) -> Result<Post, Error> {
    let mut pause = ASK_AGAIN;
    loop {
        match find(node, options, Some(cluster), wish, security, Urgency::Worker).await {
            Err(error @ Error::Net(NetError::Revoked)) => return Err(error),
            Err(error @ (Error::TurnedAway(_) | Error::Net(_))) => {
                tracing::warn!("{error}; still trying")
            }
            result => return result,
        }
        tokio::time::sleep(pause.mul_f32(0.5 + fastrand::f32() / 2.0)).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Returns once the leader of that bank has answered this machine.
pub(super) async fn reach(post: &Post, security: &Security) {
    line_to(post, security).ask(Query::Position).await;
}

fn line_to(post: &Post, security: &Security) -> Queries {
    Queries::start(post.bank, &post.replicas, Some(post.cluster), security, Urgency::Worker)
}

/// Never returns if the bank on that `line` is gone, or is being removed.
async fn await_clearance(line: &Queries, is_unfit: &Notify, security: &Security) {
    loop {
        if let Answer::Clearance { revoked, stays: true } = line.ask(Query::Clearance).await
            && line.check().is_ok()
        {
            return security.revoke(revoked);
        }
        is_unfit.notify_one();
        // It may just have yet to hear from another bank.
        tokio::time::sleep(ASK_AGAIN).await;
    }
}

/// Asks the first bank, or any other while that is down.
async fn find(
    node: &Node,
    options: &ClientOptions,
    cluster: Option<ClusterId>,
    wish: Option<BankId>,
    security: &Security,
    urgency: Urgency,
) -> Result<Post, Error> {
    let banks =
        Banks::connect(options, cluster, node.guides.get(), security, urgency, false).await?;
    if security.has_credentials() {
        let (_, Answer::Clearance { revoked, .. }) = banks.ask_any(Query::Clearance).await? else {
            return Err(Error::Protocol);
        };
        security.revoke(revoked);
    }
    let post_at = async |wish| {
        let (guide, BankInfo { id, replicas, .. }) = refer(node, &banks, wish).await?;
        let first_bank = options.join_with(banks.first.replicas());
        let (cluster, join) = (banks.cluster, options.join.clone());
        Ok::<_, Error>((guide, Post { cluster, bank: id, replicas, first_bank, join }))
    };
    let (guide, post) = post_at(wish).await?;
    // A bank that no worker can reach always has the fewest, so all would be referred to it.
    // A wish for a bank that is removed counts as none.
    if wish != Some(post.bank)
        && post.bank != guide
        && tokio::time::timeout(REFERRAL, reach(&post, security)).await.is_err()
    {
        tracing::warn!("bank {} does not answer; joining bank {guide}", post.bank);
        return Ok(post_at(Some(guide)).await?.1);
    }
    Ok(post)
}

/// The bank that has answered, and the one that it names.
async fn refer(
    node: &Node,
    banks: &Banks,
    wish: Option<BankId>,
) -> Result<(BankId, BankInfo), Error> {
    let disk = node.store.disk().map(|disk| disk.id);
    let mut referral = std::pin::pin!(banks.ask_any(Query::Referral { wish, disk }));
    let (guide, answer) = loop {
        match (tokio::time::timeout(Duration::from_secs(5), &mut referral).await, wish) {
            (Ok(answer), _) => break answer?,
            (_, Some(wish)) => tracing::warn!("waiting for bank {wish} to be part of the cluster"),
            (_, None) => tracing::warn!("waiting for any bank to answer, and to have room"),
        }
    };
    let Answer::Banks(mut banks) = answer else { return Err(Error::Protocol) };
    Ok((guide, banks.pop().ok_or(Error::Protocol)?))
}
