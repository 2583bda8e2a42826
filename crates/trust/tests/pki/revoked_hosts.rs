//! A host's revocation, while its member's keys change.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::folder::Folder;
use tessa_trust::{
    Authority, Chain, Credentials, Decision, Domain, Grant, Material, MemberPlan, PrivateKey,
    PublicKey, Roster, Subject, TrustStore, feed,
};

use crate::{CORES, HOUR, LEAF, NOW, SECOND};

/// A CA, and somebody who holds all that it and `LEAF` have said.
struct Scene {
    domain: Domain,
    ca: Authority,
    store: TrustStore,
    host: PublicKey,
    now: Wall,
}

impl Scene {
    fn new(next_keys: usize) -> Scene {
        let leaf = MemberPlan { next_keys, ..MemberPlan::new(LEAF, false) };
        let domain = Domain::found(&[MemberPlan::new(CORES[0], true), leaf], NOW).unwrap();
        let (ca, mut store) = (domain.authority(CORES[0]).unwrap().clone(), TrustStore::new());
        domain.add_to(&mut store, NOW).unwrap();
        Scene { domain, ca, store, host: PrivateKey::generate().public().clone(), now: NOW }
    }

    fn revoke_host(&mut self) -> Decision {
        let own = self.domain.credentials(LEAF);
        let revocation = own.revoke_host(&self.host, &self.store, self.now).unwrap().remove(0);
        self.store.add_decision(revocation.clone(), self.now).unwrap();
        revocation
    }

    fn revoke_key_in_use(&mut self) {
        let key = self.ca.register.get_mut(&LEAF).unwrap().keys.remove(0);
        let revocation =
            self.ca.decide(&Subject::Key(LEAF, key), false, self.now, self.domain.trc());
        self.store.add_decision(revocation.unwrap(), self.now).unwrap();
    }

    fn certify(&mut self) {
        let chain = self.ca.issue(LEAF, self.domain.trc(), self.now).unwrap();
        self.store.add_chain(chain, self.now).unwrap();
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.store.tick(self.now);
    }

    /// A process that starts now: from the store's disk, or else with what that tells it.
    fn start_another(&self, has_disk: bool) -> TrustStore {
        let mut pieces = Vec::from_iter(self.store.since(0).map(|(_, piece)| piece.clone()));
        pieces.sort_by_key(|piece| (piece.rank(), piece.id()));
        let mut other = TrustStore::new();
        other.add_trc(self.domain.trc().clone(), self.now).unwrap();
        for piece in pieces {
            let piece = Material::decode(&piece.encode()).unwrap();
            let add = if has_disk { TrustStore::add } else { TrustStore::learn };
            add(&mut other, piece, self.now).ok();
        }
        other
    }

    /// At the store, after its restart, and at a newcomer.
    fn is_revoked(&self) -> [bool; 3] {
        let host = Subject::Host(LEAF, self.host.clone());
        [&self.store, &self.start_another(true), &self.start_another(false)]
            .map(|it| it.decision(1, &host).is_some())
    }
}

#[test]
fn a_revocation_outlasts_each_granting_key_with_no_word_from_the_member() {
    // The next key's chain may come at once, or after the last one's is dropped and the holder has restarted.
    for gap in [Duration::ZERO, HOUR] {
        let mut scene = Scene::new(3);
        scene.revoke_host();
        for change in 1..=3 {
            scene.revoke_key_in_use();
            scene.wait(gap);
            if !gap.is_zero() {
                scene.store = scene.start_another(true);
            }
            scene.certify();
            assert_eq!(scene.is_revoked(), [true; 3], "{gap:?}, as key {change} comes");
            scene.wait(HOUR);
            assert_eq!(scene.is_revoked(), [true; 3], "{gap:?}, under key {change}");
        }
    }
}

#[test]
fn a_revocation_counts_again_when_a_ca_goes_back_to_a_key_that_signed_it() {
    let mut scene = Scene::new(2);
    scene.revoke_host();
    let backup = scene.ca.clone();
    assert!(scene.ca.register.get_mut(&LEAF).unwrap().retire_key());
    for ca in [scene.ca.clone(), backup] {
        scene.wait(100 * HOUR);
        scene.ca = ca;
        scene.certify();
        scene.wait(HOUR);
        scene.store.on_clock_set();
        scene.wait(SECOND);
        assert_eq!(scene.is_revoked(), [true; 3]);
    }
}

