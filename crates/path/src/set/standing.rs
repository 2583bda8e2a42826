//! Whether a segment is still worth having.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{CHANGEOVER, TrustError, TrustStore};

use crate::{Rejected, Segment, Verified};

/// Far enough ahead to see past a root's replacement that has no grace period.
const LOOKAHEAD: Duration = CHANGEOVER.saturating_add(Duration::from_secs(1));

/// How the trust store regards a verified segment, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Trusted.
    Good,
    /// Trusted for a few seconds more. A signer has a new key, so a replacement is being made.
    Superseded,
    /// Expired, or no active TRC vouches for a signer.
    Lapsed,
    /// A signer is banned.
    Banned,
}

impl Standing {
    /// Judges a segment. Checks no signature.
    pub fn of(segment: &Verified<Segment>, trust: &TrustStore, now: Wall) -> Standing {
        match segment.still_trusted(trust, now) {
            Err(Rejected::Untrusted(_, TrustError::Banned(_))) => return Standing::Banned,
            Err(_) => return Standing::Lapsed,
            Ok(()) => {}
        }
        let soon = now + LOOKAHEAD;
        let is_superseded = |(index, hop): (usize, &crate::Hop)| {
            let chains = trust.chains(hop.isd_as);
            let lasting = || chains.iter().filter(|chain| trust.standing(chain, soon).is_ok());
            chains.len() > 1
                && lasting().next().is_some()
                && lasting().all(|chain| chain.key_id() != segment.key_id(index))
        };
        let superseded = segment.hops().iter().enumerate().any(is_superseded);
        if superseded { Standing::Superseded } else { Standing::Good }
    }
}
