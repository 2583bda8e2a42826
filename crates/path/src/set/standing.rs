//! Whether a segment is still worth having.

use tessa_clock::Wall;
use tessa_trust::{TrustError, TrustStore};

use crate::{Rejected, Segment, Verified};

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
        let mut hops = segment.hops().iter().enumerate();
        match hops.any(|(at, hop)| trust.is_superseded(hop.isd_as, segment.key_id(at), now)) {
            true => Standing::Superseded,
            false => Standing::Good,
        }
    }
}
