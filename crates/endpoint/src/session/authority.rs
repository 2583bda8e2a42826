//! What sessions rest on: a member's key, and the grant of a host that has its own.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::{Mono, Now, Wall};
use tessa_proto::proto::crypto::v1::{Header, HeaderAndBody};
use tessa_trust::{Signed, TrustError, TrustStore};
use tessa_wire::IsdAs;

/// A key that a rollover has only superseded keeps its sessions as long as its paths, since the peer
/// may wait that long for its new certificate.
const LINGER: Duration = Duration::from_secs(6);
/// After that a host ends one such session in this time, and all within the spread. A whole domain
/// would otherwise shake hands again at once, while its paths are being replaced too.
const PACE: Duration = Duration::from_millis(50);
const SPREAD: Duration = Duration::from_secs(14);
/// How often one that lingers is judged again, since its grant may end meanwhile.
const REVIEW_GAP: Duration = Duration::from_millis(250);

/// The right of one peer host to speak for its member. All sessions that rest on it share it.
pub(crate) struct Authority {
    ip: IpAddr,
    /// One of the credentials that were signed under it.
    credential: Signed,
    ended: OnceLock<Mono>,
}

impl Authority {
    /// When it was found to have ended. It never returns: a new handshake makes a new one.
    pub fn ended(&self) -> Option<Mono> {
        self.ended.get().copied()
    }
}

struct Entry {
    authority: Arc<Authority>,
    /// When it ends, while a rollover has superseded its key.
    lingers_until: Option<Mono>,
}

/// The authorities behind a host's sessions, in both directions.
pub(crate) struct Authorities {
    /// By the host, its member, the member's key and the grant.
    known: BTreeMap<(IpAddr, IsdAs, Bytes, Bytes), Entry>,
    /// All are judged again after this time, or once the trust store counts another loss.
    good_until: Wall,
    losses: u64,
    /// At this many, those that no session uses any more are dropped.
    prune_at: usize,
}

impl Authorities {
    pub fn new() -> Authorities {
        Authorities { known: BTreeMap::new(), good_until: Wall::NEVER, losses: 0, prune_at: 0 }
    }

    /// The authority behind a credential of the host at `ip`, which has just been verified.
    pub fn admit(
        &mut self,
        ip: IpAddr,
        credential: Signed,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Arc<Authority>, TrustError> {
        self.good_until = self.good_until.min(trust.host_trusted_until(ip, &credential, now)?);
        if self.known.len() >= self.prune_at {
            self.known.retain(|_, it| Arc::strong_count(&it.authority) > 1);
            self.prune_at = 2 * self.known.len() + 1;
        }
        let key = (ip, credential.isd_as, credential.key_id.clone(), grant_of(&credential));
        let new = || {
            let authority = Arc::new(Authority { ip, credential, ended: OnceLock::new() });
            Entry { authority, lingers_until: None }
        };
        Ok(Arc::clone(&self.known.entry(key).or_insert_with(new).authority))
    }

    /// Judges them all again, if trust has changed or a validity has run out. Returns whether one
    /// has ended.
    pub fn review(&mut self, trust: &TrustStore, now: Now) -> bool {
        if now.wall <= self.good_until && trust.losses() == self.losses {
            return false;
        }
        (self.good_until, self.losses) = (Wall::NEVER, trust.losses());
        let (before, mut superseded) = (self.known.len(), Vec::new());
        for entry in self.known.values_mut() {
            let it = &entry.authority;
            match trust.host_trusted_until(it.ip, &it.credential, now.wall) {
                Ok(until) => {
                    (self.good_until, entry.lingers_until) = (self.good_until.min(until), None)
                }
                Err(TrustError::NoActiveTrc(_))
                    if entry.lingers_until.is_none_or(|at| now.mono < at) =>
                {
                    self.good_until = self.good_until.min(now.wall + REVIEW_GAP);
                    superseded.extend(entry.lingers_until.is_none().then_some(entry));
                }
                Err(why) => {
                    tracing::debug!(member = %it.credential.isd_as, host = %it.ip, %why, "lost trust");
                    it.ended.get_or_init(|| now.mono);
                }
            }
        }
        spread(superseded, now.mono + LINGER);
        self.known.retain(|_, it| it.authority.ended().is_none());
        self.known.len() < before
    }
}

/// Gives each of the `superseded` its end, from `first` on.
fn spread(mut superseded: Vec<&mut Entry>, first: Mono) {
    // Signatures are random, so hosts do not all turn to the same peer first.
    superseded.sort_by_key(|it| it.authority.credential.message.signature.clone());
    let sessions = |it: &Entry| Arc::strong_count(&it.authority) as u32 - 1;
    let each = PACE.min(SPREAD / superseded.iter().map(|it| sessions(it)).sum::<u32>().max(1));
    let mut end = first;
    for entry in superseded {
        entry.lingers_until = Some(end);
        end += each * sessions(entry);
    }
}

fn grant_of(credential: &Signed) -> Bytes {
    let signed = HeaderAndBody::decode(credential.message.header_and_body.clone());
    let header = signed.and_then(|signed| Header::decode(signed.header));
    header.expect("a verified credential has been decoded before").metadata
}
