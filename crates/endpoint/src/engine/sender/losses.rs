//! The messages that a peer has lost, and the links that are suspect for it.
//!
//! A lost message does not say which link is at fault, so it counts against all that some other path
//! avoids. Each stays suspect until a long run of packets has crossed it, or a report names the culprit.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::links::{Links, PartId};
use super::route::PathKey;

/// Messages may cross a suspect link for this long after the loss: promise 4's second, less what a
/// busy host may take to send.
pub(super) const GRACE: Duration = Duration::from_millis(700);
/// Links fail together, and this is about twice the time that their link states take to come, once replicas run.
pub(super) const AFTERMATH: Duration = Duration::from_secs(3);
/// A loss is forgotten after twice the longest hold-down.
pub(super) const FORGOTTEN: Duration = Duration::from_secs(64);

/// The messages that one path has lost.
pub(super) struct Loss {
    pub path: PathKey,
    pub suspects: SmallVec<[PartId; 12]>,
    /// When the first and the last of them left.
    pub first: Mono,
    pub last: Mono,
    /// The largest of them.
    pub size: u16,
    /// How many have not been answered after all.
    pub overdue: u32,
    /// The suspects that every failed trial has crossed too, and the trials that crossed just those.
    pub culprits: SmallVec<[PartId; 12]>,
    pub convictions: u8,
    /// When it was last seen to hold, by a message or a trial.
    pub renewed: Mono,
}

#[derive(Default)]
pub(super) struct Losses {
    pub all: Vec<Loss>,
}

impl Losses {
    /// The size that a packet needs, to say anything of these losses.
    pub fn size(&self) -> u16 {
        self.all.iter().map(|it| it.size).max().unwrap_or(0)
    }

    /// A message that left at `sent` is overdue. Returns whether it is the path's first.
    pub fn add(
        &mut self,
        path: PathKey,
        (sent, size): (Mono, u16),
        parts: impl Iterator<Item = PartId>,
    ) -> bool {
        let known = self.all.iter_mut().find(|it| it.path == path);
        if let Some(loss) = known {
            if sent > loss.last {
                // Links that were cleared meanwhile are suspect again.
                loss.suspects = parts.collect();
            }
            (loss.last, loss.renewed) = (loss.last.max(sent), loss.renewed.max(sent));
            (loss.size, loss.overdue) = (loss.size.max(size), loss.overdue + 1);
            return false;
        }
        let suspects: SmallVec<_> = parts.collect();
        let (culprits, [first, last, renewed]) = (suspects.clone(), [sent; 3]);
        let (overdue, convictions) = (1, 0);
        self.all.push(Loss {
            path,
            suspects,
            first,
            last,
            size,
            overdue,
            culprits,
            convictions,
            renewed,
        });
        true
    }

    /// An overdue message was only late. Returns whether the path has then lost none.
    pub fn withdraw(&mut self, path: PathKey, sent: Mono) -> bool {
        let is_its = |it: &&mut Loss| it.path == path && it.first <= sent && it.overdue > 0;
        let Some(loss) = self.all.iter_mut().find(is_its) else { return false };
        loss.overdue -= 1;
        loss.overdue == 0
    }

    /// Forgets the false timeouts of the paths that have been `checked`.
    pub fn dismiss(&mut self, checked: impl Fn(&Loss) -> bool) {
        self.all.retain(|it| it.overdue > 0 || !checked(it));
    }

    /// Drops the suspects that are cleared or explained away, and the losses that have none left.
    pub fn refresh(&mut self, links: &Links, now: Mono) {
        self.all.retain_mut(|loss| {
            let is_named = |id: &PartId| links[*id].is_reported();
            if now - loss.last < AFTERMATH && loss.suspects.iter().any(is_named) {
                loss.suspects.retain(|id| is_named(id));
            }
            loss.suspects.retain(|&mut id| links[id].evidence.cleared_at <= loss.last);
            loss.culprits.retain(|id| loss.suspects.contains(id));
            if loss.culprits.is_empty() {
                // A stray timeout had led the trials to innocent links.
                (loss.culprits, loss.convictions) = (loss.suspects.clone(), 0);
            }
            let is_open = loss.suspects.iter().any(|&id| links[id].is_link());
            now - loss.renewed < if is_open { FORGOTTEN } else { AFTERMATH }
        });
    }
}
