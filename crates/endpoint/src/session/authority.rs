//! What sessions rest on: a member's key, and the grant of a host that has its own.
//!
//! Sessions carry messages only while their peer's authority holds. It belongs to the peer's host, so
//! one new credential renews all of them. `journal/renewing-sessions.md` has the other designs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Wall};
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{Signed, TrustError, TrustStore, Validity};
use tessa_wire::{Isd, IsdAs};

use super::{HandshakeError, identity};

/// A host has this long to renew after the last sign that its domain's new certificates are still
/// spreading: the bound on a failover for them to reach it too, and again for its renewal.
const RENEWAL_TIME: Duration = Duration::from_secs(2);
/// If they are late, a key whose root was replaced is relied on as long as its paths at most.
const LONGEST_WAIT: Duration = Duration::from_secs(6);
/// How often such a key is judged again, since its grant may end meanwhile.
const REVIEW_GAP: Duration = Duration::from_millis(250);

/// One run of a host. Whoever has stolen a member's key can claim its address, but not this key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Peer {
    pub isd_as: IsdAs,
    pub host: SocketAddr,
    pub key: [u8; 32],
}

impl Peer {
    pub(super) fn name(&self) -> String {
        format!("{},{}", self.isd_as, self.host)
    }
}

/// The right of one peer host to speak for its member. All sessions with it share this.
#[derive(Default)]
pub(crate) struct Authority {
    has_lapsed: AtomicBool,
    is_owed_renewal: AtomicBool,
}

impl Authority {
    /// Whether it has no trusted credential now. A new one, or a new certificate, brings it back.
    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed.load(Relaxed)
    }

    /// Whether the caller is the one to show the peer this host's new credential.
    pub fn take_owed_renewal(&self) -> bool {
        self.is_owed_renewal.load(Relaxed) && self.is_owed_renewal.swap(false, Relaxed)
    }
}

struct Entry {
    authority: Arc<Authority>,
    credential: Signed,
    /// A renewal that came ahead of its signer's certificate, and so is yet to be checked.
    early: Option<SignedMessage>,
}

impl Entry {
    /// Until when its sessions may carry messages, as far as can be said now.
    ///
    /// While no new certificate has come, no handshake can succeed, and trying would only slow the
    /// certificates further. So that one loss of trust waits until the peer has had its chance to renew.
    /// Hosts of its domain were last seen to do so at `renewed`.
    fn judge(
        &self,
        peer: &Peer,
        renewed: Wall,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Wall, HandshakeError> {
        let until = identity::good_until(&self.credential, peer, trust, now);
        if !matches!(until, Err(HandshakeError::Untrusted(TrustError::NoActiveTrc(_)))) {
            return until;
        }
        let has_new = trust.chains(peer.isd_as).iter().any(|chain| trust.vouches_for(chain, now));
        let last_came = trust.last_superseded(peer.isd_as.isd()).unwrap_or_default();
        let chance = if has_new { last_came.max(renewed) + RENEWAL_TIME } else { Wall::NEVER };
        // A host that hears of new roots late has so much less time left.
        let ended = trust.key_ends(peer.isd_as, &self.credential.key_id, Validity::at(now), now);
        let end = chance.min(ended.unwrap_or_default() + LONGEST_WAIT);
        if now < end && !self.authority.has_lapsed() {
            Ok(end.min(now + REVIEW_GAP))
        } else {
            until
        }
    }
}

/// The authorities behind a host's sessions, in both directions.
pub(crate) struct Authorities {
    known: BTreeMap<Peer, Entry>,
    /// By domain, when a host last moved on to its member's new key.
    renewed: BTreeMap<Isd, Wall>,
    /// All are judged again after this time, or once the trust store counts another loss.
    good_until: Wall,
    losses: u64,
    /// While some wait for a certificate, any change after this generation of the store counts.
    waiting_since: Option<u64>,
    /// At this many, those that no session uses any more are dropped.
    prune_at: usize,
}

impl Authorities {
    pub fn new() -> Authorities {
        let (known, renewed) = Default::default();
        Authorities {
            known,
            renewed,
            good_until: Wall::NEVER,
            losses: 0,
            waiting_since: None,
            prune_at: 0,
        }
    }

    /// Whether no authority has lapsed, which spares a look at each.
    pub fn all_hold(&self) -> bool {
        self.waiting_since.is_none()
    }

