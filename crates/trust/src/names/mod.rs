//! Names for receivers: `SERVICE@BIC`.
//!
//! A domain's root signs whose a BIC is, and a member signs one list of all its services. Each is an
//! [`Entry`]. A [`Table`] holds the verified ones, an [`Exchange`] keeps tables alike, and a [`Book`] is what a
//! table says at one moment. [`Words`] say for how long that holds, [`Seals`] bear them out, and a [`Claim`] orders the changes.
//!
//! They are kept apart from the [`TrustStore`](crate::TrustStore), since each change to that has paths
//! judged again. `journal/names.md` has the reasons.

mod authors;
mod book;
mod claim;
mod entry;
mod exchange;
mod name;
mod seal;
mod table;
mod word;

pub use self::book::{Book, Resolved, Unresolved};
pub use self::claim::{Claim, Claimed};
pub use self::entry::{Entry, Instance, Says, Services, Slot};
pub use self::exchange::{Answer, Exchange};
pub use self::name::{BadName, Name};
pub use self::seal::Seals;
pub use self::table::{Source, Table};
pub use self::word::{WORD_LIFE, WORD_RUNS_LOW, Witnesses, Words, by_majority};
pub use tessa_config::{BadBic, Bic};