#[test]
fn what_the_thief_of_one_key_revokes_ends_with_that_key_whatever_it_encloses() {
    let mut scene = Scene::new(2);
    let own = scene.domain.credentials(LEAF);
    let whole = own.revoke_host(&scene.host, &scene.store, NOW).unwrap();
    // It is the next key's signature that the thief cannot make.
    let (mut forged, next) = (whole[0].encode().to_vec(), whole[1].encode());
    let signature = &next[next.len() - 64..];
    let at = forged.windows(64).position(|it| it == signature).unwrap();
    forged[at + 63] ^= 1;
    let mut message: tessa_proto::proto::crypto::v1::SignedMessage =
        prost::Message::decode(&forged[..]).unwrap();
    let signed = [&message.header_and_body[..], b"tessa host revocation 1"];
    message.signature = own.keys()[0].sign(signed).into();
    let forged = Decision::parse(&prost::Message::encode_to_vec(&message)).unwrap();
    assert_eq!(scene.store.add_decision(forged, NOW), Ok(true));

    scene.revoke_key_in_use();
    scene.certify();
    scene.wait(HOUR);
    assert_eq!(scene.is_revoked(), [false; 3]);
    let checked = scene.store.signatures_checked();
    scene.store.on_clock_set();
    scene.wait(SECOND);
    assert_eq!(scene.store.signatures_checked(), checked, "a bad signature is checked once");
}

#[test]
fn the_next_keys_sign_what_the_folder_has_from_one_key_and_nothing_that_only_the_network_has() {
    for is_saved in [true, false] {
        let mut scene = Scene::new(2);
        let mut own = scene.domain.credentials(LEAF);
        let by_one = Decision::revoke_host(&scene.host, &scene.domain.signer(LEAF), NOW).unwrap();
        scene.store.add_decision(by_one.clone(), NOW).unwrap();
        own.decisions.extend(is_saved.then_some(by_one));
        own.add_to(&mut scene.store, NOW).unwrap();
        own.revoke_hosts_again(&mut scene.store, NOW);
        scene.store = scene.start_another(false);
        scene.revoke_key_in_use();
        scene.certify();
        scene.wait(HOUR);
        assert_eq!(scene.is_revoked(), [is_saved; 3]);
    }
}

#[test]
fn a_revocation_by_many_keys_has_the_id_and_a_size_that_every_release_takes() {
    let mut scene = Scene::new(20);
    let by_one = Decision::revoke_host(&scene.host, &scene.domain.signer(LEAF), NOW).unwrap();
    let by_all = scene.revoke_host();
    eprintln!("{} and {} bytes", by_one.encode().len(), by_all.encode().len());
    assert!(by_all.id() == by_one.id() && by_all.encode().len() <= 512);
}

#[test]
fn a_thiefs_revocation_ends_as_soon_as_the_next_key_counts_though_the_member_has_had_no_chain() {
    let mut scene = Scene::new(2);
    let mut own = scene.domain.credentials(LEAF);
    own.fetched.push(Decision::revoke_host(&scene.host, &scene.domain.signer(LEAF), NOW).unwrap());
    own.add_to(&mut scene.store, NOW).unwrap();
    own.revoke_hosts_again(&mut scene.store, NOW + 100 * HOUR);
    assert_eq!(scene.is_revoked(), [true; 3]);
    scene.revoke_key_in_use();
    scene.wait(SECOND);
    scene.certify();
    own.revoke_hosts_again(&mut scene.store, scene.now);
    assert_eq!(scene.is_revoked(), [false; 3]);
}

#[test]
fn a_thiefs_revocation_ends_with_its_key_whatever_a_ca_has_called_that() {
    let mut scene = Scene::new(2);
    let (mut own, real) = (scene.domain.credentials(LEAF), scene.domain.signer(LEAF));
    let (mut raw, ca) = (real.chain().member().raw().to_vec(), real.chain().ca());
    let at = raw.windows(real.key_id().len()).position(|it| it == real.key_id()).unwrap();
    raw[at] ^= 1;
    // Its roster stands in for the CA's signature.
    let renamed = Chain::parse(&raw, ca.raw()).unwrap();
    let roster = Roster::sign(ca, &scene.ca.key, [renamed.member()], &[], &[], NOW + SECOND);
    scene.store.add_roster(roster.unwrap(), NOW).unwrap();
    scene.store.add_chain(renamed.clone(), NOW).unwrap();
    let dir = tempfile::tempdir().unwrap();
    scene.domain.write(LEAF, dir.path()).unwrap();
    Folder::scratch(dir.path()).save_chain(&renamed).unwrap();
    let thief = Credentials::load(dir.path()).unwrap().installed_signer().clone();
    own.fetched.push(Decision::revoke_host(&scene.host, &thief, NOW).unwrap());
    own.add_to(&mut scene.store, NOW).unwrap();
    assert_eq!(scene.is_revoked(), [true; 3]);
    scene.revoke_key_in_use();
    scene.certify();
    own.revoke_hosts_again(&mut scene.store, NOW);
    assert_eq!(scene.is_revoked(), [false; 3]);
}

