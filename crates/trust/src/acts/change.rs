//! What an act changes.

use std::fmt;

use serde::{Deserialize, Serialize};
use tessa_wire::IsdAs;

use crate::{Enrolment, PublicKey};

/// A secret that is replaced in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SecretKind {
    /// The forwarding key in use.
    Forwarding,
    /// The one before it, which routers still accept.
    FormerForwarding,
    /// The key that routers and replicas share.
    Internal,
    /// The CA's key.
    Ca,
}

impl SecretKind {
    /// How an operator gets rid of one.
    pub(crate) fn replacement(self) -> &'static str {
        match self {
            SecretKind::Forwarding => "`tessa pki keys --replace forwarding`",
            SecretKind::FormerForwarding => "remove keys/master1.key",
            SecretKind::Internal => "`tessa pki keys --replace internal`",
            SecretKind::Ca => "`tessa pki keys --replace ca`",
        }
    }
}

impl fmt::Display for SecretKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            SecretKind::Forwarding => "the forwarding key",
            SecretKind::FormerForwarding => "the former forwarding key",
            SecretKind::Internal => "the internal key",
            SecretKind::Ca => "the CA's key",
        })
    }
}

/// A file that the operator edits, and an export overwrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConfigFile {
    /// `topology.json`.
    Topology,
    /// `tessa.json`.
    Settings,
}

impl ConfigFile {
    /// Its name in a folder.
    pub fn name(self) -> &'static str {
        match self {
            ConfigFile::Topology => "topology.json",
            ConfigFile::Settings => "tessa.json",
        }
    }
}

/// How one topic stands from an act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The secret has this fingerprint, or is dropped.
    Secret(SecretKind, Option<String>),
    /// The member has this entry in the CA's register.
    Enrolled(IsdAs, Enrolment),
    /// The member, with these keys, is out of the register.
    Unenrolled(IsdAs, Vec<PublicKey>),
    /// The own domain's TRCs follow the base TRC with this number and digest.
    Base(u64, String),
    /// The file has this digest, or is not there.
    File(ConfigFile, Option<String>),
}

/// What a [`Change`] is about. A later one on the same topic takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// One secret.
    Secret(SecretKind),
    /// One member in the CA's register.
    Member(IsdAs),
    /// The own domain's base TRC.
    Base,
    /// One file.
    File(ConfigFile),
}

impl Change {
    /// What it is about.
    pub fn topic(&self) -> Topic {
        match self {
            Change::Secret(kind, _) => Topic::Secret(*kind),
            Change::Enrolled(member, _) | Change::Unenrolled(member, _) => Topic::Member(*member),
            Change::Base(..) => Topic::Base,
            Change::File(file, _) => Topic::File(*file),
        }
    }

    /// Whether it may be done any number of times: it only takes something away, or is an edit.
    pub(super) fn may_recur(&self) -> bool {
        matches!(self, Change::Secret(_, None) | Change::Unenrolled(..) | Change::File(..))
    }

    /// Whether it shows by itself that it is from before `other`.
    pub(crate) fn precedes(&self, other: &Change) -> bool {
        match (self, other) {
            (Change::Enrolled(_, entry), Change::Enrolled(_, later)) => {
                entry.keys.iter().any(|key| later.former_keys.contains(key))
            }
            (Change::Base(base, _), Change::Base(later, _)) => base < later,
            _ => false,
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Change::Secret(kind, Some(_)) => write!(f, "{kind} is replaced"),
            Change::Secret(kind, None) => write!(f, "{kind} is dropped"),
            Change::Enrolled(member, entry) => match entry.keys.first() {
                Some(key) => write!(f, "{member} is enrolled with key {}", key.digest()),
                None => write!(f, "{member} is enrolled with no key"),
            },
            Change::Unenrolled(member, _) => write!(f, "{member} is unenrolled"),
            Change::Base(base, digest) => write!(f, "base TRC {base} is trusted, digest {digest}"),
            Change::File(file, Some(_)) => write!(f, "{} is changed", file.name()),
            Change::File(file, None) => write!(f, "there is no {}", file.name()),
        }
    }
}
