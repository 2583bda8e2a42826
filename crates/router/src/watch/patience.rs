//! How long a link may be silent before its users are warned.
//!
//! A false warning has hundreds of senders resend and move, just when machines are short of time. So a link
//! learns from every silence that was longer than its far end had promised, and not only from those that
//! raised an alarm. journal/routers-under-delay.md has the alternatives.

use std::time::Duration;

use tessa_clock::Mono;

/// A busy link that has been steady is in doubt after twice its longest recent silence, but not before this.
const SOONEST_DOUBT: Duration = Duration::from_millis(38);
const SILENCES_PERIOD: Duration = Duration::from_secs(2);
/// So many times the worst recent lateness is added, as a retransmission timer adds its variation.
const PER_LATENESS: u32 = 4;
const LATENESS_PERIOD: Duration = Duration::from_secs(4);

/// What one link's recent silences say of its next.
#[derive(Clone, Debug)]
pub struct Patience {
    silence: Peak,
    lateness: Peak,
    /// How late the far end has been seen to be in the present silence. The router's own waits are no part of it.
    late_by: Duration,
}

/// The greatest value of the present period and the one before.
#[derive(Clone, Debug)]
struct Peak {
    values: [Duration; 2],
    ends: Mono,
}

impl Patience {
    /// It begins as if the link had just had a `silence`.
    pub fn new(now: Mono, silence: Duration) -> Patience {
        let [silence, lateness] =
            [silence, Duration::ZERO].map(|it| Peak { values: [it; 2], ends: now });
        Patience { silence, lateness, late_by: Duration::ZERO }
    }

    /// The socket is empty, so long after something should have come.
    pub fn on_empty(&mut self, late_by: Duration) {
        self.late_by = late_by;
    }

    /// Something has come after a `silence`.
    pub fn on_heard(&mut self, now: Mono, silence: Duration) {
        self.silence.note(now, silence, SILENCES_PERIOD);
        self.lateness.note(now, std::mem::take(&mut self.late_by), LATENESS_PERIOD);
    }

    /// What is enough for a busy link, by its recent silences.
    pub fn if_steady(&self) -> Duration {
        (self.silence.greatest() * 2).max(SOONEST_DOUBT)
    }

    /// What to add for a far end that has been late.
    pub fn margin(&self) -> Duration {
        self.lateness.greatest() * PER_LATENESS
    }
}

impl Peak {
    fn note(&mut self, now: Mono, value: Duration, period: Duration) {
        if now >= self.ends {
            (self.values, self.ends) = ([self.values[1], Duration::ZERO], now + period);
        }
        self.values[1] = self.values[1].max(value);
    }

    fn greatest(&self) -> Duration {
        self.values[0].max(self.values[1])
    }
}
