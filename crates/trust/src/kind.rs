//! The kinds of certificate.

use std::fmt;

/// What a certificate is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Votes on any TRC update.
    Sensitive,
    /// Votes on updates that only replace roots and regular voting keys.
    Regular,
    /// Certifies CAs.
    Root,
    /// Certifies members.
    Ca,
    /// Signs for a member.
    Member,
}

/// The names that SCION's tools use.
impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Kind::Sensitive => "sensitive-voting",
            Kind::Regular => "regular-voting",
            Kind::Root => "cp-root",
            Kind::Ca => "cp-ca",
            Kind::Member => "cp-as",
        })
    }
}
