//! Revocations and admissions.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_proto::tessa::trust::{TrustMessage, trust_message};
use tessa_trust::folder::Folder;
use tessa_trust::{
    Chain, Credentials, Decision, Domain, Material, Roster, Subject, TrustError, TrustStore, feed,
};
use tessa_wire::IsdAs;

use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

const ABROAD: IsdAs = IsdAs::new(2, 1);

fn decide(domain: &Domain, subject: &Subject, lifted: bool, at: Wall) -> Decision {
    domain.authority(CORES[1]).unwrap().decide(subject, lifted, at, domain.trc()).unwrap()
}

fn abroad() -> Domain {
    Domain::with_members(&[ABROAD], &[], NOW)
}

/// What a host of `LEAF` makes of all that `replica` holds.
fn host_fed_by(domain: &Domain, replica: &TrustStore, now: Wall) -> TrustStore {
    let mut host = domain.credentials(LEAF).trust_store(now).unwrap();
    for batch in feed::pack(replica, replica.since(0).map(|(_, piece)| piece)) {
        let message = TrustMessage { kind: Some(trust_message::Kind::Batch(batch)) };
        feed::receive(&mut host, message, now);
    }
    host
}

#[test]
fn a_revoked_key_verifies_nothing_and_no_certificate_brings_it_back() {
    let (domain, mut store) = founded();
    let (signer, losses) = (domain.signer(LEAF), store.losses());
    let (message, key) =
        (signer.sign(b"x", &[], NOW), Subject::Key(LEAF, signer.chain().key().clone()));
    // It holds at once, although the operator's clock is ahead.
    store.add_decision(decide(&domain, &key, false, NOW + 2 * SECOND), NOW).unwrap();
    assert!(store.losses() > losses);
    let mut ca = domain.authority(CORES[0]).unwrap().clone();
    for now in [NOW, NOW + HOUR] {
        store.tick(now);
        assert_eq!(store.verify(&message, &[], now), Err(TrustError::Revoked(LEAF)));
        assert_eq!(store.verify_chain(signer.chain(), now), Err(TrustError::Revoked(LEAF)));
        let again = ca.issue(LEAF, domain.trc(), now + SECOND).unwrap();
        assert_eq!(store.add_chain(again, now), Err(TrustError::Revoked(LEAF)));
        assert!(store.vouches_for(domain.signer(CORES[0]).chain(), now));
    }
    assert!(store.chains(LEAF).is_empty());
    assert!(ca.decide(&key, true, NOW + HOUR, domain.trc()).is_err());
}

#[test]
fn a_revoked_ca_key_takes_all_that_it_certified_with_it() {
    let (domain, mut store) = founded();
    let mut ca = domain.authority(CORES[0]).unwrap().clone();
    let key = Subject::Key(CORES[0], ca.key.public().clone());
    store.add_decision(decide(&domain, &key, false, NOW), NOW).unwrap();
    let trusted =
        [LEAF, CORES[0], CORES[1]].map(|it| store.vouches_for(domain.signer(it).chain(), NOW));
    assert_eq!(trusted, [false, false, true]);
    let again = ca.issue(LEAF, domain.trc(), NOW + SECOND).unwrap();
    assert_eq!(store.add_chain(again, NOW), Err(TrustError::Revoked(LEAF)));
}

#[test]
fn a_domain_decides_only_on_its_own_members() {
    let ((domain, _), other) = (founded(), abroad());
    let (root, key) = (other.authority(ABROAD).unwrap(), domain.signer(LEAF).chain().key().clone());
    for subject in
        [Subject::Member(LEAF), Subject::Key(LEAF, key.clone()), Subject::Host(LEAF, key.clone())]
    {
        assert!(root.decide(&subject, false, NOW, other.trc()).is_err(), "{subject}");
    }
    let mut store = TrustStore::new();
    domain.add_to(&mut store, NOW).unwrap();
    other.add_to(&mut store, NOW).unwrap();
    let as_its_own = root.decide(&Subject::Key(ABROAD, key), false, NOW, other.trc()).unwrap();
    store.add_decision(as_its_own, NOW).unwrap();
    assert!(store.vouches_for(domain.signer(LEAF).chain(), NOW));
}

