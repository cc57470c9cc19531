//! Pools: groups of workers that have tasks of their own.
//!
//! To a bank, a type in a pool is one more type, with a [kind](crate::kind::Kind::in_pool) and a name of its own, which only that pool's
//! workers list. So whatever keeps a task from workers that do not know its type also keeps it in its pool.

use std::borrow::Cow;

/// The pool of the tasks and workers that name none.
pub const DEFAULT: &str = "default";
/// What [`is_name`] demands, for people.
pub const RULE: &str = "a pool's name has 1 to 64 letters, digits, dots, dashes or underscores";

const OPENING: &str = " (pool ";

/// Whether a pool may be called so. Its name must fit in a flag's list and in a prover's line.
pub fn is_name(text: &str) -> bool {
    (1..=64).contains(&text.len())
        && text.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it))
}

/// What banks call the type of this `name` in a `pool`.
pub fn join<'a>(name: &'a str, pool: &str) -> Cow<'a, str> {
    if pool == DEFAULT { name.into() } else { [name, OPENING, pool, ")"].concat().into() }
}

/// Undoes [`join`].
pub fn split(listed: &str) -> (&str, &str) {
    let both = listed.strip_suffix(')').and_then(|it| it.rsplit_once(OPENING));
    both.filter(|&(_, pool)| is_name(pool) && pool != DEFAULT).unwrap_or((listed, DEFAULT))
}

#[test]
fn a_listed_name_gives_back_its_type_and_its_pool() {
    for both in
        [("score", "gpu-2"), ("a (pool b)", "c"), ("a (pool default)", DEFAULT), ("f(x)", DEFAULT)]
    {
        assert_eq!(split(&join(both.0, both.1)), both);
    }
    assert!(!["", "a b", "a,b", "a)", &"a".repeat(65)].into_iter().any(is_name));
}
