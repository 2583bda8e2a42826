//! The timetable of a planned rollover in a large network.
//!
//! Every process must verify the new TRC and its chains. With a long grace there is no need for all to do
//! so in the same second. Members hear of them in turn, and only then do the domain's own members
//! take up their new keys, again in turn. `journal/planned-rollover.md` has the figures.

use std::time::Duration;

use tessa_clock::{MAX_SKEW, Wall};
use tessa_wire::{Isd, IsdAs};

use super::{CHANGEOVER, Grace, TrustStore};
use crate::{BACKDATE, Chain, Hash, MaterialId};

/// A member's processes spend about 0.1 s on a large domain's rollover. At this pace, a network that shares
/// one machine needs three cores for it.
const PER_MEMBER: Duration = Duration::from_millis(30);
/// The flood itself takes the first of these. In the second, the rounds bring it to everybody anyway.
const SPANS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(25)];
/// The share of the span in which the cores have their turns. All others hear of it through them.
const CORES_SHARE: f64 = 0.25;
/// New chains are taken up over so many spans. Each costs a proof on every connection, and to every peer's host.
const SIGNING_SPANS: f64 = 2.0;

/// The time for which a planned rollover is made known before anybody signs under it.
#[derive(Clone, Copy, Debug)]
pub struct Notice {
    /// When its first chain was issued.
    issued: Wall,
    span: Duration,
}

impl Notice {
    /// Ends a list of ids whose sender keeps to the turns.
    pub const MARK: u8 = 1;

    /// Whether a list of ids ends with that.
    pub fn is_marked(list: &[u8]) -> bool {
        !list.len().is_multiple_of(size_of::<MaterialId>())
    }

    /// When it is this member's turn to hear of it.
    pub fn told_at(self, member: IsdAs, is_core: bool) -> Wall {
        let (first, last) = if is_core { (0.0, CORES_SHARE) } else { (CORES_SHARE, 1.0) };
        self.at(first + (last - first) * lot(member))
    }

    /// When the last has had its turn.
    pub fn all_told_at(self) -> Wall {
        self.at(1.0)
    }

    /// When this member takes up its new chain. Its clock may be ahead, and the last teller's behind.
    pub fn signs_at(self, member: IsdAs) -> Wall {
        self.at(1.0 + SIGNING_SPANS * lot(member)) + 2 * MAX_SKEW
    }

    /// Whether `chain` must not be signed with yet.
    pub(crate) fn holds_back(self, chain: &Chain, now: Wall) -> bool {
        self.issued <= issued_at(chain) && now < self.signs_at(chain.isd_as())
    }

    fn end(self) -> Wall {
        self.at(1.0 + SIGNING_SPANS) + 2 * MAX_SKEW
    }

    /// The turns begin once the cores have gathered the chains.
    fn at(self, share: f64) -> Wall {
        self.issued + CHANGEOVER + self.span.mul_f64(share)
    }
}

impl TrustStore {
    /// The notice that the domain is giving of a rollover. There is none in a small network, nor unless
    /// it ends before the first segment is to be [signed again](Grace::SIGNING).
    pub fn notice(&self, isd: Isd, now: Wall) -> Option<Notice> {
        let grace_ends = self.grace_ends(isd, now).filter(|_| self.gives_notice())?;
        let start = self.latest(isd, now)?.payload().validity.from - MAX_SKEW;
        // Only a backdated chain tells when it was issued.
        let is_new = |it: &&Chain| it.validity().from < start && start <= issued_at(it);
        let chains = self.members(isd).flat_map(|member| self.chains(member));
        let notice =
            Notice { issued: chains.filter(is_new).map(issued_at).min()?, span: self.span() };
        let has_time =
            notice.end() - notice.issued <= (grace_ends - notice.issued).mul_f64(Grace::SIGNING[0]);
        (has_time && (notice.issued - 2 * MAX_SKEW..notice.end()).contains(&now)).then_some(notice)
    }

    /// Whether the network is large enough for that.
    pub fn gives_notice(&self) -> bool {
        self.span() >= SPANS[0]
    }

    fn span(&self) -> Duration {
        (PER_MEMBER * self.member_count() as u32).min(SPANS[1])
    }

    /// Has [`TrustStore::tick`] notice the own member's turn to sign.
    pub(super) fn wake_for_own_turn(&mut self, now: Wall) {
        let turn = self.me.and_then(|me| Some(self.notice(me.isd(), now)?.signs_at(me)));
        self.next_change = self.next_change.into_iter().chain(turn.filter(|&at| now < at)).min();
    }
}

fn issued_at(chain: &Chain) -> Wall {
    chain.validity().from + BACKDATE
}

/// A number from 0 to 1 on which every process agrees.
fn lot(member: IsdAs) -> f64 {
    let hash = Hash::Sha256.of([&member.0.to_be_bytes()[..]]);
    f64::from(u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]])) / 65_536.0
}