#[test]
fn a_thiefs_revocation_ends_with_a_key_that_was_retired_first_unless_the_operator_has_said_it_too()
{
    for said_after in [None, Some(0), Some(1), Some(2)] {
        let mut scene = Scene::new(2);
        let (own, thief) = (scene.domain.credentials(LEAF), scene.domain.signer(LEAF));
        let by_thief = Decision::revoke_host(&scene.host, &thief, NOW).unwrap();
        scene.store.add_decision(by_thief, NOW).unwrap();
        for retired in 0..=2 {
            assert_eq!(scene.is_revoked(), [true; 3], "{said_after:?}, {retired}");
            if said_after == Some(retired) {
                scene.revoke_host();
            }
            scene.ca.register.get_mut(&LEAF).unwrap().retire_key();
            scene.wait(50 * HOUR);
            scene.certify();
            own.revoke_hosts_again(&mut scene.store, scene.now);
        }
        let stolen = Subject::Key(LEAF, thief.public().clone());
        let revocation = scene.ca.decide(&stolen, false, scene.now, scene.domain.trc());
        scene.store.add_decision(revocation.unwrap(), scene.now).unwrap();
        own.revoke_hosts_again(&mut scene.store, scene.now);
        scene.wait(Duration::ZERO);
        assert_eq!(scene.is_revoked(), [said_after.is_some(); 3], "{said_after:?}");
    }
}

#[test]
fn an_address_revocation_ends_its_earlier_grants_under_every_key() {
    let mut scene = Scene::new(3);
    let (own, ip) = (scene.domain.credentials(LEAF), |last: u8| [10, 0, 0, last].into());
    let grants =
        [(1, Wall(0)), (1, NOW - SECOND), (1, NOW), (2, Wall(0))].map(|(last, succeeds)| {
            let time = tessa_trust::Validity { from: NOW + HOUR, until: NOW + 100 * HOUR };
            own.grant_successor(&scene.host, ip(last), time, succeeds).unwrap().remove(0)
        });
    let revocation = own.revoke_address(ip(1), NOW, &scene.store, NOW).unwrap().remove(0);
    scene.store.add_decision(revocation, NOW).unwrap();
    for _ in 0..3 {
        scene.revoke_key_in_use();
        scene.certify();
        scene.wait(HOUR);
        own.revoke_hosts_again(&mut scene.store, scene.now);
        let newcomer = scene.start_another(false);
        let is_ended = |grant| newcomer.revoked_hosts(LEAF).iter().any(|it| it.ends(grant));
        assert_eq!(grants.each_ref().map(is_ended), [true, true, false, false]);
    }
}

/// WT-4. Release 0.3 signed one again without its address, and such copies are still stored.
#[test]
fn a_copy_without_the_address_never_takes_the_place_of_an_address_revocation() {
    for order in [[0, 1], [1, 0]] {
        let mut scene = Scene::new(3);
        let (own, ip) = (scene.domain.credentials(LEAF), [10, 0, 0, 1].into());
        let whole = own.revoke_address(ip, NOW, &scene.store, NOW).unwrap().remove(0);
        let Subject::Host(_, key) = &whole.subject else { panic!("it is about no host") };
        let copy = own.revoke_host(key, &scene.store, NOW).unwrap().remove(0);
        assert_eq!((copy.id(), copy.address), (whole.id(), None));
        let both = [whole, copy];
        order.iter().for_each(|&at| _ = scene.store.add_decision(both[at].clone(), NOW).unwrap());
        for store in [&scene.store, &scene.start_another(true), &scene.start_another(false)] {
            assert!(store.revoked_hosts(LEAF).iter().map(|it| it.address).eq([Some(ip)]));
        }
    }
}

