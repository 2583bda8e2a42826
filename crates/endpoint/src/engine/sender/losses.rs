//! The paths on which one peer has lost packets, and the links that are still suspect for it.
//!
//! A loss does not say which link is at fault, so it counts against all that some other path avoids.
//! Each stays suspect until a long run of packets has crossed it, or a report names the culprit.

use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tessa_clock::Mono;

use super::links::{Links, PartId};
use super::route::PathKey;

/// A flow may cross a suspect link for this long after the loss. Promise 4 allows a second.
pub(super) const GRACE: Duration = Duration::from_millis(700);
/// How long a path is left alone after its first loss. It doubles with each further one, up to the
/// second value.
const HOLD_DOWN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(32));
/// A loss is forgotten after twice the longest hold-down.
pub(super) const FORGOTTEN: Duration = HOLD_DOWN.1.saturating_mul(2);
/// Links fail together, and this is about twice the time that their link states take to come.
const AFTERMATH: Duration = Duration::from_secs(3);

pub(super) type Suspects = SmallVec<[PartId; 8]>;

/// A packet that is overdue.
#[derive(Clone, Copy)]
pub(super) struct Miss {
    pub sent: Mono,
    pub size: u16,
    pub is_message: bool,
    /// Its path has delivered nothing later.
    pub is_cut: bool,
}

pub(super) struct Loss {
    pub path: PathKey,
    pub suspects: Suspects,
    /// When its first lost packet left, and when the latest was missed.
    pub since: Mono,
    pub missed_at: Mono,
    size: u16,
    /// A message was among them, and not only probes; and nothing later has crossed the path.
    has_message: bool,
    is_cut: bool,
    /// Its packets that have not been answered after all.
    overdue: u32,
    /// The peer has answered a later packet.
    is_confirmed: bool,
    /// How many separate times the path has lost packets.
    pub strikes: u8,
}

#[derive(Default)]
pub(super) struct Losses {
    all: Vec<Loss>,
    any_unconfirmed: bool,
}

/// What a peer's losses say of each link, at one moment.
pub(super) struct Weights {
    links: HashMap<PartId, Weight>,
    /// The latest failure of which others may still be unknown.
    failed_at: Option<Mono>,
    /// The largest lost packet.
    pub size: u16,
}

#[derive(Default)]
struct Weight {
    losses: f32,
    before: f32,
    /// It has been suspect for so long that no message may cross it untested.
    is_barred: bool,
}

impl Weights {
    /// How many losses are put down to a link.
    pub fn of(&self, link: PartId) -> f32 {
        self.links.get(&link).map_or(0.0, |it| it.losses)
    }

    /// Whether a message may take a path untested, given when that path last `answered`.
    pub fn permit(&self, links: &[PartId], answered: Mono) -> bool {
        self.failed_at.is_none_or(|at| answered > at)
            && !links.iter().any(|id| self.links.get(id).is_some_and(|it| it.is_barred))
    }
}

impl Loss {
    pub fn overlap(&self, links: &[PartId]) -> usize {
        self.suspects.iter().filter(|it| links.contains(it)).count()
    }
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn confirmed(&self) -> impl Iterator<Item = &Loss> {
        self.all.iter().filter(|it| it.is_confirmed)
    }

    pub fn on(&self, path: PathKey) -> impl Iterator<Item = &Loss> {
        self.all.iter().filter(move |it| it.path == path)
    }

    /// Whether a packet on `path` is overdue, and may be late or lost.
    pub fn is_in_doubt(&self, path: PathKey) -> bool {
        self.any_unconfirmed && self.on(path).any(|it| !it.is_confirmed)
    }

    pub fn miss(
        &mut self,
        path: PathKey,
        Miss { sent, size, is_message, is_cut }: Miss,
        suspects: impl FnOnce() -> Suspects,
        now: Mono,
    ) {
        let is_same =
            |it: &&mut Loss| it.path == path && (!it.is_confirmed || sent <= it.missed_at);
        if let Some(loss) = self.all.iter_mut().find(is_same) {
            (loss.has_message, loss.is_cut) =
                (loss.has_message || is_message, loss.is_cut && is_cut);
            (loss.size, loss.overdue) = (loss.size.max(size), loss.overdue + 1);
            if !loss.is_confirmed {
                loss.missed_at = now;
            }
            return;
        }
        self.any_unconfirmed = true;
        let (suspects, since, missed_at) = (suspects(), sent, now);
        let (overdue, is_confirmed, strikes) = (1, false, 1);
        self.all.push(Loss {
            path,
            suspects,
            since,
            missed_at,
            size,
            has_message: is_message,
            is_cut,
            overdue,
            is_confirmed,
            strikes,
        });
    }

    /// An overdue packet was only late.
    pub fn withdraw(&mut self, path: PathKey, sent: Mono, links: &mut Links, now: Mono) {
        let its = self.all.iter().enumerate().filter(|(_, it)| it.path == path && it.since <= sent);
        let Some((at, _)) = its.max_by_key(|(_, it)| it.since) else { return };
        self.all[at].overdue = self.all[at].overdue.saturating_sub(1);
        if self.all[at].overdue == 0 {
            let loss = self.all.swap_remove(at);
            if loss.is_confirmed {
                links.blame(&loss.suspects, -1.0, 0, now);
            }
        }
    }