    /// The authority of a peer that shows `credential` in a handshake.
    pub(super) fn admit(
        &mut self,
        peer: Peer,
        credential: &[u8],
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Arc<Authority>, HandshakeError> {
        if self.known.len() >= self.prune_at {
            self.prune();
        }
        self.take(peer, &identity::parse(credential)?, trust, now)
    }

    /// Takes the new credential of a peer with which there are sessions. `None` means that it is
    /// not genuine.
    pub fn renew(
        &mut self,
        peer: Peer,
        credential: &[u8],
        trust: &TrustStore,
        now: Wall,
    ) -> Option<()> {
        if !self.known.contains_key(&peer) {
            return Some(());
        }
        let credential = identity::parse(credential).ok()?;
        let Err(error) = self.take(peer, &credential, trust, now) else { return Some(()) };
        self.known.get_mut(&peer)?.early = Some(may_mend(&error).then_some(credential)?);
        self.waiting_since.get_or_insert(trust.generation());
        Some(())
    }

    /// Notes that every peer needs this host's new credential.
    pub fn owe_renewals(&mut self) {
        self.known.values().for_each(|it| it.authority.is_owed_renewal.store(true, Relaxed));
    }

    /// Judges them all again, if trust has changed or a validity has run out. Returns whether one
    /// has lapsed.
    pub fn review(&mut self, trust: &TrustStore, now: Wall) -> bool {
        let has_news = self.waiting_since.is_some_and(|since| since != trust.generation());
        if now <= self.good_until && trust.losses() == self.losses && !has_news {
            return false;
        }
        self.prune();
        let early = self.known.iter_mut().filter_map(|(&peer, it)| Some((peer, it.early.take()?)));
        for (peer, credential) in early.collect::<Vec<_>>() {
            if self.take(peer, &credential, trust, now).is_err_and(|error| may_mend(&error)) {
                self.known.entry(peer).and_modify(|it| it.early = Some(credential));
            }
        }
        (self.good_until, self.losses, self.waiting_since) = (Wall::NEVER, trust.losses(), None);
        let mut any_lapsed = false;
        for (peer, entry) in &mut self.known {
            let renewed = self.renewed.get(&peer.isd_as.isd()).copied().unwrap_or_default();
            let until = entry.judge(peer, renewed, trust, now);
            let had_lapsed = entry.authority.has_lapsed.swap(until.is_err(), Relaxed);
            if until.is_err() || entry.early.is_some() {
                self.waiting_since = Some(trust.generation());
            }
            match until {
                Ok(until) => self.good_until = self.good_until.min(until),
                Err(_) if had_lapsed => {}
                Err(why) => {
                    tracing::debug!(member = %peer.isd_as, host = %peer.host, %why, "lost trust");
                    any_lapsed = true;
                }
            }
        }
        any_lapsed
    }

    /// Checks a credential, and keeps it unless the peer has a newer one that holds.
    fn take(
        &mut self,
        peer: Peer,
        credential: &SignedMessage,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Arc<Authority>, HandshakeError> {
        let credential = match self.known.get(&peer) {
            Some(known) if known.credential.message == *credential => known.credential.clone(),
            _ => identity::check(credential, &peer, trust, now)?,
        };
        self.good_until =
            self.good_until.min(identity::good_until(&credential, &peer, trust, now)?);
        let new =
            || Entry { authority: Arc::default(), credential: credential.clone(), early: None };
        let entry = self.known.entry(peer).or_insert_with(new);
        let had_lapsed = entry.authority.has_lapsed.swap(false, Relaxed);
        // One from a clock that was ahead is not the newer for that.
        let held_since = entry.credential.timestamp;
        if had_lapsed || held_since <= credential.timestamp || now + MAX_SKEW < held_since {
            if entry.credential.key_id != credential.key_id {
                let last = self.renewed.entry(peer.isd_as.isd()).or_default();
                *last = credential.timestamp.min(now).max(*last);
            }
            entry.credential = credential;
        }
        Ok(Arc::clone(&entry.authority))
    }

    fn prune(&mut self) {
        self.known.retain(|_, it| Arc::strong_count(&it.authority) > 1);
        self.prune_at = 2 * self.known.len() + 1;
    }
}

/// Whether a credential was refused before its signature was checked, for what trust may yet bring.
fn may_mend(error: &HandshakeError) -> bool {
    use TrustError::{BadSignature, Format};
    matches!(error, HandshakeError::Untrusted(why) if !matches!(why, BadSignature(_) | Format(_)))
}
