//! Signed receipts: the payer's host signs the offer, and the payee's the verdict.
//!
//! The state machines make and store the signatures. What the other end has signed is checked before it reaches
//! them, by the `Notary`. `docs/reference/protocol/receipts.md` has the bytes, and `journal/receipts.md` the reasons.

mod checks;
mod document;
mod export;
mod notary;
mod shelf;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use self::document::{Flaw, Receipt, Verified, Verifier};
pub use self::export::{Wanted, print_receipts};
pub(crate) use self::notary::{Notary, Unchecked};
