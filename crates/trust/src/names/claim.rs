//! Keeps two commands from both changing what they have both read.
//!
//! A command stores a claim to a date, reads, and stores its entry under that date. It succeeds only if it then finds
//! no later claim, so whoever claims later reads its entry. That is Disk Paxos (Gafni and Lamport, 2003).

use tessa_clock::Wall;
use tessa_proto::tessa::names as wire;
use tessa_wire::IsdAs;

use super::table::key_of;
use super::{Entry, Slot, Source};
use crate::error::require;
use crate::store::FURTHEST_AHEAD;
use crate::{Authority, CannotIssue, FormatError, Signer, Trc, TrustError, TrustStore};

/// A claim has the form of an entry, but its signature makes none.
const CONTEXT: &[u8] = b"tessa names claim 1";

/// A signed claim to an entry's date. Only whoever could sign that entry can make one.
pub struct Claim(Entry);

/// The latest dates that have been claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claimed {
    /// For the member's services.
    pub list: Wall,
    /// For any of its domain's BICs.
    pub bics: Wall,
}

impl Claim {
    /// For a member's services.
    pub fn for_list(list: &Entry, signer: &Signer) -> Result<Claim, FormatError> {
        Entry::by_member(list.body(), CONTEXT, signer, list.decided_at()).map(Claim)
    }

    /// For a domain's BICs.
    pub fn for_bic(entry: &Entry, ca: &Authority, trc: &Trc) -> Result<Claim, CannotIssue> {
        Entry::by_root(entry.body(), CONTEXT, ca, trc, entry.decided_at()).map(Claim)
    }

    /// The signed message.
    pub fn encode(&self) -> bytes::Bytes {
        self.0.encode()
    }
}

impl Claimed {
    /// The date that concerns `slot`.
    pub fn of(&self, slot: Slot) -> Wall {
        if slot.bic.is_some() { self.bics } else { self.list }
    }

    /// Takes a claim at a replica of `me`. Returns whether it is the latest, so no two get a majority for one date.
    pub fn take(
        &mut self,
        raw: &[u8],
        me: IsdAs,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<bool, TrustError> {
        let claim = Entry::parse(raw)?;
        let (latest, is_ours) = match claim.slot().bic {
            Some(_) => (&mut self.bics, claim.signed_by().isd() == me.isd()),
            None => (&mut self.list, claim.signed_by() == me),
        };
        require(is_ours, "names are changed at their own member's replicas")?;
        require(claim.decided_at() - now <= FURTHEST_AHEAD, "a claim is over a century ahead")?;
        if claim.decided_at() <= *latest {
            return Ok(false);
        }
        claim.verify_as(CONTEXT, key_of(claim.head(), Source::Anywhere, trust, now)?)?;
        *latest = claim.decided_at();
        Ok(true)
    }

    /// Reads what [`Claimed::write`] made. No date is later than an entry may be.
    pub fn read(told: Option<wire::Claimed>, now: Wall) -> Claimed {
        let (told, date) = (told.unwrap_or_default(), |it| Wall(it).min(now + FURTHEST_AHEAD));
        Claimed { list: date(told.list), bics: date(told.bics) }
    }

    /// For a message or a file.
    pub fn write(self) -> wire::Claimed {
        wire::Claimed { list: self.list.0, bics: self.bics.0 }
    }
}
