//! A rollover leaves its domain's cores as one piece of news.
//!
//! Each CA issues a few of the new chains. Passed on as they come, each few would cross every link on
//! their own, and have every process judge all that it holds again. So until all are there, a replica
//! offers them only to those cores, and does not act on them.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::{CHANGEOVER, Chain, Material, Trc};
use tessa_wire::Isd;

use super::live;
use crate::context::Cx;

/// Chains that are missing are waited for until this long after their TRC's start, which leaves a
/// second of the changeover for the others to spread. Nor does a clock that is behind wait longer.
const LONGEST: Duration = CHANGEOVER.saturating_sub(Duration::from_secs(1));

/// With a grace period there is no such hurry, and they are waited for until none has come for that
/// long. That ends this long before the grace does.
const MARGIN: Duration = Duration::from_secs(30);

pub struct Gathering {
    /// The trust store's generation at the last look, and the last at which nothing was missing.
    looked_at: u64,
    whole_at: u64,
    /// The domain whose chains are still coming in, and until when they are waited for.
    waits: Option<(Isd, Mono)>,
    /// How many members lacked theirs at the last look.
    lacking: usize,
}

impl Gathering {
    pub fn new(cx: &Cx) -> Gathering {
        Gathering {
            looked_at: cx.trust.generation(),
            whole_at: cx.trust.generation(),
            waits: None,
            lacking: 0,
        }
    }

    /// The domain whose news waits for more.
    pub fn domain(&mut self, cx: &Cx) -> Option<Isd> {
        let (generation, now) = (cx.trust.generation(), cx.now.mono);
        if std::mem::replace(&mut self.looked_at, generation) != generation {
            let trc = lone_rollover(cx, self.whole_at).map(|trc| (trc, lacking_chains(cx, trc)));
            self.waits = trc.filter(|&(_, lacking)| lacking > 0).map(|(trc, lacking)| {
                let left = (trc.payload().validity.from + LONGEST - cx.now.wall).min(LONGEST);
                let spare = (trc.payload().replaces_at() - MARGIN - cx.now.wall).min(LONGEST);
                let has_gained = std::mem::replace(&mut self.lacking, lacking) > lacking;
                match self.waits {
                    Some((isd, until)) if has_gained => (isd, until.max(now + spare)),
                    waits => waits.unwrap_or((trc.id().isd, now + left.max(spare))),
                }
            });
        }
        self.waits.take_if(|(_, until)| *until <= now);
        if self.waits.is_none() {
            self.whole_at = generation;
        }
        self.waits.map(|(isd, _)| isd)
    }

    pub fn ends_by(&self) -> Mono {
        self.waits.map_or(Mono::NEVER, |(_, until)| until)
    }
}

/// The TRC that was added after `generation`, unless something has come beside it that must not wait:
/// another TRC, or a decision that is not an earlier one signed again under it or by a member's new key.
fn lone_rollover(cx: &Cx, generation: u64) -> Option<&Trc> {
    let news = || live(cx, generation).map(|(_, piece)| piece);
    let trc = news().find_map(|it| if let Material::Trc(trc) = it { Some(trc) } else { None })?;
    news().all(|piece| belongs_to(trc, piece)).then_some(trc)
}

/// Whether a piece that comes with `trc` may wait as long as that does.
pub(super) fn belongs_to(trc: &Trc, piece: &Material) -> bool {
    match piece {
        Material::Trc(other) => other == trc,
        Material::Decision(it) => {
            (it.trc() == trc.id() || !it.is_by_root())
                && it.decided_at < trc.payload().validity.from
        }
        Material::Chain(_) | Material::Roster(_) => true,
    }
}

/// How many members are trusted only under an earlier TRC, if this one has started.
fn lacking_chains(cx: &Cx, trc: &Trc) -> usize {
    let (trust, now, id) = (&cx.trust, cx.now.wall, trc.id());
    let is_behind = |member| {
        let standing = |chain: &Chain| trust.standing(chain, now).ok();
        let newest = trust.chains(member).iter().filter_map(standing).max();
        newest.is_some_and(|newest| newest < id) && !trust.is_banned(member)
    };
    let has_started = trust.latest(id.isd, now) == Some(trc);
    trust.members(id.isd).filter(|&member| has_started && is_behind(member)).count()
}