#[test]
fn a_host_takes_no_domain_on_its_replicas_word() {
    let ((mut domain, mut replica), mut other) = (founded(), abroad());
    replica.set_home(1);
    // Enough TRCs for several batches.
    for _ in 0..30 {
        domain.roll_over(Duration::ZERO, false, NOW).unwrap();
        other.roll_over(Duration::ZERO, false, NOW).unwrap();
    }
    [&domain, &other].iter().for_each(|it| it.add_to(&mut replica, NOW).unwrap());
    assert_eq!(host_fed_by(&domain, &replica, NOW).trcs(2), []);

    let admission = decide(&domain, &Subject::domain_of(&replica.trcs(2)[0]), false, NOW);
    replica.add_decision(admission, NOW).unwrap();
    assert!(host_fed_by(&domain, &replica, NOW).vouches_for(other.signer(ABROAD).chain(), NOW));
}

#[test]
fn a_withdrawal_goes_before_the_folder_and_an_earlier_admission() {
    let ((domain, _), other) = (founded(), abroad());
    let (mut own, subject) = (domain.credentials(LEAF), Subject::domain_of(other.trc()));
    own.trcs.push(other.trc().clone());
    let mut store = own.trust_store(NOW).unwrap();
    other.add_to(&mut store, NOW).unwrap();
    let message = other.signer(ABROAD).sign(b"x", &[], NOW);
    assert!(store.verify(&message, &[], NOW).is_ok());

    store.add_decision(decide(&domain, &subject, true, NOW + SECOND), NOW).unwrap();
    own.decisions.push(decide(&domain, &subject, false, NOW));
    own.add_to(&mut store, NOW).unwrap();
    assert_eq!(store.verify(&message, &[], NOW), Err(TrustError::Withdrawn(2)));
    assert!(store.since(0).all(|(_, piece)| piece.isd() == 1));

    store.add_decision(decide(&domain, &subject, false, NOW + 2 * SECOND), NOW).unwrap();
    assert_eq!(store.learn(Material::Trc(other.trc().clone()), NOW), Ok(true));
}

#[test]
fn an_admitted_domain_displaces_junk_that_was_saved_earlier() {
    let ((domain, _), real, dir) = (founded(), abroad(), tempfile::tempdir().unwrap());
    let folder = Folder::scratch(dir.path());
    domain.write(LEAF, dir.path()).unwrap();
    for isd in 2..=300 {
        let mut junk = Domain::with_members(&[IsdAs::new(isd, 1)], &[], NOW);
        folder.save_trc(junk.trc()).unwrap();
        if isd == 2 {
            junk.roll_over(Duration::ZERO, false, NOW).unwrap();
            folder.save_trc(junk.trc()).unwrap();
        }
    }
    let own = Credentials::load(dir.path()).unwrap();
    let mut store = own.trust_store(NOW).unwrap();
    let newcomer = Domain::with_members(&[IsdAs::new(301, 1)], &[], NOW);
    for trc in [real.trc(), newcomer.trc()] {
        assert!(store.learn(Material::Trc(trc.clone()), NOW).is_err());
        store.add_decision(decide(&domain, &Subject::domain_of(trc), false, NOW), NOW).unwrap();
        assert_eq!(store.learn(Material::Trc(trc.clone()), NOW), Ok(true));
    }
    own.add_to(&mut store, NOW).unwrap();
    assert_eq!((store.trcs(2), store.domains().count()), (&[real.trc().clone()][..], 301));

    let saved = || Credentials::load(dir.path()).unwrap().trust_store(NOW).unwrap().trcs(2).len();
    folder.keep_trcs(store.trcs(2), false).unwrap();
    assert_eq!(saved(), 2);
    folder.keep_trcs(store.trcs(2), true).unwrap();
    assert_eq!(saved(), 1);
    assert!(dir.path().join("certs/ISD2-B1-S2.trc.replaced").exists());
}

#[test]
fn a_hosts_revocation_verifies_in_the_order_of_a_store_and_of_a_batch() {
    let (domain, mut store) = founded();
    let host = tessa_trust::PrivateKey::generate();
    let revocation = Decision::revoke_host(host.public(), &domain.signer(CORES[2]), NOW).unwrap();
    store.add_decision(revocation, NOW).unwrap();
    assert_eq!(host_fed_by(&domain, &store, NOW).revoked_hosts(CORES[2]).len(), 1);
    let mut pieces: Vec<_> = store.since(0).map(|(_, piece)| piece.clone()).collect();
    pieces.sort_by_key(|piece| (piece.rank(), piece.id()));
    let mut again = TrustStore::new();
    pieces.into_iter().for_each(|piece| assert_eq!(again.add(piece, NOW), Ok(true)));
}

