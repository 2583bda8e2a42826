//! Hosts that hold none of the member's keys.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use proptest::prelude::*;
use tessa_clock::Wall;
use tessa_trust::folder::Folder;
use tessa_trust::{
    Credentials, Decision, Domain, Grant, PrivateKey, Roster, Subject, TrustError, TrustStore,
    Validity,
};

use crate::{CORES, HOUR, LEAF, NOW, SECOND, founded};

pub const IP: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 7));
pub const TIME: Validity = Validity { from: NOW, until: Wall(NOW.0 + HOUR.as_nanos() as u64) };

/// The credentials of a host of `LEAF`.
pub fn host(domain: &Domain) -> Credentials {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::scratch(dir.path());
    let key = folder.keep_host_key().unwrap();
    folder.save_trc(domain.trc()).unwrap();
    folder.save_chain(domain.signer(LEAF).chain()).unwrap();
    let problem = Credentials::load(dir.path()).unwrap_err().to_string();
    assert!(problem.contains("grants.pem: holds no grant"), "{problem}");
    let grants = domain.credentials(LEAF).grant(key.public(), IP, TIME).unwrap();
    let path = folder.save_grants(&grants).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace('\n', "\r\n")).unwrap();
    Credentials::load(dir.path()).unwrap()
}

#[test]
fn a_hosts_key_counts_only_for_its_address_and_its_time() {
    let (domain, store) = founded();
    let message = host(&domain).signer(&store, NOW).sign(b"x", &[], NOW);
    let verify = |ip, now| store.verify_for_host(ip, &message, &[], now).map(|s| s.isd_as);
    let other = Ipv4Addr::new(10, 0, 0, 8).into();
    assert_eq!(verify(IP, TIME.until), Ok(LEAF));
    assert_eq!(verify(other, NOW), Err(TrustError::OtherHost { granted: IP, found: other }));
    assert_eq!(verify(IP, TIME.until + SECOND), Err(TrustError::GrantEnded(IP, TIME.until)));
    assert_eq!(store.verify(&message, &[], NOW), Err(TrustError::BadSignature(LEAF)));
}

#[test]
fn a_grant_outlasts_the_members_change_of_key() {
    let (mut domain, mut store) = founded();
    let (host, later) = (host(&domain), NOW + 60 * SECOND);
    let old = host.signer(&store, NOW).sign(b"x", &[], NOW);
    domain.roll_over(Duration::ZERO, true, NOW + SECOND).unwrap();
    domain.add_to(&mut store, NOW + SECOND).unwrap();
    let new = host.signer(&store, later).sign(b"x", &[], later);
    assert!(store.verify_for_host(IP, &new, &[], later).is_ok());
    assert_eq!(store.verify_for_host(IP, &old, &[], later), Err(TrustError::NoActiveTrc(LEAF)));
}

#[test]
fn a_key_with_anothers_grant_or_a_changed_one_does_not_verify() {
    let (domain, store) = founded();
    let signer = host(&domain).signer(&store, NOW);
    let (message, grant) = (signer.sign(b"x", &[], NOW), signer.grant().unwrap());
    let thief = host(&domain).signer(&store, NOW).sign(b"x", &[], NOW);
    let mut stolen = message.clone();
    stolen.signature = thief.signature;
    assert_eq!(store.verify_for_host(IP, &stolen, &[], NOW), Err(TrustError::BadSignature(LEAF)));

    // The host signs properly, with a grant whose end has been moved.
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::scratch(dir.path());
    let key = folder.keep_host_key().unwrap();
    let mut raw =
        domain.credentials(LEAF).grant(key.public(), IP, TIME).unwrap()[0].encode().to_vec();
    let ip_at = raw.windows(4).position(|bytes| bytes == [10, 0, 0, 7]).unwrap();
    raw[ip_at + 10] ^= 1;
    folder.save_grants(&[Grant::parse(&raw).unwrap()]).unwrap();
    folder.save_trc(domain.trc()).unwrap();
    folder.save_chain(domain.signer(LEAF).chain()).unwrap();
    let changed = Credentials::load(dir.path()).unwrap().signer(&store, NOW);
    assert_ne!(changed.grant().unwrap().until, grant.until);
    let verdict = store.verify_for_host(IP, &changed.sign(b"x", &[], NOW), &[], NOW);
    assert_eq!(verdict, Err(TrustError::BadSignature(LEAF)));
}

#[test]
fn no_change_to_a_grant_panics_its_parser() {
    let key = PrivateKey::generate();
    let grants =
        founded().0.credentials(CORES[0]).grant(key.public(), "::7".parse().unwrap(), TIME);
    let grant = grants.unwrap().remove(0);
    assert_eq!(Grant::parse(&grant.encode()).as_ref(), Ok(&grant));
    proptest!(|(at: prop::sample::Index, by in 1..=255u8)| {
        let mut raw = grant.encode().to_vec();
        *at.get_mut(&mut raw) ^= by;
        prop_assert_ne!(Grant::parse(&raw), Ok(grant.clone()));
    });
}

