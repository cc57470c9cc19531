//! Models of allback's protocols, checked exhaustively at small size by `cargo test -p allback-models`.
//!
//! Each comes with deliberately broken variants, which show that the check can fail.

pub mod credit;
pub mod escrows;
pub mod first_start;
pub mod loans;
pub mod moved_seats;
pub mod needs;
pub mod nested_tables;
pub mod once;
pub mod restart;
pub mod shared;
pub mod surplus;
pub mod take_back;
pub mod unsaved_tables;
pub mod window;