#[test]
fn a_folder_keeps_the_later_decision_and_a_hosts_revocation_outlasts_its_signing_key() {
    let ((mut domain, mut replica), dir) = (founded(), tempfile::tempdir().unwrap());
    let (folder, ban) = (Folder::scratch(dir.path()), Subject::Member(CORES[2]));
    let host = tessa_trust::PrivateKey::generate().public().clone();
    let revocation = Decision::revoke_host(&host, &domain.signer(LEAF), NOW).unwrap();
    replica.add_decision(revocation.clone(), NOW).unwrap();
    replica.add_decision(decide(&domain, &ban, true, NOW), NOW).unwrap();
    folder.save_decision(&decide(&domain, &ban, false, NOW + SECOND)).unwrap();
    assert_eq!(folder.keep_decisions(&replica, LEAF).unwrap().len(), 1);

    domain.roll_over(Duration::ZERO, true, NOW).unwrap();
    domain.write(LEAF, dir.path()).unwrap();
    let later = Credentials::load(dir.path()).unwrap().trust_store(NOW + HOUR).unwrap();
    assert!(later.is_banned(CORES[2]));
    assert_eq!(later.decision(1, &Subject::Host(LEAF, host)), Some(&revocation));
}

#[test]
fn a_damaged_decision_is_an_error_and_the_others_still_count() {
    let ((domain, _), mut store) = (founded(), TrustStore::new());
    let ban = |member| decide(&domain, &Subject::Member(member), false, NOW);
    let mut damaged = ban(CORES[0]).encode().to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    let mut own = domain.credentials(LEAF);
    own.decisions = vec![Decision::parse(&damaged).unwrap(), ban(CORES[2])];
    assert!(matches!(own.add_to(&mut store, NOW), Err(TrustError::DamagedDecision(_))));
    assert_eq!([CORES[0], CORES[2]].map(|it| store.is_banned(it)), [false, true]);
}

#[test]
fn no_decision_is_dated_so_late_that_none_can_follow() {
    let (domain, mut store) = founded();
    let last_word = decide(&domain, &Subject::Member(LEAF), false, Wall(u64::MAX));
    assert!(store.add_decision(last_word, NOW).is_err());
}

#[test]
fn what_a_host_has_saved_of_a_revoked_keys_word_counts_only_once_it_is_signed_again() {
    let ((mut domain, _), dir) = (founded(), tempfile::tempdir().unwrap());
    let (folder, stolen) = (Folder::scratch(dir.path()), domain.signer(LEAF));
    let time = tessa_trust::Validity { from: NOW, until: NOW + HOUR };
    let own = folder.keep_host_key().unwrap();
    let grants = domain.credentials(LEAF).grant(own.public(), [127, 0, 0, 1].into(), time);
    folder.save_grants(&grants.unwrap()).unwrap();
    let other = tessa_trust::PrivateKey::generate().public().clone();
    folder.merge([&Decision::revoke_host(&other, &stolen, NOW).unwrap()]).unwrap();
    domain.roll_over(Duration::ZERO, true, NOW).unwrap();
    folder.keep_trcs(&domain.credentials(LEAF).trcs, true).unwrap();
    folder.save_chain(domain.signer(LEAF).chain()).unwrap();
    let is_revoked = || {
        let store = Credentials::load(dir.path()).unwrap().trust_store(NOW).unwrap();
        store.decision(1, &Subject::Host(LEAF, other.clone())).is_some()
    };
    assert!(is_revoked());
    folder
        .merge([&decide(&domain, &Subject::Key(LEAF, stolen.public().clone()), false, NOW)])
        .unwrap();
    assert!(!is_revoked());
    folder.merge([&Decision::revoke_host(&other, &domain.signer(LEAF), NOW).unwrap()]).unwrap();
    assert!(is_revoked());
}

