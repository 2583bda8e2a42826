//! Signatures that are checked long afterwards.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{Archive, Domain, Signatory, Trc, TrustError, Warrant};
use tessa_wire::IsdAs;

use crate::grants::{IP, TIME, host};
use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

fn verify(trcs: &[&Trc], by: &Signatory, member: IsdAs, time: Wall) -> Result<(), TrustError> {
    let mut archive = Archive::new(trcs.iter().copied().cloned().collect())?;
    archive.verify(&Warrant::parse(by.warrant().raw())?, member, b"x", &by.sign(b"x", time))
}

#[test]
fn a_signature_counts_for_its_member_and_within_its_grant_and_certificate() {
    let (domain, store) = founded();
    let (trcs, member) = ([domain.trc()], Signatory::new(&domain.signer(LEAF)));
    let host = Signatory::new(&host(&domain).signer(&store, NOW));
    assert_eq!(verify(&trcs, &host, LEAF, TIME.until), Ok(()));
    let ended = Err(TrustError::GrantEnded(IP, TIME.until));
    assert_eq!(verify(&trcs, &host, LEAF, TIME.until + SECOND), ended);
    let other = verify(&trcs, &host, CORES[0], NOW).unwrap_err().to_string();
    assert!(other.contains("another member's"), "{other}");
    let last = domain.signer(LEAF).validity().until;
    assert_eq!(verify(&trcs, &member, LEAF, last), Ok(()));
    assert!(matches!(
        verify(&trcs, &member, LEAF, last + SECOND),
        Err(TrustError::NotValidNow(..))
    ));
    assert_eq!(verify(&[], &member, LEAF, NOW), Err(TrustError::UnknownDomain(1)));
    assert!(verify(&[founded().0.trc()], &member, LEAF, NOW).is_err());
}

#[test]
fn a_grant_does_not_go_with_another_chain() {
    let [own, forged] = [founded(), founded()];
    let granted = Signatory::new(&host(&forged.0).signer(&forged.1, NOW));
    let grant = granted.warrant().grant().unwrap().encode();
    let chain = Signatory::new(&own.0.signer(LEAF)).warrant().raw().clone();
    let joined = [&chain[..chain.len() - 2], &(grant.len() as u16).to_be_bytes(), &grant].concat();
    assert_eq!(Warrant::parse(&joined).unwrap_err(), TrustError::BadSignature(LEAF));
}

#[test]
fn a_replaced_root_vouches_for_what_was_signed_until_five_minutes_later() {
    let (mut domain, _) = founded();
    let (first, old) = (domain.trc().clone(), Signatory::new(&domain.signer(LEAF)));
    domain.roll_over(Duration::ZERO, true, NOW + HOUR).unwrap();
    let (trcs, new) = ([domain.trc(), &first, &first], Signatory::new(&domain.signer(LEAF)));
    for time in [NOW, NOW + HOUR + 290 * SECOND] {
        assert_eq!(verify(&trcs, &old, LEAF, time), Ok(()));
    }
    let later = NOW + HOUR + 310 * SECOND;
    assert_eq!(verify(&trcs, &old, LEAF, later), Err(TrustError::NoActiveTrc(LEAF)));
    assert_eq!(verify(&trcs, &new, LEAF, later), Ok(()));
    assert_eq!(verify(&trcs[..1], &old, LEAF, NOW), Err(TrustError::UnknownRoot(LEAF)));
}

#[test]
fn a_trust_reset_ends_the_earlier_line_and_keeps_what_it_signed() {
    let (domain, _) = founded();
    let successor = Domain::with_members(&CORES, &[LEAF], NOW + HOUR);
    let mut payload = successor.trc().payload().clone();
    (payload.id.base, payload.id.serial, payload.validity.from) = (2, 2, NOW + HOUR);
    let reset = Trc::unsigned(&payload.encode().unwrap()).unwrap();
    let reset = reset.signed_as_needed(None, successor.voters(), NOW + HOUR).unwrap();
    let [old, new] = [&domain, &successor].map(|it| Signatory::new(&it.signer(LEAF)));
    let (trcs, later) = ([domain.trc(), &reset], NOW + 2 * HOUR);
    assert_eq!(
        [verify(&trcs, &old, LEAF, NOW), verify(&trcs, &new, LEAF, later)],
        [Ok(()), Ok(())]
    );
    assert!(verify(&trcs, &old, LEAF, later).is_err());
}
