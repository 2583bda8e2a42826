//! Where one link or local router stands: what losses and notices say against it, and since when.

use std::time::Duration;

use tessa_clock::Mono;

/// From this chance on, a part is a likely cause. Parts that always lie on one path share a chance.
pub(super) const LIKELY: f32 = 0.2;
/// Above this chance, a part is taken to be the cause.
pub(super) const CONVICTED: f32 = 0.9;
/// A conviction that has stood this long outweighs fresh suspicions.
const SETTLED: Duration = Duration::from_millis(500);
/// A part that has lost a packet this recently has not been repaired.
const STILL: Duration = Duration::from_millis(800);
/// No false alarm outlasts the probes of this time.
const OUTAGE: Duration = Duration::from_millis(1200);
/// Short of a conviction, losses elsewhere say less than a path's own record over this time.
const LATELY: Duration = Duration::from_secs(2);
/// A router waits longer than this before it sends a notice, so a packet that passed and was sent
/// this shortly before refutes it.
const NOTICE_LAG: Duration = Duration::from_millis(30);

/// What losses say of a part.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Finding {
    /// That it is faulty.
    pub chance: f32,
    /// It is avoided and probed, until it is cleared.
    pub is_suspect: bool,
    /// Smaller packets do not clear it.
    pub size: u16,
    /// When the latest packet that it is accused of losing was sent.
    pub lost: Mono,
}

impl Finding {
    /// Keeps the graver of the two in each respect.
    pub fn add(&mut self, other: Finding) {
        self.chance = self.chance.max(other.chance);
        self.is_suspect |= other.is_suspect;
        self.size = self.size.max(other.size);
        self.lost = self.lost.max(other.lost);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubt {
    finding: Option<Finding>,
    /// If a notice has named it, the time since which packets have vanished by that account.
    noticed: Option<Mono>,
    /// When it became a suspect.
    since: Mono,
}

impl Doubt {
    pub fn exists(&self) -> bool {
        self.finding.is_some() || self.is_noticed()
    }

    pub fn is_suspect(&self) -> bool {
        self.finding.is_some_and(|it| it.is_suspect) || self.is_noticed()
    }

    pub fn is_noticed(&self) -> bool {
        self.noticed.is_some()
    }

    /// Whether a loss is laid to it, and not only a notice.
    pub fn is_confirmed(&self) -> bool {
        self.finding.is_some()
    }

    fn chance(&self) -> f32 {
        if self.is_noticed() { 1.0 } else { self.finding.unwrap_or_default().chance }
    }

    pub fn is_likely(&self) -> bool {
        self.chance() >= LIKELY
    }

    pub fn is_convicted(&self) -> bool {
        self.chance() >= CONVICTED
    }

    /// Whether it has stood for long enough to be more than a passing delay.
    pub fn is_settled(&self, now: Mono) -> bool {
        self.is_suspect() && now - self.since > SETTLED
    }

    /// Whether it has stood for so long that the part really was out.
    pub fn is_outage(&self, now: Mono) -> bool {
        self.is_suspect() && now - self.since > OUTAGE
    }

    /// When the part failed, if that is certain by now.
    pub fn failed_at(&self, now: Mono) -> Option<Mono> {
        (self.is_convicted() && self.is_settled(now)).then_some(self.since)
    }

    /// Whether a path on which a packet sent at `answered` arrived, in a route that last lost one at
    /// `lost`, is a better bet than one that is not known, although it crosses this part.
    pub fn is_outweighed(&self, answered: Mono, lost: Mono) -> bool {
        !self.is_likely() && answered >= self.since - LATELY && lost < self.since - LATELY
    }

    /// Whether it is convicted and still loses packets, so that many probes would tell no more than a few.
    pub fn is_still_losing(&self, now: Mono) -> bool {
        self.is_convicted() && now - self.finding.unwrap_or_default().lost < STILL
    }

    /// The size of the probes that can clear it.
    pub fn size(&self) -> u16 {
        self.finding.unwrap_or_default().size
    }

    /// Whether it accounts for the loss of a message sent at `sent`. It does not for one that took
    /// it long after it came under suspicion: every other way must have looked as bad.
    pub fn explains(&self, sent: Mono) -> bool {
        self.is_likely() && (self.is_noticed() || sent < self.since + SETTLED / 2)
    }

    /// The delay that a sender would rather bear than cross this part.
    pub fn penalty(&self, now: Mono) -> Duration {
        if !self.is_suspect() {
            Duration::ZERO
        } else if self.is_noticed() && self.is_settled(now) {
            Duration::from_secs(10)
        } else {
            Duration::from_micros(300_000 + (self.chance() * 3e6) as u64)
        }
    }

    pub fn set_finding(&mut self, finding: Option<Finding>, now: Mono) {
        if !self.is_suspect() {
            self.since = now;
        }
        self.finding = finding;
    }

    /// An unsigned notice says that this part is down.
    pub fn hint(&mut self, now: Mono) {
        if !self.is_suspect() {
            self.since = now - NOTICE_LAG;
        }
        self.noticed = Some(now - NOTICE_LAG);
    }

    /// A packet sent at `sent` has crossed this part, which refutes any earlier notice.
    pub fn pass(&mut self, sent: Mono) {
        self.noticed.take_if(|since| sent >= *since);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_packet_sent_after_a_notice_refutes_it() {
        let mut link = Doubt::default();
        link.hint(Mono::START);
        link.set_finding(None, Mono::START);
        link.pass(Mono::START - 2 * NOTICE_LAG);
        assert!(link.is_convicted());
        link.pass(Mono::START);
        assert!(!link.exists());
    }
}
