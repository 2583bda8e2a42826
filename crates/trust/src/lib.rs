//! Who may sign for whom: SCION's control-plane PKI.
//!
//! A domain's voters sign a [`Trc`], which lists its roots. A root certifies a CA, and the CA a
//! member's key; those two certificates are a [`Chain`]. A [`TrustStore`] holds all of these and
//! says whether a key is trusted at a given time. A member signs with its [`Signer`].
//!
//! Only [`folder`] touches the disk, and nothing reads a clock.

mod acts;
pub mod alias;
mod announcement;
mod asn1;
mod attestation;
mod authority;
mod cert;
mod chain;
mod credentials;
mod decision;
mod domain;
mod error;
pub mod feed;
pub mod folder;
mod grant;
mod heritage;
mod key;
mod kind;
pub mod lasting;
mod material;
mod material_id;
pub mod names;
pub mod news;
mod register;
mod roster;
mod signed;
mod signer;
mod store;
mod trc;
mod trc_id;
mod validity;

pub use acts::{
    Act, ActId, Acts, BrokenChain, Change, ConfigFile, Deposit, Past, Revived, SecretKind, Topic,
};
pub use announcement::Announcement;
pub use attestation::Attestation;
pub use authority::Authority;
pub use cert::{Certificate, Identity};
pub use chain::Chain;
pub use credentials::Credentials;
pub use decision::{Decision, Subject};
pub use domain::{Domain, Handover, MemberPlan, NewKey};
pub use error::{CannotIssue, FormatError, PlanError, TrcError, TrustError};
pub use grant::Grant;
pub use key::{Hash, PrivateKey, PublicKey, remember_signatures};
pub use kind::Kind;
pub use material::Material;
pub use material_id::MaterialId;
pub use register::{Enrolment, Register};
pub use roster::Roster;
pub use signed::Signed;
pub use signer::Signer;
pub use store::{Grace, Graces, LINGER, Notice, TrustStore};
pub use trc::{Draft, Payload, Trc, Update};
pub use trc_id::TrcId;
pub use validity::{BACKDATE, CHANGEOVER, LONGEST_LIFE, Validity};
