//! A link's rate and its queue.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::input::{InputError, Source, Spanned};

/// What a link carries each way. What is `None` was not stated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    /// The rate, counting whole IP packets. Unlimited by default.
    pub bandwidth_mbit: Option<f64>,
    /// The longest that a datagram waits for its turn. One that would wait longer is dropped.
    pub queue_ms: Option<f64>,
}

const DEFAULT_QUEUE_MS: f64 = 50.0;

impl Capacity {
    pub(crate) fn check(
        source: Source,
        bandwidth_mbit: &Option<Spanned<f64>>,
        queue_ms: &Option<Spanned<f64>>,
    ) -> Result<Capacity, InputError> {
        Ok(Capacity {
            bandwidth_mbit: source.optional("bandwidth_mbit", bandwidth_mbit, 0.001, 1e7)?,
            queue_ms: source.optional("queue_ms", queue_ms, 0.0, 60_000.0)?,
        })
    }

    /// This, with what it does not state taken from `other`.
    pub fn or(self, other: Capacity) -> Capacity {
        Capacity {
            bandwidth_mbit: self.bandwidth_mbit.or(other.bandwidth_mbit),
            queue_ms: self.queue_ms.or(other.queue_ms),
        }
    }

    /// How long `bytes` occupy the line, if it has a rate.
    #[inline]
    pub fn time_for(self, bytes: usize) -> Option<Duration> {
        self.bandwidth_mbit.map(|mbit| Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit))
    }

    /// The longest wait in the queue.
    #[inline]
    pub fn queue(self) -> Duration {
        Duration::from_secs_f64(self.queue_ms.unwrap_or(DEFAULT_QUEUE_MS) / 1e3)
    }
}
