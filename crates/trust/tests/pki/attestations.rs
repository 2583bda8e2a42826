//! Signatures that are checked long afterwards.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{Attestation, Domain, Draft, Signer, Trc, TrustError};

use crate::grants::{IP, TIME, host};
use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

fn verify(signer: &Signer, then: Wall, trcs: &[Trc]) -> Result<(), TrustError> {
    Attestation::parse(&Attestation::sign(signer, &[b"paid"], then))?.verify(&[b"paid"], trcs)
}

#[test]
fn a_replaced_root_counts_for_what_was_signed_in_its_time_only() {
    let (mut domain, _) = founded();
    let (old, mut trcs) = (domain.signer(LEAF), vec![domain.trc().clone()]);
    for hours in [1, 2, 3] {
        domain.roll_over(Duration::ZERO, hours == 1, NOW + hours * HOUR).unwrap();
        trcs.insert(0, domain.trc().clone());
    }
    assert_eq!(verify(&old, NOW + HOUR, &trcs), Ok(()));
    assert_eq!(verify(&old, NOW + HOUR + 4 * SECOND, &trcs), Err(TrustError::NoActiveTrc(LEAF)));
    assert_eq!(verify(&domain.signer(LEAF), NOW + 4 * HOUR, &trcs), Ok(()));
    assert_eq!(verify(&old, NOW, &trcs[..1]), Err(TrustError::UnknownRoot(LEAF)));
    trcs.remove(1);
    assert!(matches!(verify(&old, NOW, &trcs), Err(TrustError::Trc(..))));
}

#[test]
fn a_trust_reset_ends_the_earlier_base_when_it_is_made() {
    let (domain, _) = founded();
    let new = Domain::with_members(&CORES, &[LEAF], NOW + HOUR);
    let certificates = new.trc().payload().certificates.clone();
    let draft = Draft { certificates, cores: CORES.into(), ..Draft::default() };
    let unsigned = Trc::unsigned(&draft.base(2, NOW + HOUR).unwrap().encode().unwrap()).unwrap();
    let sign = |trc: Trc, voter| trc.signed_by(voter, NOW + HOUR).unwrap();
    let trcs = [new.voters().iter().fold(unsigned, sign), domain.trc().clone()];
    assert_eq!(verify(&domain.signer(LEAF), NOW + HOUR, &trcs), Ok(()));
    assert!(verify(&domain.signer(LEAF), NOW + HOUR + 4 * SECOND, &trcs).is_err());
    assert_eq!(verify(&new.signer(LEAF), NOW + HOUR + 4 * SECOND, &trcs), Ok(()));
}

#[test]
fn only_the_given_roots_and_the_signed_statement_count() {
    let (domain, _) = founded();
    let (trcs, other) = ([domain.trc().clone()], Domain::with_members(&CORES, &[LEAF], NOW));
    assert!(verify(&other.signer(LEAF), NOW, &trcs).is_err());
    assert_eq!(verify(&domain.signer(LEAF), NOW, &[]), Err(TrustError::UnknownDomain(1)));
    let late = domain.signer(LEAF).validity().until + SECOND;
    assert!(matches!(verify(&domain.signer(LEAF), late, &trcs), Err(TrustError::NotValidNow(..))));
    let signed = Attestation::parse(&Attestation::sign(&domain.signer(LEAF), &[b"paid"], NOW));
    assert_eq!(signed.unwrap().verify(&[b"laid"], &trcs), Err(TrustError::BadSignature(LEAF)));
}

#[test]
fn a_host_attests_for_as_long_as_its_grant_lasts() {
    let (domain, store) = founded();
    let (signer, trcs) = (host(&domain).signer(&store, NOW), [domain.trc().clone()]);
    assert_eq!(verify(&signer, TIME.until, &trcs), Ok(()));
    let ended = TrustError::GrantEnded(IP, TIME.until);
    assert_eq!(verify(&signer, TIME.until + SECOND, &trcs), Err(ended));
}
