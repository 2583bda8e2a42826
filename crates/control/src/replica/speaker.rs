//! Which replica speaks for the member: the first one that is alive and able.
//!
//! There is no election. Everything that a speaker does merges by newest-wins, so two speakers
//! only repeat work.

use std::time::Duration;

use tessa_clock::{Mono, Now};

use crate::context::rounds::SPEAKER_GAP;

/// The others beat this often at least, and [`STANDBY_EARLY`] sooner if they are awake, as they
/// are for every second beat of the speaker's.
const STANDBY_GAP: Duration = Duration::from_millis(1_850);
const STANDBY_EARLY: Duration = Duration::from_millis(300);
/// How long a sibling that cannot speak keeps its turn.
const UNABLE_GRACE: Duration = Duration::from_millis(500);
/// How late a heartbeat may be before its sender counts as gone.
const PATIENCE: Duration = Duration::from_millis(600);
/// Replaces that for a while after any heartbeat was really late: on a starved machine, changing
/// speakers only adds work.
const STARVED_PATIENCE: Duration = Duration::from_secs(2);
const STARVED_FOR: Duration = Duration::from_secs(10);
/// A heartbeat or a poll that is later than this shows starvation.
const LATE: Duration = Duration::from_millis(200);

pub(super) struct Speaker {
    me: u8,
    siblings: Vec<Sibling>,
    /// When the next beat is due, and what the last one said.
    last_beat: Option<(Mono, Beat)>,
    speaking: bool,
    starved_until: Mono,
    wake_at: Mono,
}

