//! Which keys are trusted when.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{
    CHANGEOVER, Chain, Domain, Identity, Kind, Material, PrivateKey, Roster, Signer, Subject,
    TrustError, TrustStore, Validity,
};

use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

/// Whether a day-long segment that `signer` signed at `signed` can be verified at `now`.
fn covers(store: &TrustStore, signer: &Signer, signed: Wall, now: Wall) -> Result<(), TrustError> {
    let life = Validity { from: signed, until: signed + 24 * HOUR };
    store.key(signer.isd_as(), signer.key_id(), life, now).map(drop)
}

#[test]
fn a_signature_covers_the_body_and_the_associated_data() {
    let (domain, store) = founded();
    let message = domain.signer(LEAF).sign(b"body", &[b"ab", b"c"], NOW);
    let signed = store.verify(&message, &[b"abc"], NOW).unwrap();
    assert_eq!((signed.isd_as, &signed.body[..], signed.timestamp), (LEAF, &b"body"[..], NOW));
    assert_eq!(store.verify(&message, &[b"abd"], NOW), Err(TrustError::BadSignature(LEAF)));
    assert_eq!(store.verify(&message, &[], NOW), Err(TrustError::BadSignature(LEAF)));
    assert!(TrustStore::new().verify(&message, &[b"abc"], NOW).unwrap_err().is_unknown());
}

#[test]
fn chains_need_the_domains_own_root_and_ca() {
    let ((domain, mut store), (impostor, _)) = (founded(), founded());
    let theirs = impostor.signer(LEAF).chain().clone();
    assert_eq!(store.add_chain(theirs, NOW), Err(TrustError::UnknownRoot(LEAF)));
    let conflict = Err(TrustError::Conflict(domain.trc().id()));
    assert_eq!(store.add_trc(impostor.trc().clone(), NOW), conflict);

    let (real, key) = (domain.signer(LEAF).chain().clone(), PrivateKey::generate());
    let forge = |cert, kind, valid| {
        Identity { cert, key: key.clone() }.certify(kind, LEAF, key.public(), valid).unwrap()
    };
    let member = forge(real.ca().clone(), Kind::Member, real.validity());
    let forged = Chain::new(member, real.ca().clone()).unwrap();
    assert_eq!(store.add_chain(forged, NOW), Err(TrustError::BadSignature(LEAF)));

    let root = domain.trc().payload().of_kind(Kind::Root).next().unwrap();
    let ca = forge(root.clone(), Kind::Ca, real.ca().validity());
    let forged = Chain::new(forge(ca.clone(), Kind::Member, real.validity()), ca).unwrap();
    assert_eq!(store.add_chain(forged, NOW), Err(TrustError::BadSignature(LEAF)));
}

#[test]
fn a_rollover_that_keeps_keys_keeps_old_signatures_good() {
    let (mut domain, mut store) = founded();
    let (signer, rolled) = (domain.signer(LEAF), NOW + 23 * HOUR);
    domain.roll_over(Duration::ZERO, false, rolled).unwrap();
    store.add_trc(domain.trc().clone(), rolled).unwrap();
    let after = rolled + CHANGEOVER + SECOND;
    assert_eq!(covers(&store, &signer, NOW, rolled + CHANGEOVER), Ok(()));
    assert_eq!(covers(&store, &signer, NOW, after), Err(TrustError::NoActiveTrc(LEAF)));

    domain.add_to(&mut store, after).unwrap();
    assert_eq!(covers(&store, &signer, NOW, after), Ok(()));
    assert_eq!(store.vouching_trc(LEAF, signer.key_id(), after), Some(domain.trc().id()));
}

#[test]
fn an_old_key_lasts_through_the_grace_period_only() {
    let (mut domain, mut store) = founded();
    let (old, credentials) = (domain.signer(LEAF), domain.credentials(LEAF));
    domain.roll_over(HOUR, true, NOW).unwrap();
    domain.add_to(&mut store, NOW).unwrap();
    let new = credentials.signer(&store, NOW);
    assert_ne!(new.key_id(), old.key_id());
    assert_eq!(covers(&store, &old, NOW, NOW + HOUR), Ok(()));

    let (after, losses) = (NOW + HOUR + SECOND, store.losses());
    assert!(!store.tick(NOW + HOUR - SECOND * 4));
    assert!(store.tick(NOW + HOUR) && store.warnings() > 0 && store.losses() == losses);
    assert!(store.tick(after) && store.losses() > losses);
    assert_eq!(covers(&store, &old, NOW, after), Err(TrustError::NoActiveTrc(LEAF)));
    assert_eq!(covers(&store, &new, NOW, after), Ok(()));
    store.tick(after + HOUR);
    assert_eq!(store.chains(LEAF), [new.chain().clone()]);
    assert_eq!(store.add_chain(old.chain().clone(), after), Err(TrustError::NoActiveTrc(LEAF)));
}

