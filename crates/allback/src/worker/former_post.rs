//! Tells a process that has restarted where it was.

use std::env;

use crate::node::Post;

/// Where a process that has restarted belongs. It need not ask the first bank, which may be down.
pub(super) const POST: &str = "ALLBACK_RESTARTED_AT";

/// Where this process was before it restarted. Its children inherit the variable, but not its id.
pub(super) fn former_post() -> Option<Post> {
    let (pid, post): (u32, Post) = serde_json::from_str(&env::var(POST).ok()?).ok()?;
    (pid == std::process::id()).then_some(post)
}
