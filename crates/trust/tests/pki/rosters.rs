//! A CA's roster saves signature checks, and vouches for nothing else.

use std::time::Duration;

use tessa_trust::{Chain, Domain, Material, PrivateKey, Roster, TrustError, TrustStore};

use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

/// The roster of the CA that issued the leaf's chain, listing `chains`.
pub fn roster(domain: &Domain, chains: &[&Chain], signed_at: tessa_clock::Wall) -> Roster {
    let ca = domain.signer(LEAF).chain().ca().clone();
    let key = &domain.authority(ca.isd_as().unwrap()).unwrap().key;
    Roster::sign(&ca, key, chains.iter().map(|chain| chain.member()), &[], &[], signed_at).unwrap()
}

/// A domain, and a store that holds only its TRC.
fn bare() -> (Domain, TrustStore) {
    let ((domain, _), mut store) = (founded(), TrustStore::new());
    store.add_trc(domain.trc().clone(), NOW).unwrap();
    (domain, store)
}

#[test]
fn a_listed_chain_costs_no_check_in_whatever_order_it_is_packed() {
    let (domain, mut store) = bare();
    let [listed, other] = [LEAF, CORES[0]].map(|member| domain.signer(member).chain().clone());
    let pieces =
        [Material::Chain(listed.clone()), Material::Roster(roster(&domain, &[&listed], NOW))];
    let before = store.signatures_checked();
    for piece in Material::unpack(&Material::pack(&pieces)[0], &TrustStore::new()) {
        assert_eq!(store.add(piece.unwrap(), NOW), Ok(true));
    }
    // The CA's certificate and the roster.
    assert_eq!(store.signatures_checked() - before, 2);
    assert!(store.vouches_for(&listed, NOW));
    assert_eq!(store.add_chain(other, NOW), Ok(true));
    assert_eq!(store.signatures_checked() - before, 3);
}

#[test]
fn a_listed_certificate_with_another_signature_is_refused() {
    let (domain, mut store) = bare();
    let real = domain.signer(LEAF).chain().clone();
    store.add_roster(roster(&domain, &[&real], NOW), NOW).unwrap();
    let mut raw = real.member().raw().to_vec();
    *raw.last_mut().unwrap() ^= 1;
    let altered = Chain::parse(&raw, real.ca().raw()).unwrap();
    assert_eq!(store.add_chain(altered, NOW), Err(TrustError::BadSignature(LEAF)));
}

#[test]
fn a_roster_needs_the_key_of_a_ca_under_the_domains_root() {
    let ((domain, mut store), (impostor, _)) = (bare(), founded());
    let chain = domain.signer(LEAF).chain().clone();
    let issuer = chain.ca().isd_as().unwrap();
    let forged =
        Roster::sign(chain.ca(), &PrivateKey::generate(), [chain.member()], &[], &[], NOW).unwrap();
    assert_eq!(store.add_roster(forged, NOW), Err(TrustError::BadSignature(issuer)));
    let foreign = roster(&impostor, &[&chain], NOW);
    assert_eq!(store.add_roster(foreign, NOW), Err(TrustError::UnknownRoot(issuer)));
}

#[test]
fn a_roster_gives_way_to_a_later_one_and_ends_with_its_root() {
    let (mut domain, mut store) = founded();
    let [first, second] = [NOW, NOW + SECOND].map(|at| roster(&domain, &[], at));
    let added = [&first, &second, &first].map(|roster| store.add_roster(roster.clone(), NOW));
    assert_eq!(added, [Ok(true), Ok(true), Ok(false)]);
    assert!(!store.holds(first.id()) && store.holds(second.id()));

    domain.roll_over(Duration::ZERO, false, NOW).unwrap();
    domain.add_to(&mut store, NOW).unwrap();
    store.tick(NOW + HOUR);
    assert!(!store.holds(second.id()));
    assert!(store.add_roster(second, NOW + HOUR).is_err());
}