    /// Whether a loss has been confirmed since `time`.
    pub fn any_since(&self, time: Mono) -> bool {
        self.all.iter().any(|it| it.is_confirmed && it.missed_at >= time)
    }

    /// The peer was away, which says nothing against any path.
    pub fn withdraw_all(&mut self) {
        self.all.retain(|it| it.is_confirmed);
    }

    pub fn can_confirm(&self, sent: Mono) -> bool {
        self.any_unconfirmed && self.all.iter().any(|it| !it.is_confirmed && it.since < sent)
    }

    /// A packet that left at `sent` has been answered, so the peer is alive, and those overdue from
    /// before it are lost (as in RACK, RFC 8985).
    pub fn confirm(&mut self, sent: Mono, links: &mut Links, now: Mono) {
        while let Some(at) = self.all.iter().position(|it| !it.is_confirmed && it.since < sent) {
            let mut loss = self.all.swap_remove(at);
            explain(&mut loss, links, now);
            links.blame(&loss.suspects, 1.0, loss.size, now);
            if let Some(at) = self.all.iter().position(|it| it.path == loss.path) {
                let earlier = self.all.swap_remove(at);
                (loss.since, loss.strikes) = (earlier.since, earlier.strikes.saturating_add(1));
                loss.overdue += earlier.overdue;
                loss.has_message |= earlier.has_message;
            }
            self.all.push(Loss { is_confirmed: true, missed_at: now, ..loss });
        }
        self.any_unconfirmed = !self.all.iter().all(|it| it.is_confirmed);
    }

    /// Drops the suspects that have been cleared since, and the losses that have none left.
    pub fn refresh(&mut self, links: &Links, now: Mono) {
        self.all.retain_mut(|loss| {
            explain(loss, links, now);
            loss.suspects.retain(|&mut id| links[id].cleared_at <= loss.missed_at);
            now - loss.missed_at < FORGOTTEN && (!loss.is_confirmed || !loss.suspects.is_empty())
        });
    }

    /// Shares each loss out among its suspects: equally at first, and then in proportion to what
    /// they have from the other losses, so that a few links come to explain them all.
    pub fn weigh(&self, now: Mono) -> Weights {
        let mut links = HashMap::<PartId, Weight>::default();
        for _ in 0..3 {
            links.values_mut().for_each(|it| it.before = std::mem::take(&mut it.losses));
            for loss in &self.all {
                let total: f32 = loss
                    .suspects
                    .iter()
                    .map(|id| links.entry(*id).or_default().before + 1e-3)
                    .sum();
                for &id in &loss.suspects {
                    let weight = links.entry(id).or_default();
                    weight.losses += (weight.before + 1e-3) / total;
                    weight.is_barred |= loss.has_message && now - loss.since > GRACE;
                }
            }
        }
        let is_recent = |it: &&Loss| {
            it.is_confirmed
                && it.has_message
                && it.is_cut
                && (GRACE..AFTERMATH).contains(&(now - it.since))
        };
        let failed_at = self.all.iter().filter(is_recent).map(|it| it.since).max();
        Weights { links, failed_at, size: self.size() }
    }

    /// Whether messages have been lost on several paths that go on delivering, so that moving has not helped.
    pub fn are_common(&self) -> bool {
        let mut paths = self.all.iter().filter(|it| it.has_message && !it.is_cut).map(|it| it.path);
        paths.next().is_some_and(|first| paths.any(|other| other != first))
    }

    /// The largest lost packet.
    pub fn size(&self) -> u16 {
        self.all.iter().map(|it| it.size).max().unwrap_or(0)
    }

    /// How often `path` itself has lost packets.
    pub fn strikes(&self, path: PathKey) -> u8 {
        self.on(path).fold(0, |sum, it| sum.saturating_add(it.strikes))
    }

    /// Whether a path over `links` has all the suspects of a loss whose hold-down still runs.
    pub fn hold_down(&self, links: &[PartId], now: Mono) -> bool {
        self.all.iter().any(|it| {
            let hold = (HOLD_DOWN.0 * (1 << (it.strikes - 1).min(8))).min(HOLD_DOWN.1);
            now - it.missed_at < hold && it.overlap(links) == it.suspects.len().max(1)
        })
    }

    /// Whether a confirmed loss still counts against one of `links`.
    pub fn suspect(&self, links: &[PartId]) -> bool {
        self.all.iter().any(|it| it.is_confirmed && it.overlap(links) > 0)
    }
}

/// Narrows a recent loss down to the links that a notice or a link state has named.
fn explain(loss: &mut Loss, links: &Links, now: Mono) {
    let is_named = |&id: &PartId| links[id].is_reported();
    if now - loss.missed_at < AFTERMATH && loss.suspects.iter().any(is_named) {
        loss.suspects.retain(|id| is_named(id));
    }
}
