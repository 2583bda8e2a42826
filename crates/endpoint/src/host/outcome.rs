//! How an async send ends.

use std::time::{Duration, SystemTime};

use tessa_clock::{Clock, Mono};

use crate::{MAX_LATENESS, NotSent, Outcome, Settled, SharedPath, Unknown};

/// The receiving application has the message, once and intact.
#[derive(Clone, Debug)]
pub struct Acknowledged {
    /// Every path that a part of it was sent on.
    pub paths: Vec<SharedPath>,
    /// Whether any part was sent more than once.
    pub resent: bool,
}

/// A send that did not end in an acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The receiving application does not have it and never will, so sending it again is safe.
    #[error("not sent: {0}")]
    NotSent(NotSent),
    /// It may have been delivered. Ask the receiver before sending it again.
    #[error("outcome unknown: {0}")]
    Unknown(Unsettled),
}

/// A message whose fate is not known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct Unsettled {
    /// Why not.
    pub why: Unknown,
    /// From this time on this machine's clock, it can no longer be handed over. Only then is the
    /// receiver's word that it does not have it final.
    pub safe_from: SystemTime,
    /// Every path that a part of it was sent on.
    pub paths: Vec<SharedPath>,
}

impl Unsettled {
    /// How long it still is until asking the receiver is safe.
    pub fn wait(&self) -> Duration {
        self.safe_from.duration_since(SystemTime::now()).unwrap_or_default()
    }
}

impl SendError {
    pub(super) fn host_stopped(deadline: Mono, clock: &Clock) -> SendError {
        unknown(Unknown::SessionEnded, deadline + MAX_LATENESS, Vec::new(), clock)
    }
}

pub(super) fn of(settled: Settled, clock: &Clock) -> Result<Acknowledged, SendError> {
    let (safe_from, paths) = (settled.safe_from(), settled.paths.into_vec());
    match settled.outcome {
        Outcome::Acknowledged => Ok(Acknowledged { paths, resent: settled.resent }),
        Outcome::NotSent(why) => Err(SendError::NotSent(why)),
        Outcome::Unknown(why) => Err(unknown(why, safe_from, paths, clock)),
    }
}

fn unknown(why: Unknown, safe_from: Mono, paths: Vec<SharedPath>, clock: &Clock) -> SendError {
    let wait = safe_from - clock.mono();
    SendError::Unknown(Unsettled { why, safe_from: SystemTime::now() + wait, paths })
}
