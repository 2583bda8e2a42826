//! What a member has given up, and whether a folder would bring some of it back.
//!
//! This needs no act of the other side's chain, so it serves where those acts are lost, and where a
//! folder may lack acts that do not concern it, as a router's does.

use std::fmt;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust::GivenUp;
use tessa_wire::IsdAs;

use super::{Acts, Change, SecretKind};
use crate::{FormatError, Hash, PublicKey, Signed, Signer};

const MARK_BYTES: usize = 16;
/// Only the latest are told. It is decades of monthly replacements, in 16 KiB.
const MAX_MARKS: usize = 1024;
/// The header and signature take a quarter of the spare KiB.
const MAX_BYTES: usize = MAX_MARKS * MARK_BYTES + 1024;
const PURPOSE: &[u8] = b"tessa given up 1";

/// A folder's acts, and how its files stand.
#[derive(Clone, Debug, Default)]
pub struct Past {
    /// Its chain.
    pub acts: Acts,
    /// Each topic as its files have it.
    pub standing: Vec<Change>,
    /// The number of its own domain's base TRC, if it has TRCs.
    pub base: Option<u64>,
}

/// Something in a folder that its member has given up. It prints with the step that mends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Revived {
    /// A base TRC from before this one.
    Base(u64),
    /// A secret that was replaced.
    Secret(SecretKind),
    /// The enrolment of this member.
    Member(IsdAs),
}

impl Past {
    /// What these acts have given up.
    pub fn given_up(&self) -> GivenUp {
        let acts = &self.acts;
        let changes = acts.list.iter().rev().filter_map(|act| act.change.as_ref());
        let ended = changes.filter(|&change| match change {
            Change::Secret(..) => acts.has_outdated(change),
            Change::Unenrolled(..) => acts.latest(&change.topic()) == Some(change),
            _ => false,
        });
        GivenUp {
            last_act: acts.last().map(|act| act.id.to_string()).unwrap_or_default(),
            as_of: acts.list.iter().filter_map(|act| act.at).max().unwrap_or_default().0,
            base: self.base.unwrap_or_default(),
            marks: ended.filter_map(mark).take(MAX_MARKS).flatten().collect(),
        }
    }

    /// Whether another folder of its member has done something that this one knows nothing of.
    pub fn is_behind(&self, theirs: &GivenUp) -> bool {
        self.acts.lacks_last_of(theirs) || self.base.is_some_and(|own| own < theirs.base)
    }

    /// What this folder has, although the latest of the `others` that it is behind has given it up.
    pub fn revives<'a>(&self, others: impl IntoIterator<Item = &'a GivenUp>) -> Vec<Revived> {
        let ahead = others.into_iter().filter(|it| self.is_behind(it));
        let Some(theirs) = ahead.max_by_key(|it| (it.base, it.as_of)) else { return Vec::new() };
        let marks = theirs.marks.as_chunks().0;
        let is_marked = |it: &&Change| mark(it).is_some_and(|it| marks.contains(&it));
        let revived = self.standing.iter().filter(is_marked).filter_map(|found| match found {
            Change::Secret(kind, _) => Some(Revived::Secret(*kind)),
            Change::Enrolled(member, _) => {
                // Only an enrolment that follows a later unenrolment is meant to undo theirs.
                let is_meant = self.acts.on(&found.topic()).any(|act| {
                    matches!(act.change, Some(Change::Unenrolled(..)))
                        && act.at > Some(Wall(theirs.as_of))
                });
                (!is_meant).then_some(Revived::Member(*member))
            }
            _ => None,
        });
        let base = self.base.filter(|&own| own < theirs.base).map(|_| Revived::Base(theirs.base));
        base.into_iter().chain(revived).collect()
    }
}

impl Acts {
    /// Whether the chain that has given that up has an act which is not among these.
    pub fn lacks_last_of(&self, theirs: &GivenUp) -> bool {
        !theirs.last_act.is_empty() && !self.has(&theirs.last_act.clone().into())
    }
}

/// Names a secret in one of its roles, or a member.
fn mark(change: &Change) -> Option<[u8; MARK_BYTES]> {
    let name = match change {
        Change::Secret(_, Some(_)) => serde_json::to_string(change).ok()?,
        Change::Enrolled(member, _) | Change::Unenrolled(member, _) => member.to_string(),
        _ => return None,
    };
    Hash::Sha256.of([name.as_bytes()]).as_ref().first_chunk().copied()
}

impl fmt::Display for Revived {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Revived::Base(base) => write!(
                f,
                "the domain's trust was reset (get base TRC {base} from a voter, and run \
                 `tessa pki trc publish --reset`)"
            ),
            Revived::Secret(kind) => write!(f, "{kind} was given up ({})", kind.replacement()),
            Revived::Member(it) => write!(f, "{it} was unenrolled (`tessa pki unenrol {it}`)"),
        }
    }
}

/// What a member has given up, under its signature, for its neighbours to keep. Unverified.
#[derive(Clone, Debug)]
pub struct Deposit {
    /// What it says.
    pub given_up: GivenUp,
    signed: Signed,
}

impl Deposit {
    /// The bytes of one.
    pub fn sign(given_up: &GivenUp, signer: &Signer, now: Wall) -> Bytes {
        signer.sign(&given_up.encode_to_vec(), &[PURPOSE], now).encode_to_vec().into()
    }

    /// Reads what [`Deposit::sign`] gave, and keeps no part of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Deposit, FormatError> {
        crate::error::limit("deposit", bytes, MAX_BYTES)?;
        let signed = Signed::parse(&SignedMessage::decode(bytes)?)?;
        Ok(Deposit { given_up: GivenUp::decode(signed.body.clone())?, signed })
    }

    /// As it travels.
    pub fn encode(&self) -> Bytes {
        self.signed.message.encode_to_vec().into()
    }

    /// Whose it claims to be.
    pub fn member(&self) -> IsdAs {
        self.signed.isd_as
    }

    /// The key that it names.
    pub fn key_id(&self) -> &[u8] {
        &self.signed.key_id
    }

    /// Whether `key` has signed it.
    pub fn is_by(&self, key: &PublicKey) -> bool {
        self.signed.verify(key, &[PURPOSE]).is_ok()
    }
}