#[derive(Clone, Copy, Default)]
struct Sibling {
    /// Until when it counts as alive and able.
    able_until: Mono,
    beat_due: Option<Mono>,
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
        let siblings = vec![Sibling::default(); replicas];
        Speaker {
            me,
            siblings,
            last_beat: None,
            speaking: false,
            starved_until: Mono(0),
            wake_at: Mono::NEVER,
        }
    }

    /// A sibling that has just connected is taken for able until it says otherwise, so that
    /// replicas that start together do not all speak. One that is speaking waits for its word.
    pub fn on_connected(&mut self, sibling: u8, now: Mono) {
        if !self.speaking {
            self.on_beat(sibling, Beat { able: true, speaking: true }, now);
        }
        self.beat_at_once();
    }

    pub fn beat_at_once(&mut self) {
        self.last_beat = None;
    }

    /// A sibling that is catching up keeps its turn for a moment, for the same reason.
    pub fn on_beat(&mut self, sibling: u8, beat: Beat, now: Mono) {
        let Some(sibling) = self.siblings.get_mut(usize::from(sibling)) else { return };
        if sibling.beat_due.replace(now + beat.gap()).is_some_and(|due| now > due + LATE) {
            self.starved_until = now + STARVED_FOR;
        }
        let patience = if now < self.starved_until { STARVED_PATIENCE } else { PATIENCE };
        sibling.able_until = match beat.able {
            true => now + beat.gap() + patience,
            false => sibling.able_until.min(now + UNABLE_GRACE),
        };
    }

    /// This replica's machine is starved, and its siblings may fare worse. The beats that are
    /// awaited now get the longer patience too.
    pub fn on_starved(&mut self, now: Mono) {
        self.starved_until = now + STARVED_FOR;
        for sibling in &mut self.siblings {
            if let Some(due) = sibling.beat_due
                && now < sibling.able_until
                && sibling.able_until == due + PATIENCE
            {
                sibling.able_until = due + STARVED_PATIENCE;
            }
        }
    }

    pub fn on_gone(&mut self, sibling: u8) {
        if let Some(sibling) = self.siblings.get_mut(usize::from(sibling)) {
            *sibling = Sibling::default();
        }
    }

    /// Whether we speak. One that is not fit, for a doubtful clock, routers that only others hear or
    /// a store that has not caught up, speaks only if no sibling can.
    pub fn speaks(&mut self, may_speak: bool, is_fit: bool, now: Mono) -> bool {
        self.excuse_own_stall(now);
        let ahead = if is_fit { usize::from(self.me) } else { self.siblings.len() };
        self.speaking =
            may_speak && self.siblings[..ahead].iter().all(|sibling| sibling.able_until <= now);
        self.speaking
    }

    /// Whether `beat` is due to be sent. If so, it counts as sent.
    pub fn beat_due(&mut self, beat: Beat, now: Now) -> bool {
        let (early, next) = match beat.speaking {
            true => (Duration::ZERO, now.next_multiple(SPEAKER_GAP)),
            false => (STANDBY_EARLY, now.mono + STANDBY_GAP),
        };
        let due = self.last_beat.is_none_or(|(at, last)| last != beat || at <= now.mono + early);
        if due {
            self.last_beat = Some((next, beat));
        }
        due
    }

    pub fn deadline(&mut self, now: Mono) -> Mono {
        if self.siblings.len() > 1 {
            let next_beat = self.last_beat.map_or(now, |(at, _)| at);
            let lapses = self.siblings.iter().map(|sibling| sibling.able_until);
            self.wake_at = lapses.filter(|until| *until > now).fold(next_beat, Mono::min);
        }
        self.wake_at
    }

    /// If we were not run on time, siblings' heartbeats may be waiting unread.
    fn excuse_own_stall(&mut self, now: Mono) {
        let wake_at = std::mem::replace(&mut self.wake_at, Mono::NEVER);
        if now > wake_at + LATE {
            self.starved_until = now + STARVED_FOR;
            for sibling in self.siblings.iter_mut().filter(|sibling| sibling.able_until >= wake_at)
            {
                sibling.able_until = sibling.able_until.max(now + PATIENCE);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPEAKING: Beat = Beat { able: true, speaking: true };

    fn ms(ms: u64) -> Mono {
        Mono(ms * 1_000_000)
    }

    fn at(millis: u64) -> Now {
        Now::default() + Duration::from_millis(millis)
    }

    #[test]
    fn a_standby_beats_when_the_speaker_wakes_it() {
        let (mut second, beat) = (Speaker::new(1, 3), Beat { able: true, speaking: false });
        let woken = (0..10).map(|beats| 855 * beats + 3);
        let sent: Vec<_> = woken.filter(|&millis| second.beat_due(beat, at(millis))).collect();
        assert_eq!(sent, [3, 1_713, 3_423, 5_133, 6_843]);
    }

    #[test]
    fn the_next_replica_takes_over_after_a_missed_beat_and_hands_back() {
        let mut second = Speaker::new(1, 3);
        second.on_beat(0, SPEAKING, ms(1_000));
        assert!(!second.speaks(true, true, ms(2_400)));
        assert!(second.speaks(true, true, ms(2_600)));
        assert!(!second.speaks(false, true, ms(2_600)));
        second.on_beat(0, SPEAKING, ms(2_700));
        assert!(!second.speaks(true, true, ms(2_700)));
        second.on_gone(0);
        assert!(second.speaks(true, true, ms(2_700)));
    }

    #[test]
    fn the_speaker_carries_on_while_an_earlier_replica_catches_up() {
        let mut second = Speaker::new(1, 3);
        assert!(second.speaks(true, true, ms(1_000)));
        second.on_connected(0, ms(1_100));
        assert!(second.speaks(true, true, ms(1_100)));
        second.on_beat(0, Beat { able: false, speaking: false }, ms(1_110));
        assert!(second.speaks(true, true, ms(1_110)));
        second.on_beat(0, SPEAKING, ms(3_000));
        assert!(!second.speaks(true, true, ms(3_000)));
    }

    #[test]
    fn starvation_does_not_change_the_speaker() {
        let mut second = Speaker::new(1, 3);
        second.on_beat(0, SPEAKING, ms(1_000));
        second.beat_due(Beat { able: true, speaking: false }, at(1_000));
        assert_eq!(second.deadline(ms(1_000)), ms(2_455));
        assert!(!second.speaks(true, true, ms(9_000)), "its own stall");
        second.on_beat(0, SPEAKING, ms(9_000));
        assert!(!second.speaks(true, true, ms(11_800)), "the speaker's next stall");
        assert!(second.speaks(true, true, ms(12_000)));
    }

    #[test]
    fn a_starved_standby_is_patient_with_the_first_late_beat() {
        let mut second = Speaker::new(1, 3);
        second.on_beat(0, SPEAKING, ms(1_000));
        second.on_starved(ms(1_500));
        assert!(!second.speaks(true, true, ms(3_800)));
        assert!(second.speaks(true, true, ms(3_900)));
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
