//! How an async send ends.

use std::time::{Duration, SystemTime};

use tessa_clock::Deadline;

use crate::{MAX_LATENESS, NotSent, Outcome, Reply, SharedPath, Unknown};

/// The receiving application has the message, once and intact.
#[derive(Clone, Debug)]
pub struct Acknowledged {
    /// Every path that a part of it was sent on.
    pub paths: Vec<SharedPath>,
    /// Whether any part was sent more than once.
    pub resent: bool,
}

impl Acknowledged {
    pub(super) fn new(paths: &[SharedPath], resent: bool, _: Reply) -> Acknowledged {
        Acknowledged { paths: paths.to_vec(), resent }
    }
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

/// How a send or a call ended, and where it went.
#[derive(Clone, Debug)]
pub struct Report<T = Acknowledged> {
    /// Its outcome.
    pub result: Result<T, SendError>,
    /// Every path that a part of it was sent on. One that is "not sent" may have crossed networks, and
    /// come back.
    pub paths: Vec<SharedPath>,
}

impl<T> Report<T> {
    pub(super) fn new(
        outcome: Outcome,
        paths: Vec<SharedPath>,
        deadline: Deadline,
        acknowledged: impl FnOnce(&[SharedPath]) -> T,
    ) -> Report<T> {
        let result = match outcome {
            Outcome::Acknowledged => Ok(acknowledged(&paths)),
            Outcome::NotSent(why) => Err(SendError::NotSent(why)),
            Outcome::Unknown(why) => {
                let safe_from = (deadline + MAX_LATENESS).wall_at_least();
                Err(SendError::Unknown(Unsettled { why, safe_from, paths: paths.clone() }))
            }
        };
        Report { result, paths }
    }
}
