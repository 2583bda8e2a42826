//! Tells a network that is past its capacity from one in which something has failed.
//!
//! After a failure, second tries get through. In an overload they are lost as often as first ones,
//! towards many peers at once, and every copy, probe and detour adds to the cause.

use std::time::Duration;

use tessa_clock::Mono;

/// Peers are counted over periods of about an RTO. Two bad ones in a row make a storm.
const PERIOD: Duration = Duration::from_millis(200);
/// A period is bad if second tries fail to so many peers, and to one in so many of those in use. A dead
/// machine takes fewer with it.
const TROUBLED: (u32, u32) = (12, 10);
/// A storm ends this long after its last bad period.
const LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Storm {
    began: Mono,
    /// The peers that have answered in this period, and those to which a second try has failed.
    counts: [u32; 2],
    was_bad: bool,
    until: Mono,
}

/// The periods in which one peer was last counted.
#[derive(Default)]
pub(super) struct Counted([Mono; 2]);

impl Storm {
    pub fn is_on(&self, now: Mono) -> bool {
        now < self.until
    }

    /// Counts a peer. Returns whether that ends a period of storm.
    #[inline]
    pub fn count(&mut self, peer: &mut Counted, is_troubled: bool, now: Mono) -> bool {
        let mut rages = false;
        if now - self.began >= PERIOD {
            let [heard, troubled] = std::mem::take(&mut self.counts);
            let is_bad = troubled >= TROUBLED.0 && troubled * TROUBLED.1 > heard;
            rages = is_bad && (self.was_bad || self.is_on(now)) && now - self.began < LASTS;
            (self.began, self.was_bad) = (now, is_bad);
            if rages {
                self.until = now + LASTS;
            }
        }
        let kind = usize::from(is_troubled);
        self.counts[kind] +=
            u32::from(std::mem::replace(&mut peer.0[kind], self.began) != self.began);
        rages
    }
}