#[test]
fn a_third_trc_ends_the_grace_of_the_first() {
    let (mut domain, mut store) = founded();
    let first = domain.signer(LEAF);
    domain.roll_over(10 * HOUR, true, NOW).unwrap();
    domain.roll_over(10 * HOUR, true, NOW + HOUR).unwrap();
    assert!(store.add_trc(domain.trc().clone(), NOW + HOUR).unwrap_err().is_unknown());
    domain.add_to(&mut store, NOW + HOUR).unwrap();
    assert_eq!(covers(&store, &first, NOW, NOW + 2 * HOUR), Err(TrustError::NoActiveTrc(LEAF)));
}

#[test]
fn a_trc_from_the_future_waits_for_its_start() {
    let (mut domain, mut store) = founded();
    let (first, old) = (domain.trc().id(), domain.signer(LEAF));
    domain.roll_over(Duration::ZERO, true, NOW + HOUR).unwrap();
    domain.add_to(&mut store, NOW).unwrap();
    assert_eq!(store.latest(1, NOW).unwrap().id(), first);
    assert_eq!(covers(&store, &old, NOW, NOW), Ok(()));
    assert_eq!(covers(&store, &domain.signer(LEAF), NOW, NOW), Err(TrustError::NoActiveTrc(LEAF)));
    assert_eq!(covers(&store, &domain.signer(LEAF), NOW, NOW + HOUR), Ok(()));
}

#[test]
fn a_certificate_must_span_what_it_signs() {
    let (domain, store) = founded();
    let (signer, late) = (domain.signer(LEAF), NOW + 60 * HOUR);
    assert!(matches!(covers(&store, &signer, late, late), Err(TrustError::NotCovered(..))));
    let expired = covers(&store, &signer, NOW, NOW + 73 * HOUR);
    assert!(matches!(expired, Err(TrustError::NotValidNow(..))));
}

#[test]
fn the_latest_ban_by_an_active_root_holds() {
    let (mut domain, mut store) = founded();
    let (signer, old_ca, old_trc) =
        (domain.signer(LEAF), domain.authority(CORES[1]).unwrap().clone(), domain.trc().clone());
    let ban = old_ca.decide(&Subject::Member(LEAF), false, NOW, &old_trc).unwrap();
    assert_eq!(store.add_decision(ban.clone(), NOW), Ok(true));
    assert_eq!(covers(&store, &signer, NOW, NOW), Err(TrustError::Banned(LEAF)));
    assert_eq!(store.verify_chain(signer.chain(), NOW), Err(TrustError::Banned(LEAF)));

    store
        .add_decision(
            old_ca.decide(&Subject::Member(LEAF), true, NOW + SECOND, &old_trc).unwrap(),
            NOW,
        )
        .unwrap();
    assert_eq!(store.add_decision(ban, NOW), Ok(false));
    assert_eq!(covers(&store, &signer, NOW, NOW), Ok(()));

    domain.roll_over(Duration::ZERO, false, NOW).unwrap();
    domain.add_to(&mut store, NOW).unwrap();
    let by_removed_root =
        old_ca.decide(&Subject::Member(LEAF), false, NOW + HOUR, &old_trc).unwrap();
    assert_eq!(
        store.add_decision(by_removed_root, NOW + HOUR),
        Err(TrustError::NoActiveTrc(CORES[1]))
    );
}

#[test]
fn a_ca_cannot_fill_the_store_with_one_members_chains() {
    let (domain, mut store) = founded();
    let mut ca = domain.authority(CORES[0]).unwrap().clone();
    for step in 1..50 {
        let now = NOW + step * SECOND;
        store.add_chain(ca.issue(LEAF, domain.trc(), now).unwrap(), now).unwrap();
    }
    assert_eq!((store.chains(LEAF).len(), store.since(0).count()), (8, 12));
    let evicted = domain.signer(LEAF).chain().clone();
    assert!(matches!(store.add_chain(evicted, NOW), Err(TrustError::Full(_))));
}

