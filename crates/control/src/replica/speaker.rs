//! Which replica speaks for the member: the first one that is alive and able.
//!
//! There is no election. Everything that a speaker does merges by newest-wins, so two speakers
//! only repeat work.

use std::time::Duration;

use tessa_clock::Mono;

/// The speaker's heartbeat gap. Siblings take over after [`MISSED_BEATS`] of them.
const SPEAKER_GAP: Duration = Duration::from_millis(300);
/// The other replicas' heartbeat gap.
const STANDBY_GAP: Duration = Duration::from_secs(1);
const MISSED_BEATS: u32 = 3;

pub(super) struct Speaker {
    me: u8,
    /// Until when each sibling counts as alive and able.
    able_until: Vec<Mono>,
    last_beat: Option<(Mono, Beat)>,
}

/// What a heartbeat says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Beat {
    pub able: bool,
    pub speaking: bool,
}

impl Beat {
    fn gap(self) -> Duration {
        if self.speaking { SPEAKER_GAP } else { STANDBY_GAP }
    }
}

impl Speaker {
    pub fn new(me: u8, replicas: usize) -> Speaker {
        Speaker { me, able_until: vec![Mono(0); replicas], last_beat: None }
    }

    /// A sibling that has just connected is taken for able until it says otherwise, so that
    /// replicas that start together do not all speak.
    pub fn on_connected(&mut self, sibling: u8, now: Mono) {
        self.on_beat(sibling, Beat { able: true, speaking: true }, now);
        self.last_beat = None;
    }

    /// A sibling that is catching up keeps its turn for one gap, for the same reason.
    pub fn on_beat(&mut self, sibling: u8, beat: Beat, now: Mono) {
        if let Some(until) = self.able_until.get_mut(usize::from(sibling)) {
            *until = match beat.able {
                true => now + beat.gap() * MISSED_BEATS,
                false => (*until).min(now + SPEAKER_GAP),
            };
        }
    }

    pub fn on_gone(&mut self, sibling: u8) {
        if let Some(until) = self.able_until.get_mut(usize::from(sibling)) {
            *until = Mono(0);
        }
    }

    /// Whether we speak. A replica with a doubtful clock speaks only if no sibling can.
    pub fn speaks(&self, caught_up: bool, clock_ok: bool, now: Mono) -> bool {
        let ahead = if clock_ok { usize::from(self.me) } else { self.able_until.len() };
        caught_up && self.able_until[..ahead].iter().all(|until| *until <= now)
    }

    /// Whether `beat` is due to be sent. If so, it counts as sent.
    pub fn beat_due(&mut self, beat: Beat, now: Mono) -> bool {
        let due = self.last_beat.is_none_or(|(at, last)| last != beat || at + last.gap() <= now);
        if due {
            self.last_beat = Some((now, beat));
        }
        due
    }

    pub fn deadline(&self, now: Mono) -> Mono {
        if self.able_until.len() == 1 {
            return Mono::NEVER;
        }
        let next_beat = self.last_beat.map_or(now, |(at, last)| at + last.gap());
        self.able_until.iter().copied().filter(|until| *until > now).fold(next_beat, Mono::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPEAKING: Beat = Beat { able: true, speaking: true };

    fn ms(ms: u64) -> Mono {
        Mono(ms * 1_000_000)
    }

    #[test]
    fn the_next_replica_takes_over_within_a_second_and_hands_back() {
        let mut second = Speaker::new(1, 3);
        second.on_beat(0, SPEAKING, ms(1_000));
        assert!(!second.speaks(true, true, ms(1_800)));
        assert!(second.speaks(true, true, ms(1_900)));
        assert!(!second.speaks(false, true, ms(1_900)));
        second.on_beat(0, SPEAKING, ms(2_000));
        assert!(!second.speaks(true, true, ms(2_000)));
        second.on_gone(0);
        assert!(second.speaks(true, true, ms(2_000)));
    }

    #[test]
    fn a_doubtful_clock_speaks_only_as_a_last_resort() {
        let mut first = Speaker::new(0, 3);
        first.on_beat(2, Beat { able: true, speaking: false }, ms(1_000));
        assert!(!first.speaks(true, false, ms(1_000)));
        first.on_gone(2);
        assert!(first.speaks(true, false, ms(1_000)));
    }
}