impl Scene {
    /// Has the key in use revoke so many other keys, one a second.
    fn revoke_others(&mut self, count: usize) {
        let signer = self.domain.signer(LEAF);
        for _ in 0..count {
            self.now += SECOND;
            let other = Decision::revoke_host(PrivateKey::generate().public(), &signer, self.now);
            assert_eq!(self.store.add_decision(other.unwrap(), self.now), Ok(true));
        }
    }

    fn grant(&self, host: &PrivateKey) -> Grant {
        let time = tessa_trust::Validity { from: self.now, until: NOW + 100 * HOUR };
        self.domain
            .credentials(LEAF)
            .grant(host.public(), [10, 0, 0, 1].into(), time)
            .unwrap()
            .remove(0)
    }

    /// At the store, after its restart, and at a newcomer.
    fn counts(&self, grant: &Grant) -> [bool; 3] {
        [&self.store, &self.start_another(true), &self.start_another(false)]
            .map(|it| !it.is_grant_revoked(LEAF, grant))
    }
}

#[test]
fn a_revocation_binds_however_many_come_before_or_after_it_and_the_list_stays_bounded() {
    for (before, after) in [(1_024, 0), (1_500, 0), (0, 1_024), (0, 1_500)] {
        let (mut scene, stolen) = (Scene::new(2), PrivateKey::generate());
        scene.revoke_others(before);
        scene.wait(SECOND);
        let thief = scene.grant(&stolen);
        assert_eq!(scene.counts(&thief), [true; 3]);
        scene.host = stolen.public().clone();
        scene.revoke_host();
        scene.revoke_others(after / 2);
        let renewed = scene.grant(&PrivateKey::generate());
        scene.revoke_others(after / 2);
        assert_eq!([scene.counts(&thief), scene.counts(&renewed)], [[false; 3], [true; 3]]);
        assert_eq!(scene.store.revoked_hosts(LEAF).len(), 1_025);
    }
}

#[test]
fn stores_keep_the_same_revocations_in_whichever_order_they_come() {
    let mut scene = Scene::new(0);
    let (signer, mut other) = (scene.domain.signer(LEAF), scene.store.clone());
    let revoke = |n: u32| {
        Decision::revoke_host(PrivateKey::generate().public(), &signer, NOW + SECOND * (n / 100))
    };
    let all = Vec::from_iter((0..1_250).flat_map(revoke));
    all.iter().for_each(|it| _ = scene.store.add_decision(it.clone(), NOW).unwrap());
    all.iter().rev().for_each(|it| _ = other.add_decision(it.clone(), NOW).unwrap());
    assert!(all.iter().all(|it| other.holds(it.id()) == scene.store.holds(it.id())));
    assert!(all.iter().all(|it| other.add_decision(it.clone(), NOW) == Ok(false)));
}

#[test]
fn a_keys_thief_revives_no_host_by_crowding_out_its_revocation() {
    let (mut scene, stolen) = (Scene::new(2), PrivateKey::generate());
    let thief = scene.grant(&stolen);
    scene.host = stolen.public().clone();
    scene.revoke_host();
    scene.wait(SECOND);
    let honest = scene.grant(&PrivateKey::generate());
    scene.revoke_others(1_100);
    scene.revoke_key_in_use();
    scene.certify();
    scene.wait(HOUR);
    assert_eq!([thief, honest].map(|it| scene.store.is_grant_revoked(LEAF, &it)), [true, false]);
}

#[test]
fn a_subscription_does_not_grow_with_the_revocations_and_brings_those_that_are_lacking() {
    use tessa_proto::tessa::trust::{TrustMessage, trust_message::Kind};
    let ids = |message: TrustMessage| match message.kind {
        Some(Kind::Subscribe(ids)) => ids,
        _ => panic!("it is no subscription"),
    };
    let sizes = [100, 1_000].map(|count| {
        let mut scene = Scene::new(0);
        scene.revoke_others(count);
        let mut command = scene.store.clone();
        command.forgo_others_hosts();
        let (held, commands) = (ids(feed::subscribe(&scene.store)), ids(feed::subscribe(&command)));
        assert!(feed::lacking(&scene.store, CORES[0], &held, scene.now).is_empty());
        let news = Material::Decision(scene.revoke_host());
        let brings =
            |me, held: &[u8]| feed::lacking(&scene.store, me, held, scene.now).contains(&&news);
        assert_eq!(
            [brings(CORES[0], &held), brings(LEAF, &commands), brings(CORES[0], &commands)],
            [true, true, false]
        );
        held.len()
    });
    assert_eq!(sizes[0], sizes[1]);
}