#[test]
fn only_its_member_revokes_a_host_and_other_hosts_carry_on() {
    let (domain, mut store) = founded();
    let [stolen, other] = [(); 2].map(|()| host(&domain).signer(&store, NOW));
    let key = &stolen.grant().unwrap().key;
    let [message, others] = [&stolen, &other].map(|signer| signer.sign(b"x", &[], NOW));
    let signed = store.verify_for_host(IP, &message, &[], NOW).unwrap();
    let revoke = |by| Decision::revoke_host(key, by, NOW).unwrap();
    assert_eq!(store.add_decision(revoke(&other), NOW), Err(TrustError::BadSignature(LEAF)));
    let (core, member) = (domain.signer(CORES[0]), domain.signer(LEAF));
    store.add_decision(revoke(&core), NOW).unwrap();
    assert_eq!(store.host_trusted_until(IP, &signed, NOW), Ok(TIME.until));

    let losses = store.losses();
    assert_eq!(store.add_decision(revoke(&member), NOW), Ok(true));
    assert!(store.losses() > losses);
    assert_eq!(store.host_trusted_until(IP, &signed, NOW), Err(TrustError::GrantRevoked(IP)));
    assert_eq!(store.verify_for_host(IP, &message, &[], NOW), Err(TrustError::GrantRevoked(IP)));
    assert!(store.verify_for_host(IP, &others, &[], NOW).is_ok());
}

/// TR-42. Everything was signed long before it comes.
#[test]
fn no_grant_counts_just_after_a_banned_members_chain_has_come_back() {
    // The last is TR-38's: a ban has long been held, and the chain comes with the lift.
    let cases = [
        (false, false, 60, false),
        (true, false, 60, true),
        (true, false, 0, false),
        (true, true, 0, true),
    ];
    for (has_ended, knew_ban, chain_after, waits) in cases {
        let (mut domain, mut store) = founded();
        let (host, lift_at) = (host(&domain), NOW + 600 * SECOND);
        if has_ended {
            domain.roll_over(Duration::ZERO, false, NOW + SECOND).unwrap();
            store.add_trc(domain.trc().clone(), NOW + SECOND).unwrap();
        }
        let mut ca = domain.authority(CORES[0]).unwrap().clone();
        if knew_ban {
            let ban = ca.decide(&Subject::Member(LEAF), false, NOW - SECOND, domain.trc()).unwrap();
            store.add_decision(ban, NOW + 2 * SECOND).unwrap();
        }
        let lift = ca.decide(&Subject::Member(LEAF), true, NOW, domain.trc()).unwrap();
        store.add_decision(lift, lift_at).unwrap();
        let comes_at = lift_at + chain_after * SECOND;
        store.add_chain(ca.issue(LEAF, domain.trc(), NOW + 2 * SECOND).unwrap(), comes_at).unwrap();
        store.tick(comes_at);
        let message = host.signer(&store, comes_at).sign(b"x", &[], comes_at);
        let counts = |now| store.verify_for_host(IP, &message, &[], now).is_ok();
        assert_eq!([0, 2, 3].map(|s| counts(comes_at + s * SECOND)), [!waits, !waits, true]);
        assert_eq!(
            store.next_change() == comes_at + 3 * SECOND,
            waits,
            "sessions are judged again"
        );
    }
}

/// TR-42. The relay has no chain of the member, and may lack the roster that its CA signs during a ban. The
/// member's own replicas are down from the lift on.
#[test]
fn a_revocation_that_was_relayed_during_a_long_ban_holds_after_the_lift() {
    relay_during_a_long_ban(true);
}

#[test]
fn a_revocation_that_a_relay_has_refused_holds_after_the_lift() {
    relay_during_a_long_ban(false);
}

fn relay_during_a_long_ban(has_roster: bool) {
    let (mut domain, mut store) = founded();
    let (host, signer, mut relay) = (host(&domain), domain.signer(LEAF), TrustStore::new());
    let key = host.signer(&store, NOW).grant().unwrap().key.clone();
    domain.roll_over(Duration::ZERO, false, NOW + SECOND).unwrap();
    store.add_trc(domain.trc().clone(), NOW + SECOND).unwrap();
    relay.install(store.trcs(LEAF.isd()), NOW + SECOND).unwrap();
    let [revoked_at, lift_at, back_at] = [300, 600, 660].map(|seconds| NOW + seconds * SECOND);
    let revocation = Decision::revoke_host(&key, &signer, revoked_at).unwrap();
    let mut ca = domain.authority(CORES[0]).unwrap().clone();
    let own = ca.issue(CORES[0], domain.trc(), revoked_at).unwrap();
    let named = [(LEAF, signer.public().clone())];
    let roster = Roster::sign(own.ca(), &ca.key, [], &[], &named, revoked_at).unwrap();
    for holder in [&mut relay, &mut store].into_iter().filter(|_| has_roster) {
        holder.add_roster(roster.clone(), revoked_at).unwrap();
    }
    if relay.add_decision(revocation.clone(), revoked_at).is_ok() {
        store.add_decision(revocation, revoked_at).unwrap();
    }
    let lift = ca.decide(&Subject::Member(LEAF), true, lift_at, domain.trc()).unwrap();
    store.add_decision(lift, lift_at).unwrap();
    // The new chain comes through the relay, and alone if the revocation has passed before.
    let before = relay.generation();
    relay.add_chain(ca.issue(LEAF, domain.trc(), back_at).unwrap(), back_at).unwrap();
    for (_, piece) in relay.since(before).take(if has_roster { 1 } else { usize::MAX }) {
        store.learn(piece.clone(), back_at).unwrap();
    }
    let now = back_at + 5 * SECOND;
    let message = host.signer(&store, now).sign(b"x", &[], now);
    assert!(store.verify_for_host(IP, &message, &[], now).is_err(), "the revoked host counts");
}
