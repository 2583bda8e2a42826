//! How much of what a host has lately sent again had only been late.

use tessa_clock::Mono;

use crate::engine::sender::tuning::{AFTERMATH, COPIED, RETRY, WASTE};

/// Two counts of acked packets, which fade within a few seconds.
#[derive(Default)]
pub struct Waste {
    all: f32,
    in_vain: f32,
    faded_at: Mono,
}

impl Waste {
    /// Takes the ack of a message's packet, which may have been sent again `in_vain`.
    #[inline]
    pub fn on_ack(&mut self, in_vain: bool, now: Mono) {
        if now - self.faded_at > RETRY {
            let kept = (-(now - self.faded_at).div_duration_f32(AFTERMATH)).exp();
            *self = Waste { all: self.all * kept, in_vain: self.in_vain * kept, faded_at: now };
        }
        self.all += 1.0;
        self.in_vain += f32::from(in_vain);
    }

    /// Whether that is more than a few packets, and more than the host's share.
    #[inline]
    pub fn is_excessive(&self) -> bool {
        self.in_vain > f32::from(COPIED.0) + WASTE * self.all
    }
}