#[test]
fn a_ca_renews_its_own_certificate_while_it_has_the_root() {
    let (domain, mut store) = founded();
    let (mut ca, late) = (domain.authority(CORES[0]).unwrap().clone(), NOW + 12 * 24 * HOUR);
    let mut offline = tessa_trust::Authority { root_keys: Vec::new(), ..ca.clone() };
    let chain = ca.issue(LEAF, domain.trc(), late).unwrap();
    assert_eq!(chain.validity().until, late + 72 * HOUR);
    assert_eq!(store.add_chain(chain, late), Ok(true));

    assert_eq!(offline.issue(LEAF, domain.trc(), late).unwrap().validity().until, late + 24 * HOUR);
    assert!(offline.issue(LEAF, domain.trc(), late + 25 * HOUR).is_err());
}

#[test]
fn a_pinned_trc_replaces_one_that_was_taken_on_sight() {
    let ((wrong, mut store), (right, _)) = (founded(), founded());
    right.add_to(&mut store, NOW).unwrap();
    assert!(store.vouches_for(right.signer(LEAF).chain(), NOW));
    assert!(!store.vouches_for(wrong.signer(LEAF).chain(), NOW));
    assert_eq!(store.since(0).count(), 5);
}

#[test]
fn the_log_rebuilds_the_store_in_batches() {
    let others: Vec<_> = (10..200).map(|asn| tessa_wire::IsdAs::new(1, asn)).collect();
    let (mut domain, mut store) = (Domain::with_members(&CORES, &others, NOW), TrustStore::new());
    domain.add_to(&mut store, NOW).unwrap();
    domain.roll_over(HOUR, false, NOW).unwrap();
    domain.add_to(&mut store, NOW).unwrap();

    let (batches, mut copy) = (Material::pack(store.since(0).map(|(_, p)| p)), TrustStore::new());
    assert!(batches.len() > 1);
    for piece in
        batches.iter().flat_map(|it| Material::unpack(it, &TrustStore::new())).map(Result::unwrap)
    {
        assert_eq!(Material::decode(&piece.encode()).as_ref(), Ok(&piece));
        assert_eq!(copy.add(piece, NOW), Ok(true));
    }
    assert!(store.since(0).all(|(id, _)| copy.holds(id)));
}

#[test]
fn a_loss_is_warned_of_once_and_kept_keys_are_no_loss() {
    // New keys and grace; then whether there is a warning at once, a warning and a loss at the end.
    for (new_keys, grace, expected) in [
        (false, Duration::ZERO, [false, false, false]),
        (true, Duration::ZERO, [true, false, true]),
        (true, HOUR, [false, true, true]),
    ] {
        let (mut domain, mut store) = founded();
        let old = domain.signer(LEAF);
        domain.roll_over(grace, new_keys, NOW).unwrap();
        domain.add_to(&mut store, NOW).unwrap();
        let at_once = store.warnings();
        assert_eq!(store.is_superseded(LEAF, old.key_id(), NOW), at_once > 0);
        assert!(store.tick(NOW + grace + CHANGEOVER + SECOND));
        assert_eq!([at_once > 0, store.warnings() > at_once, store.losses() > 0], expected);
    }
}

#[test]
fn a_ca_cannot_give_another_key_the_name_of_a_members() {
    let (domain, mut store) = founded();
    let (real, other) = (domain.signer(LEAF).chain().clone(), PrivateKey::generate());
    let ca = &domain.authority(real.ca().isd_as().unwrap()).unwrap().key;
    let mut raw = real.member().raw().to_vec();
    let point = real.key().as_bytes();
    let at = raw.windows(point.len()).position(|window| window == point).unwrap();
    raw[at..][..point.len()].copy_from_slice(other.public().as_bytes());
    // Its roster stands in for the CA's signature.
    let twin = Chain::parse(&raw, real.ca().raw()).unwrap();
    store
        .add_roster(Roster::sign(real.ca(), ca, [twin.member()], &[], &[], NOW).unwrap(), NOW)
        .unwrap();
    assert!(store.add_chain(twin, NOW).unwrap_err().to_string().contains("key identifier"));
}

#[test]
fn what_was_kept_for_want_of_a_sure_clock_goes_once_there_is_one() {
    let (mut domain, mut store) = founded();
    domain.roll_over(Duration::ZERO, true, NOW).unwrap();
    domain.add_to(&mut store, NOW).unwrap();
    for (keeps, chains) in [(true, 2), (false, 1)] {
        store.keep_ended(keeps, NOW + HOUR);
        store.tick(NOW + HOUR);
        assert_eq!(store.chains(LEAF).len(), chains);
    }
}
