//! The only way to a [`Verified`] segment, link state or withdrawal.

mod batch;
mod memory;

use std::ops::Deref;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Wall};
use tessa_trust::{PublicKey, TrustError, TrustStore, Validity};
use tessa_wire::{IsdAs, hop_expiry};

use crate::segment::EXP_TIME_UNIT;
use crate::statement::Statement;
use crate::{Extender, Hop, LinkState, Malformed, Port, Segment, Withdrawal};
use memory::{Memory, Prefixes};

/// Something whose signatures were good. Time passes and trust changes, so ask
/// [`Verified::still_trusted`] before each use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Deref for Verified<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Verifiable> Verified<T> {
    /// Judges expiry and the signers' certificates again. Checks no signature.
    pub fn still_trusted(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected> {
        self.0.check_trust(trust, now)
    }
}

/// Why something signed is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It could not be read. Only [`Verifier::verify_each`] reads.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Its life is over.
    #[error("it expired at {0}")]
    Expired(Wall),
    /// Its timestamp is further ahead than any clock error explains.
    #[error("its timestamp, {0}, lies in the future")]
    Future(Wall),
    /// No active TRC vouches for a signer's key, or its chain has not arrived.
    #[error("the key of {0} is not trusted: {1}")]
    Untrusted(IsdAs, TrustError),
    /// It is forged, or was altered.
    #[error("the signature of {0} is wrong")]
    Signature(IsdAs),
}

impl Rejected {
    /// Whether it may yet be accepted, once a chain or TRC has arrived.
    pub fn is_unknown_key(&self) -> bool {
        matches!(self, Rejected::Untrusted(_, error) if error.is_unknown())
    }
}

/// Checks signatures, each only once: it remembers the prefixes of segments that were good.
#[derive(Default)]
pub struct Verifier {
    memory: Memory,
    signatures_checked: u64,
    /// Threads that a large batch may use besides the caller's.
    helpers: usize,
}

impl Verifier {
    /// A verifier that works on the caller's thread.
    pub fn new() -> Verifier {
        Verifier::default()
    }

    /// A verifier that spreads large batches over `threads` threads, which end with the batch.
    pub fn with_threads(threads: usize) -> Verifier {
        Verifier { helpers: threads.saturating_sub(1), ..Verifier::default() }
    }

    /// Checks expiry, certificates and signatures, in that order of cost.
    pub fn verify<T: Verifiable>(
        &mut self,
        trust: &TrustStore,
        item: T,
        now: Wall,
    ) -> Result<Verified<T>, Rejected> {
        item.check_signatures(self, trust, now).map(|()| Verified(item))
    }

    /// Ends `beacon` with this member's own entry. All is checked as by [`Verifier::verify`], but
    /// for the signature that was made just now, if its key is the trusted one.
    pub fn terminate(
        &mut self,
        trust: &TrustStore,
        own: &Extender<'_>,
        beacon: &Segment,
        ingress: &Port,
    ) -> Option<Verified<Segment>> {
        let segment = own.extend(beacon, ingress, None).ok()?;
        let last = Prefixes::of(&segment, trust, own.now).ok()?.0.pop()?;
        if last.key == own.signer.public() {
            self.memory.remember(last.fingerprint);
        }
        self.verify(trust, segment, own.now).ok()
    }

    /// Takes back what this very replica verified earlier and has kept under a MAC of its own.
    /// Expiry and certificates are checked again; signatures are not.
    pub fn restore<T: Verifiable>(
        trust: &TrustStore,
        item: T,
        now: Wall,
    ) -> Result<Verified<T>, Rejected> {
        item.check_trust(trust, now).map(|()| Verified(item))
    }

    /// Hashes of the segments' signatures that it has found good, each with its key: under 3 MB.
    pub fn remembered(&self) -> Vec<u8> {
        self.memory.all().copied().collect::<Vec<_>>().into_flattened()
    }

    /// Takes back what [`Verifier::remembered`] gave this very replica, and it has kept under a
    /// MAC of its own. Those signatures are not checked again; expiry and certificates are.
    pub fn recall(&mut self, remembered: &[u8]) {
        remembered.as_chunks().0.iter().for_each(|&fingerprint| self.memory.remember(fingerprint));
    }

    /// How many signatures it has really checked.
    pub fn signatures_checked(&self) -> u64 {
        self.signatures_checked
    }

    fn check_statement(
        &mut self,
        Statement { signed, kind, .. }: &Statement,
        key: &PublicKey,
    ) -> Result<(), Rejected> {
        self.signatures_checked += 1;
        signed.verify(key, &[kind]).map_err(|_| Rejected::Signature(signed.isd_as))
    }
}

