//! Whether a segment is still worth having.

use tessa_clock::Wall;
use tessa_trust::{Grace, Graces, TrustError, TrustStore, Validity};
use tessa_wire::{Isd, hop_expiry};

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

impl Verified<Segment> {
    /// Its entries whose keys are retiring with a grace that ends before it expires.
    pub fn retiring(
        &self,
        graces: &Graces,
        trust: &TrustStore,
        now: Wall,
    ) -> impl Iterator<Item = (usize, Grace)> {
        let entries = self.hops().iter().enumerate().filter_map(move |(at, hop)| {
            Some((at, graces.of_key((hop.isd_as, self.key_id(at)), trust, now)?))
        });
        entries.filter(|(_, grace)| grace.end() < self.expiry())
    }

    /// When the first of its signers in these `domains` loses trust, if one has or is superseded.
    pub fn trust_ends(&self, domains: &[Isd], trust: &TrustStore, now: Wall) -> Option<Wall> {
        let from = Wall::from_secs(self.timestamp().into());
        let hops = self.hops().iter().enumerate();
        let ends = hops.filter(|(_, hop)| domains.contains(&hop.isd_as.isd())).map(|(at, hop)| {
            let life = Validity { from, until: hop_expiry(self.timestamp(), hop.exp_time) };
            trust.key_ends(hop.isd_as, self.key_id(at), life, now)
        });
        ends.flatten().min()
    }
}
