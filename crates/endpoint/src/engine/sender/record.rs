//! What has become of one path's packets.

use std::time::Duration;

use tessa_clock::Mono;

use super::PROMISE;
use super::links::Blame;
use super::route::SAFE_MTU;

/// The loss from which promise 4 has a flow leave a link.
pub(super) const HEAVY: f32 = 0.2;
/// So many answers in a row clear a path's links. With that loss they come once in a million.
pub(super) const PROOF: u8 = 62;
/// So many answers follow a timeout that proved false. They show up all but one in 35 of the paths that
/// lose 20%, and nearly all that lose more.
pub(super) const CHECK: u8 = 16;

/// Packets that travel together share their fate, and count as one.
#[derive(Clone, Copy, Default)]
pub(super) struct Record {
    /// The timeouts and the answers since it last looked sound. Old ones weigh less.
    pub lost: f32,
    pub passed: f32,
    /// The older answers, which count again if the timeout proves false.
    set_aside: f32,
    /// The timeouts since it last answered.
    pub streak: u8,
    /// The answers in a row, when the first of their packets left, and the size of the largest.
    pub run: u8,
    pub since: Mono,
    pub largest: u16,
    /// The same answers, without starting again at each proof.
    pub unbroken: u8,
    /// The timeouts of packets over the safe size, since one passed.
    oversized: u8,
    /// It has had a timeout, if only a false one, and too few answers since.
    pub is_unchecked: bool,
    /// When the latest answer came, and when the latest overdue packet left.
    pub heard: Mono,
    pub missed: Mono,
}

impl Record {
    /// Takes an answer. It says something of losses once a packet of the `needed` size has passed.
    /// One that has overtaken another may hide a loss, so only those `in_order` add to the run.
    pub fn pass(
        &mut self,
        (sent, size): (Mono, u16),
        needed: u16,
        in_order: impl Fn() -> bool,
        now: Mono,
    ) {
        if now - self.heard > PROMISE {
            self.unbroken = 0;
        }
        if self.run == 0 || now - self.heard > PROMISE {
            (self.run, self.since) = (0, sent);
        }
        if self.streak > 1 && sent - self.missed > PROMISE {
            // It was dead a while ago, which says little about now.
            (self.lost, self.passed) = (self.lost.min(1.0), 0.0);
        }
        self.largest = self.largest.max(size);
        self.oversized = if size > SAFE_MTU { 0 } else { self.oversized };
        if std::mem::replace(&mut self.heard, now) < now {
            let step = u8::from(in_order());
            (self.run, self.unbroken) = (self.run + step, self.unbroken.saturating_add(step));
            self.is_unchecked &= self.run < CHECK;
            if self.largest >= needed {
                self.count(0.0);
                self.streak = 0;
            }
        }
    }

    /// Takes a timeout that `counts` or not, on a path that has `answered` packets up to that time.
    pub fn miss(&mut self, (sent, size): (Mono, u16), counts: bool, answered: Mono) {
        // A path that passes only smaller packets is as good as silent.
        let is_silent = answered < sent || self.lost > 0.5 && (1..size / 2).contains(&self.largest);
        if self.lost < 0.5 || self.run >= CHECK {
            self.lost = 0.0;
            // It may just have failed, so its past says little.
            self.set_aside = (self.passed - f32::from(CHECK / 2)).max(0.0);
            self.passed -= self.set_aside;
        }
        if counts {
            self.count(1.0);
            self.oversized = self.oversized.saturating_add((size > SAFE_MTU).into());
            self.streak = self.streak.saturating_add(is_silent.into());
        }
        self.unbroken = 0;
        (self.run, self.largest, self.is_unchecked, self.missed) =
            (0, 0, true, self.missed.max(sent));
    }

    /// An overdue packet was only late.
    pub fn pardon(&mut self) {
        (self.lost, self.streak) = (self.lost - 1.0, self.streak.saturating_sub(1));
        if self.lost < 0.5 {
            (self.lost, self.passed) = (0.0, self.passed + std::mem::take(&mut self.set_aside));
        }
    }

    /// Whether it has lost a third packet, after which its rate of loss is known well enough.
    pub fn is_known(&self) -> bool {
        self.lost > 2.5
    }

    /// Whether that rate is heavy.
    pub fn is_lossy(&self) -> bool {
        self.is_known() && self.lost > self.passed * HEAVY
    }

    /// Whether more probes would tell nothing new: it is known, or passes no large packet.
    pub fn is_closed(&self) -> bool {
        self.is_known() || self.oversized > 2
    }

    /// Its packets that count. Each timeout since it last answered quarters the weight of its answers.
    pub fn packets(&self) -> f32 {
        self.lost + self.passed * 0.25f32.powi(self.streak.into())
    }

    fn count(&mut self, lost: f32) {
        let kept = 1.0 - 1.0 / f32::from(PROOF);
        (self.lost, self.passed) = (self.lost * kept + lost, self.passed * kept + 1.0 - lost);
    }
}

/// A path's latest timeouts that have counted, so that each can be taken back: when its packet left, and
/// what its links were blamed with.
#[derive(Default)]
pub(super) struct Timeouts(Vec<(Mono, Option<Blame>)>);

impl Timeouts {
    /// Counts one, unless another's packet left within a `gap` of it. Returns whether it did.
    pub fn count(
        &mut self,
        sent: Mono,
        gap: Duration,
        blame: impl FnOnce() -> Option<Blame>,
    ) -> bool {
        let counts = self.0.iter().all(|&(other, _)| sent.max(other) - sent.min(other) >= gap);
        if counts {
            self.0.drain(..(self.0.len() + 1).saturating_sub(CHECK.into()));
            self.0.push((sent, blame()));
        }
        counts
    }

    /// Takes out that of a packet which left at `sent`, if it has counted.
    pub fn withdraw(&mut self, sent: Mono) -> Option<Option<Blame>> {
        let place = self.0.iter().position(|it| it.0 == sent)?;
        Some(self.0.remove(place).1)
    }
}