#[test]
fn a_hosts_revocation_outlasts_its_domains_withdrawal() {
    let ((domain, _), other) = (founded(), abroad());
    let (mut store, subject) =
        (domain.credentials(LEAF).trust_store(NOW).unwrap(), Subject::domain_of(other.trc()));
    other.add_to(&mut store, NOW).unwrap();
    let host = tessa_trust::PrivateKey::generate().public().clone();
    let revocation = Decision::revoke_host(&host, &other.signer(ABROAD), NOW).unwrap();
    store.add_decision(revocation.clone(), NOW).unwrap();
    store.add_decision(decide(&domain, &subject, true, NOW), NOW).unwrap();
    store.add_decision(decide(&domain, &subject, false, NOW + SECOND), NOW).unwrap();
    other.add_to(&mut store, NOW).unwrap();
    assert_eq!(store.decision(2, &revocation.subject), Some(&revocation));
}

/// The store once `LEAF`'s chain has ended with its root, and the next chain.
fn with_ended_chain(domain: &mut Domain, mut store: TrustStore, at: Wall) -> (TrustStore, Chain) {
    domain.roll_over(Duration::ZERO, false, NOW).unwrap();
    store.add_trc(domain.trc().clone(), NOW).unwrap();
    store.tick(at);
    (store, domain.signer(LEAF).chain().clone())
}

/// TR-33.
#[test]
fn a_hosts_revocation_is_news_again_when_its_members_chain_comes_back() {
    for later in [NOW + 10 * SECOND, NOW + HOUR] {
        let (mut domain, mut store) = founded();
        let host = domain.signer(CORES[0]).public().clone();
        let revocation = Decision::revoke_host(&host, &domain.signer(LEAF), NOW).unwrap();
        store.add_decision(revocation.clone(), NOW).unwrap();
        let (mut store, chain) = with_ended_chain(&mut domain, store, later);
        let before = store.generation();
        store.add_chain(chain.clone(), later).unwrap();
        let news = Vec::from_iter(store.since(before).map(|(id, _)| id));
        assert_eq!(news, [chain.id(), revocation.id()]);
    }
}

/// TR-30 and TR-40.
#[test]
fn a_member_without_a_trusted_chain_revokes_a_host_wherever_its_key_is_known() {
    for later in [NOW + 10 * SECOND, NOW + HOUR] {
        // In its own folder, by its last chain, and not at all.
        for (holder, is_known) in [(LEAF, true), (CORES[0], true), (CORES[1], false)] {
            let (mut domain, _) = founded();
            let store = domain.credentials(holder).trust_store(NOW).unwrap();
            let (host, signer) = (domain.signer(CORES[1]).public().clone(), domain.signer(LEAF));
            let revocation = Decision::revoke_host(&host, &signer, later).unwrap();
            let stranger = Domain::with_members(&[LEAF], &[], NOW).signer(LEAF);
            let forged = Decision::revoke_host(&host, &stranger, later).unwrap();
            let (mut store, _) = with_ended_chain(&mut domain, store, later);
            assert!(store.learn(Material::Decision(forged), later).is_err());
            store.learn(Material::Decision(revocation.clone()), later).ok();
            store.tick(later + HOUR);
            assert_eq!(store.holds(revocation.id()), is_known, "{holder}");
        }
    }
}

/// TR-40.
#[test]
fn a_key_that_a_roster_names_revokes_hosts_unless_it_or_its_ca_is_revoked() {
    for revoked in [None, Some(LEAF), Some(CORES[0])] {
        let (domain, mut store) = (founded().0, TrustStore::new());
        store.add_trc(domain.trc().clone(), NOW).unwrap();
        let (ca, signer) = (domain.authority(CORES[0]).unwrap(), domain.signer(LEAF));
        let named = [(LEAF, signer.public().clone())];
        let roster = Roster::sign(signer.chain().ca(), &ca.key, [], &[], &named, NOW).unwrap();
        store.add_roster(roster, NOW).unwrap();
        if let Some(owner) = revoked {
            let key = if owner == LEAF { signer.public() } else { ca.key.public() };
            let key = Subject::Key(owner, key.clone());
            store.add_decision(ca.decide(&key, false, NOW, domain.trc()).unwrap(), NOW).unwrap();
        }
        let revocation = Decision::revoke_host(ca.key.public(), &signer, NOW).unwrap();
        assert_eq!(store.add_decision(revocation, NOW).is_ok(), revoked.is_none());
    }
}
