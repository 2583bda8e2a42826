//! How much loss there is that no one part accounts for.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::IsdAs;

/// A failed link loses many packets on the same few paths. A full line or a slow machine loses a
/// few on many, and leaving those paths for longer ones would only make more lines full. This
/// counts the losses that no failed part explains, so that a part is blamed only for what
/// it loses beyond the rest.
#[derive(Default)]
pub(crate) struct Noise {
    /// All three fade over [`Noise::MEMORY`].
    strays: f32,
    packets: f32,
    /// Notices, which a stalled or returning router sends without any loss.
    alarms: f32,
    at: Mono,
    /// A few of the networks whose notices have just counted.
    notifiers: SmallVec<[(IsdAs, Mono); 4]>,
}

impl Noise {
    const MEMORY: Duration = Duration::from_secs(2);
    const FADE_EVERY: Duration = Duration::from_millis(50);
    /// So many may be the first losses of links that have failed.
    const ALLOWED: f32 = 8.0;
    /// Each route counts only once a second, so there are more strays than are counted.
    const MARGIN: f32 = 2.0;
    /// What a notice counts for once it is refuted.
    const FALSE_ALARM: f32 = 3.0;

    /// The share of packets that sound paths lose, with a margin.
    pub fn share(&self) -> f32 {
        Self::MARGIN * self.strays / self.packets.max(1.0)
    }

    /// Whether losses or notices come from all sides, so that a missing receipt is no cause for haste.
    pub fn is_restless(&self) -> bool {
        self.strays + self.alarms > Self::ALLOWED
    }

    /// Whether losses come from all sides, so that one says little about its path.
    pub fn is_high(&self) -> bool {
        self.strays > Self::ALLOWED
    }

    /// Counts a notice from `network`. A cut brings one or two, and a stalled machine dozens. A dead
    /// router's sibling names each of its links, which counts once.
    pub fn count_notice(&mut self, network: IsdAs, now: Mono) {
        self.notifiers.retain(|&mut (_, at)| now - at < Self::MEMORY / 2);
        if self.notifiers.iter().all(|&(other, _)| other != network) {
            self.fade(now);
            self.alarms += 1.0;
            if self.notifiers.len() < self.notifiers.inline_size() {
                self.notifiers.push((network, now));
            }
        }
    }

    /// Counts a notice that one receipt has refuted.
    pub fn count_false_alarm(&mut self, now: Mono) {
        self.fade(now);
        self.alarms += Self::FALSE_ALARM;
    }

    /// Counts a packet that was answered, or one whose loss no failed part explains.
    pub fn count(&mut self, is_stray: bool, now: Mono) {
        self.fade(now);
        self.strays += f32::from(u8::from(is_stray));
        self.packets += 1.0;
    }

    fn fade(&mut self, now: Mono) {
        if now - self.at >= Self::FADE_EVERY {
            let left = (-(now - self.at).div_duration_f32(Self::MEMORY)).exp();
            [&mut self.strays, &mut self.packets, &mut self.alarms]
                .into_iter()
                .for_each(|it| *it *= left);
            self.at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notices_make_a_host_restless_if_many_networks_send_them_but_hide_no_loss() {
        let after_notices_of = |networks: u64| {
            let mut noise = Noise::default();
            (0..20).for_each(|n| noise.count_notice(IsdAs::new(1, 1 + n % networks), Mono::START));
            (noise.is_restless(), noise.is_high())
        };
        assert_eq!([3, 20].map(after_notices_of), [(false, false), (true, false)]);
    }
}