/// What a [`Verifier`] takes: [`Segment`], [`LinkState`], [`Withdrawal`], [`LinkList`] and [`WayRequest`].
pub trait Verifiable: sealed::Checks {}

impl<T: sealed::Checks> Verifiable for T {}

mod sealed {
    use super::{Rejected, TrustStore, Verifier, Wall};

    pub trait Checks {
        fn check_trust(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected>;

        /// Includes `check_trust`.
        fn check_signatures(
            &self,
            verifier: &mut Verifier,
            trust: &TrustStore,
            now: Wall,
        ) -> Result<(), Rejected>;
    }
}

impl sealed::Checks for Segment {
    fn check_trust(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected> {
        check_time(self, now)?;
        self.hops().iter().try_for_each(|hop| hop_key(self, hop, trust, now).map(drop))
    }

    fn check_signatures(
        &self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<(), Rejected> {
        // From the end: a forger's own entry is the likeliest to be wrong, and then costs one check.
        for entry in Prefixes::of(self, trust, now)?.0.iter().rev() {
            if !verifier.memory.recalls(&entry.fingerprint) {
                verifier.signatures_checked += 1;
                entry.check(self)?;
                verifier.memory.remember(entry.fingerprint);
            }
        }
        verifier.memory.on_good(self.expiry(), now);
        Ok(())
    }
}

impl sealed::Checks for LinkState {
    fn check_trust(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected> {
        statement_key(self.statement(), trust, now).map(drop)
    }

    fn check_signatures(
        &self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<(), Rejected> {
        // A record outlives its key, so a thief must not sign one that none can follow. Numbers
        // grow by 8 a millisecond; this bound is beyond any clock's, and always grows faster.
        if self.number() > u64::MAX / 2 + now.0 / 1_000 {
            return Err(Malformed::OutOfRange.into());
        }
        verifier.check_statement(self.statement(), statement_key(self.statement(), trust, now)?)
    }
}

impl sealed::Checks for Withdrawal {
    fn check_trust(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected> {
        if self.expiry() <= now {
            return Err(Rejected::Expired(self.expiry()));
        }
        // No segment lives longer, so nothing needs a tombstone that does.
        if self.expiry() > now + EXP_TIME_UNIT * 258 {
            return Err(Rejected::Future(self.expiry()));
        }
        statement_key(self.statement(), trust, now).map(drop)
    }

    fn check_signatures(
        &self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<(), Rejected> {
        self.check_trust(trust, now)?;
        verifier.check_statement(self.statement(), statement_key(self.statement(), trust, now)?)
    }
}

/// A statement that counts for a fixed time from its signing.
pub(crate) trait Passing {
    fn statement_and_life(&self) -> (&Statement, Duration);
}

impl<T: Passing> sealed::Checks for T {
    fn check_trust(&self, trust: &TrustStore, now: Wall) -> Result<(), Rejected> {
        let (statement, life) = self.statement_and_life();
        match statement.signed.timestamp {
            at if at + life <= now => Err(Rejected::Expired(at + life)),
            // Both clocks may be off.
            at if at > now + 2 * MAX_SKEW => Err(Rejected::Future(at)),
            _ => statement_key(statement, trust, now).map(drop),
        }
    }

    fn check_signatures(
        &self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<(), Rejected> {
        self.check_trust(trust, now)?;
        let (statement, _) = self.statement_and_life();
        verifier.check_statement(statement, statement_key(statement, trust, now)?)
    }
}

fn check_time(segment: &Segment, now: Wall) -> Result<(), Rejected> {
    let timestamp = Wall::from_secs(segment.timestamp().into());
    if segment.expiry() <= now {
        Err(Rejected::Expired(segment.expiry()))
    } else if segment.is_dated_ahead(now) {
        Err(Rejected::Future(timestamp))
    } else {
        Ok(())
    }
}

/// The hop's key, if its certificate covers the hop's whole life.
fn hop_key<'t>(
    segment: &Segment,
    hop: &Hop,
    trust: &'t TrustStore,
    now: Wall,
) -> Result<&'t PublicKey, Rejected> {
    let from = Wall::from_secs(segment.timestamp().into());
    let life = Validity { from, until: hop_expiry(segment.timestamp(), hop.exp_time) };
    trust
        .key(hop.isd_as, segment.signed(hop).key_id, life, now)
        .map_err(|error| Rejected::Untrusted(hop.isd_as, error))
}

/// The signer's key, if its certificate holds now.
fn statement_key<'t>(
    Statement { signed, .. }: &Statement,
    trust: &'t TrustStore,
    now: Wall,
) -> Result<&'t PublicKey, Rejected> {
    trust
        .key(signed.isd_as, &signed.key_id, Validity { from: now, until: now }, now)
        .map_err(|error| Rejected::Untrusted(signed.isd_as, error))
}
