//! CAs against a fast clock.

use super::*;

/// The keys of `ME` that are trusted.
fn trusted_keys(trust: &TrustStore, now: Wall) -> BTreeSet<PublicKey> {
    let chains = trust.chains(ME).iter().filter(|chain| trust.vouches_for(chain, now));
    chains.map(|chain| chain.key().clone()).collect()
}

#[test]
fn a_register_from_a_backup_certifies_no_replaced_key_and_raises_an_alarm() {
    let (domain, mut trust) = founded();
    let backup = domain.authority(NEIGHBOURS[0]).unwrap().clone();
    let (mut present, new_key) = (backup.clone(), PrivateKey::generate().public().clone());
    present.register.get_mut(&ME).unwrap().keys = vec![new_key.clone()];
    let mut now = START + 73 * 3600 * SECOND;
    trust.tick(now);
    trust.add_chain(present.issue(ME, domain.trc(), now).unwrap(), now).unwrap();

    let mut issuer = Issuer::new(backup);
    issuer.poll(&mut trust, at(now));
    assert_eq!(trusted_keys(&trust, now), [new_key].into());
    // Nor once the new key's certificate has lapsed.
    now += 73 * 3600 * SECOND;
    trust.tick(now);
    issuer.poll(&mut trust, at(now));
    assert_eq!(trusted_keys(&trust, now), [].into());
    let mut snapshot = Snapshot::default();
    issuer.report(&trust, now, &mut snapshot);
    assert!(snapshot.alarms().iter().any(|alarm| alarm.contains("register is out of date")));
}

#[test]
fn a_standby_renews_what_the_speaker_has_not_and_nothing_else() {
    for speaker_has_key in [true, false] {
        let (domain, mut trust) = founded();
        let [mut speaker, mut standby] =
            [(); 2].map(|()| Issuer::new(domain.authority(NEIGHBOURS[0]).unwrap().clone()));
        standby.set_standby(true);
        let (mut now, mut by_standby) = (START, 0);
        while now < START + 7 * 86_400 * SECOND {
            trust.tick(now);
            assert_ne!(trusted_keys(&trust, now), [].into());
            let before = trust.generation();
            let next = standby.poll(&mut trust, at(now));
            by_standby += trust.generation() - before;
            now = if speaker_has_key { speaker.poll(&mut trust, at(now)).min(next) } else { next };
        }
        assert_eq!(by_standby == 0, speaker_has_key);
    }
}

#[test]
fn a_ca_whose_clock_was_ahead_goes_on_renewing_and_retiring() {
    for days in [2, 5, 30, 8 * 365] {
        let (domain, mut trust) = founded();
        let mut ca = domain.authority(NEIGHBOURS[0]).unwrap().clone();
        let mut issuer = Issuer::new(ca.clone());
        issuer.poll(&mut trust, at(START + days * 86_400 * SECOND));
        for hour in 0..24 * 40 {
            let now = START + hour * 3600 * SECOND;
            if hour == 24 * 10 {
                assert!(ca.register.get_mut(&ME).unwrap().retire_key());
                issuer = Issuer::after(Some(issuer), ca.clone());
            }
            trust.tick(now);
            issuer.poll(&mut trust, at(now));
            let is_certified = trusted_keys(&trust, now).contains(&ca.register[&ME].keys[0]);
            assert!(is_certified, "no certificate in hour {hour} after {days} days ahead");
        }
    }
}

#[test]
fn a_ca_that_cannot_issue_says_so_before_anything_is_due() {
    let (mut domain, mut trust) = founded();
    let ca = domain.authority(NEIGHBOURS[1]).unwrap().clone();
    let issuer = Issuer::new(ca.clone());
    let says = |trust: &TrustStore, cause: &str| {
        let mut snapshot = Snapshot::default();
        issuer.report(trust, START, &mut snapshot);
        snapshot.alarms().iter().any(|it| it.contains("cannot issue") && it.contains(cause))
    };
    assert!(!says(&trust, ""));
    let mut revoked = TrustStore::new();
    domain.add_to(&mut revoked, START).unwrap();
    let key = Subject::Key(NEIGHBOURS[1], ca.key.public().clone());
    revoked.add_decision(ca.decide(&key, false, START, domain.trc()).unwrap(), START).unwrap();
    assert!(says(&revoked, "revoked"));
    domain.roll_over(Duration::ZERO, false, START).unwrap();
    domain.add_to(&mut trust, START).unwrap();
    assert!(says(&trust, "root"));
}

/// TR-50.
#[test]
fn a_ca_that_is_not_ready_for_a_coming_root_says_so_before_its_start() {
    let (mut domain, mut trust) = founded();
    let unready = domain.authority(NEIGHBOURS[0]).unwrap().clone();
    domain.roll_over(Duration::ZERO, false, START + 3600 * SECOND).unwrap();
    trust.learn(Material::Trc(domain.trc().clone()), START).unwrap();
    let mut ready = domain.authority(NEIGHBOURS[0]).unwrap().clone();
    ready.root_keys.extend(unready.root_keys.clone());
    let alarms = [unready, ready].map(|ca| {
        let mut snapshot = Snapshot::default();
        Issuer::new(ca).report(&trust, START, &mut snapshot);
        snapshot.alarms().iter().filter(|it| it.contains("cannot issue")).count()
    });
    assert_eq!(alarms, [1, 0]);
}

#[test]
fn a_ca_moves_on_from_a_revoked_key_at_once() {
    let (domain, mut trust) = founded();
    let ca = domain.authority(NEIGHBOURS[0]).unwrap();
    let (keys, mut issuer) = (&ca.register[&ME].keys, Issuer::new(ca.clone()));
    for (key, next) in keys.iter().zip([Some(&keys[1]), Some(&keys[2]), None]) {
        let revocation = ca.decide(&Subject::Key(ME, key.clone()), false, START, domain.trc());
        trust.add_decision(revocation.unwrap(), START).unwrap();
        issuer.poll(&mut trust, at(START));
        assert_eq!(trusted_keys(&trust, START), next.cloned().into_iter().collect());
    }
}

#[test]
fn what_a_stolen_ca_key_certified_holds_nobody_up_once_it_is_revoked() {
    let (domain, mut trust) = founded();
    let (mut thief, now) = (domain.authority(NEIGHBOURS[0]).unwrap().clone(), START + SECOND);
    let own = trusted_keys(&trust, now);
    let mut issuer = Issuer::new(Authority { key: PrivateKey::generate(), ..thief.clone() });
    thief.register.get_mut(&ME).unwrap().keys = vec![PrivateKey::generate().public().clone()];
    trust.add_chain(thief.issue(ME, domain.trc(), now).unwrap(), now).unwrap();
    issuer.poll(&mut trust, at(now));

    let key = Subject::Key(NEIGHBOURS[0], thief.key.public().clone());
    trust.add_decision(thief.decide(&key, false, now, domain.trc()).unwrap(), now).unwrap();
    issuer.poll(&mut trust, at(now));
    assert_eq!(trusted_keys(&trust, now), own);
}

#[test]
fn what_a_stolen_root_certified_holds_nobody_up_once_it_is_replaced() {
    // The member's own chain is still held, has been displaced, or has run out.
    for (forged, hours) in [(1, 0), (9, 0), (1, 73)] {
        let (mut domain, mut trust) = founded();
        let (own, mut now) = (trusted_keys(&trust, START), START + hours * 3600 * SECOND);
        let mut thief = domain.authority(NEIGHBOURS[0]).unwrap().clone();
        for _ in 0..forged {
            now += SECOND;
            trust.tick(now);
            let key = PrivateKey::generate().public().clone();
            thief.register.get_mut(&ME).unwrap().keys = vec![key];
            trust.add_chain(thief.issue(ME, domain.trc(), now).unwrap(), now).unwrap();
        }
        domain.roll_over(Duration::ZERO, false, now).unwrap();
        trust.learn(Material::Trc(domain.trc().clone()), now).unwrap();
        Issuer::new(domain.authority(NEIGHBOURS[0]).unwrap().clone()).poll(&mut trust, at(now));
        assert_eq!(trusted_keys(&trust, now + 4 * SECOND), own, "{forged} after {hours} h");
    }
}

/// `ME`'s next key has been certified behind its CA's back, by a thief or before the CA's restore.
struct Moved {
    domain: Domain,
    trust: TrustStore,
    now: Wall,
    /// The CA's folder, and the CA.
    folder: Authority,
    issuer: Issuer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cure {
    None,
    /// With no grace.
    NewRoots,
    /// The old one is revoked.
    NewCaKey,
}

impl Moved {
    fn new(cure: Cure) -> Moved {
        let ((mut domain, mut trust), now) = (founded(), START + SECOND);
        let mut other = domain.authority(NEIGHBOURS[0]).unwrap().clone();
        assert!(other.register.get_mut(&ME).unwrap().retire_key());
        trust.add_chain(other.issue(ME, domain.trc(), now).unwrap(), now).unwrap();
        let key = Subject::Key(NEIGHBOURS[0], other.key.public().clone());
        let revocation = other.decide(&key, false, now, domain.trc()).unwrap();
        if cure == Cure::NewRoots {
            domain.roll_over(Duration::ZERO, false, now).unwrap();
        }
        let mut folder = domain.authority(NEIGHBOURS[0]).unwrap().clone();
        folder.root_keys.extend(other.root_keys);
        folder.key = PrivateKey::generate();
        // As in the runbooks, it is reloaded before the news comes.
        let mut issuer = Issuer::new(folder.clone());
        issuer.poll(&mut trust, at(now));
        trust.learn(Material::Trc(domain.trc().clone()), now).unwrap();
        if cure == Cure::NewCaKey {
            trust.add_decision(revocation, now).unwrap();
        }
        issuer.poll(&mut trust, at(now));
        Moved { domain, trust, now, folder, issuer }
    }

    /// Somebody has the key at this place in the register say that it is in use.
    fn announce(&mut self, place: usize) {
        let key = &self.domain.credentials(ME).keys()[place].clone();
        let bytes = Announcement::sign(ME, key, self.domain.trc().id(), self.now);
        self.issuer.on_announcement(&Announcement::parse(&bytes).unwrap(), self.now);
    }

    /// The places of the keys that are trusted after so many seconds. The CA is polled only when it asks to be.
    fn trusted_after(&mut self, seconds: u32) -> Vec<usize> {
        let end = self.now + seconds * SECOND;
        while self.now < end {
            self.trust.tick(self.now);
            let next = self.issuer.poll(&mut self.trust, at(self.now));
            self.now = next.clamp(self.now + SECOND / 10, end.max(self.now + SECOND / 10));
        }
        let (trusted, enrolled) =
            (trusted_keys(&self.trust, self.now), &self.folder.register[&ME].keys);
        (0..enrolled.len()).filter(|&at| trusted.contains(&enrolled[at])).collect()
    }
}

const CURES: [Cure; 2] = [Cure::NewRoots, Cure::NewCaKey];
const WEEK_S: u32 = 7 * 86_400;

/// TR-47. The member uses its next key, and says so or runs a release that cannot. Its old key may be stolen.
#[test]
fn a_ca_whose_register_is_behind_revives_no_retired_key() {
    for announced in [&[][..], &[1], &[0, 1], &[1, 0], &[0, 1, 0]] {
        for mut moved in CURES.map(Moved::new) {
            for &place in announced {
                moved.announce(place);
                assert!(moved.trusted_after(2).contains(&1));
            }
            assert_eq!(moved.trusted_after(4), [1], "{announced:?}");
            assert_eq!(moved.trusted_after(WEEK_S), [1], "{announced:?}");
        }
    }
}

/// TR-46 is open. The CA sees just what it does in the next test, where it must go back.
#[test]
#[should_panic(expected = "the retired key is certified")]
fn known_issue_a_retired_key_stays_so_although_its_member_is_silent() {
    let mut moved = Moved::new(Cure::NewRoots);
    moved.announce(0);
    let trusted = moved.trusted_after(4);
    assert!(trusted.contains(&1), "the key in use has no chain");
    assert_eq!(trusted, [1], "the retired key is certified");
}

/// TR-46 and TR-48.
#[test]
fn a_stolen_root_or_ca_key_moves_no_member_on_to_its_next_key() {
    for cure in CURES {
        for restart_after_s in [None, Some(10), Some(3_600)] {
            let mut moved = Moved::new(cure);
            moved.issuer = Issuer::after(Some(moved.issuer), moved.folder.clone());
            moved.announce(0);
            assert!(moved.trusted_after(4).contains(&0), "{cure:?}: the key in use has no chain");
            if let Some(seconds) = restart_after_s {
                moved.trusted_after(seconds);
                moved.issuer = Issuer::new(moved.folder.clone());
                // A member goes on announcing while a key that it lacks is certified.
                moved.trusted_after(60);
                moved.announce(0);
            }
            assert_eq!(moved.trusted_after(WEEK_S), [0], "{cure:?} {restart_after_s:?}");
        }
    }
}

#[test]
fn a_ca_that_restarts_just_after_the_cure_goes_by_what_it_has_saved() {
    for (announced, trusted) in [(0, [0]), (1, [1])] {
        for mut moved in CURES.map(Moved::new) {
            moved.announce(announced);
            moved.trusted_after(1);
            let saved = moved.issuer.moves_to_save().unwrap_or_default();
            assert_eq!(moved.issuer.moves_to_save(), None);
            // A start takes back no chain that has lost its trust.
            let (before, now) = (std::mem::take(&mut moved.trust), moved.now + 3 * SECOND);
            let mut pieces = Vec::from_iter(before.since(0).map(|(_, piece)| piece.clone()));
            pieces.sort_by_key(|it| (matches!(it, Material::Chain(_)), it.rank()));
            pieces.into_iter().for_each(|piece| drop(moved.trust.add(piece, now)));
            moved.now = now;
            moved.issuer = Issuer::new(moved.folder.clone()).restarted(&saved).unwrap();
            moved.trusted_after(1);
            moved.announce(0);
            assert_eq!(moved.trusted_after(WEEK_S), trusted);
        }
    }
}

#[test]
fn a_ca_that_loses_its_disk_believes_its_own_chain_only_if_the_member_had_spoken_for_that_key() {
    for in_use in [0, 1] {
        for mut moved in CURES.map(Moved::new) {
            moved.announce(in_use);
            moved.trusted_after(1);
            // The discredited chain is gone by then.
            moved.now += 3_600 * SECOND;
            moved.issuer = Issuer::new(moved.folder.clone());
            moved.trusted_after(1);
            moved.announce(0);
            assert_eq!(moved.trusted_after(4).contains(&0), in_use == 0);
            assert_eq!(moved.trusted_after(WEEK_S), [in_use]);
        }
    }
}

#[test]
fn no_announcement_undoes_a_move_that_can_be_believed() {
    let mut moved = Moved::new(Cure::None);
    moved.announce(0);
    assert_eq!(moved.trusted_after(WEEK_S), [1]);

    // Its own operator retires the key before it has gone back.
    let mut moved = Moved::new(Cure::NewRoots);
    let mut told = moved.folder.clone();
    assert!(told.register.get_mut(&ME).unwrap().retire_key());
    moved.announce(0);
    moved.issuer = Issuer::after(Some(moved.issuer), told);
    moved.announce(0);
    assert_eq!(moved.trusted_after(10), [1]);

    // Another CA, which has been told to retire the key, certifies the next one under the new roots.
    let mut moved = Moved::new(Cure::NewRoots);
    let mut told = moved.domain.authority(NEIGHBOURS[1]).unwrap().clone();
    assert!(told.register.get_mut(&ME).unwrap().retire_key());
    moved
        .trust
        .add_chain(told.issue(ME, moved.domain.trc(), moved.now).unwrap(), moved.now)
        .unwrap();
    moved.announce(0);
    assert_eq!(moved.trusted_after(10), [1]);
}

#[test]
fn an_announcement_moves_no_ca_on_and_one_by_another_key_counts_for_nothing() {
    let mut moved = Moved::new(Cure::NewRoots);
    let forged =
        Announcement::sign(ME, &PrivateKey::generate(), moved.domain.trc().id(), moved.now);
    moved.issuer.on_announcement(&Announcement::parse(&forged).unwrap(), moved.now);
    assert_eq!(moved.trusted_after(10), [1]);
    moved.announce(2);
    assert_eq!(moved.trusted_after(WEEK_S), [1]);
}

#[test]
fn an_announcement_is_passed_up_once_and_a_link_has_a_bound() {
    let mut bench = Bench::new();
    for (isd_as, id) in NEIGHBOURS.into_iter().zip(1..) {
        let sender = Sender { peer: Peer::Neighbour(id), isd_as, interface: Some(id) };
        bench.replica.on_opened(sender, Some(bench.chain(isd_as)), bench.now);
    }
    let (key, trc) = (PrivateKey::generate(), bench.domain.trc().id());
    let mut passed_on = |announcements: &[bytes::Bytes]| {
        announcements.iter().for_each(|it| bench.hear(3, Kind::KeyInUse(it.clone())));
        let sent = bench.sent_after(Duration::ZERO).into_iter();
        Vec::from_iter(sent.filter(|it| matches!(it.1, Kind::KeyInUse(_))).map(|it| it.0))
    };
    let sign = |member, at| Announcement::sign(member, &key, trc, at);
    let first = sign(NEIGHBOURS[2], START);
    assert_eq!(passed_on(&[first.clone(), first]), [1, 2].map(Peer::Neighbour));
    assert_eq!(passed_on(&[sign(ME, START - 60 * SECOND), sign(IsdAs::new(2, 1), START)]), []);
    let flood = Vec::from_iter((0..1_000).map(|n| sign(IsdAs::new(1, n), START)));
    assert_eq!(passed_on(&flood).len(), 2 * 749);
}

#[test]
fn a_replaced_roots_chain_shows_a_register_to_be_old_unless_that_root_had_no_grace() {
    let hour = 3600 * SECOND;
    for (graces, is_old) in [([hour, hour], true), ([Duration::ZERO, hour], false)] {
        let (mut domain, mut trust) = founded();
        let (mut other, now) = (domain.authority(NEIGHBOURS[0]).unwrap().clone(), START + SECOND);
        other.register.get_mut(&ME).unwrap().keys = vec![PrivateKey::generate().public().clone()];
        trust.add_chain(other.issue(ME, domain.trc(), now).unwrap(), now).unwrap();
        for grace in graces {
            domain.roll_over(grace, false, now).unwrap();
            trust.learn(Material::Trc(domain.trc().clone()), now).unwrap();
        }
        Issuer::new(domain.authority(NEIGHBOURS[0]).unwrap().clone()).poll(&mut trust, at(now));
        assert_eq!(trusted_keys(&trust, now + 4 * SECOND).is_empty(), is_old);
    }
}

#[test]
fn another_root_carries_over_what_a_dead_one_decided() {
    let (mut domain, mut trust) = founded();
    let other = Domain::with_members(&[IsdAs::new(2, 1)], &[], START);
    trust.add_decision(domain.admit(other.trc(), START).unwrap().clone(), START).unwrap();
    domain.roll_over(Duration::ZERO, false, START).unwrap();
    domain.add_to(&mut trust, START).unwrap();
    let mut issuer = Issuer::new(domain.authority(NEIGHBOURS[1]).unwrap().clone());
    let next = issuer.poll(&mut trust, at(START));
    assert!(next < START + tessa_trust::CHANGEOVER);
    issuer.poll(&mut trust, at(next));
    let signers = trust.decisions(1).map(|decision| (decision.signed_by(), decision.trc()));
    assert_eq!(signers.collect::<Vec<_>>(), [(NEIGHBOURS[1], domain.trc().id())]);
}

#[test]
fn a_starting_ca_waits_for_what_was_offered_but_not_again_for_what_it_refused() {
    let mut bench = Bench::with(|domain| domain.authority(NEIGHBOURS[0]).cloned());
    let stranger = Domain::with_members(&NEIGHBOURS[..1], &[], START);
    let junk = stranger.signer(NEIGHBOURS[0]).chain().clone();
    (1..=3).for_each(|from| bench.hear(from, Kind::Have(MaterialId::join([junk.id()]))));
    let has_issued = |bench: &mut Bench| {
        bench.sent_after(SECOND / 10);
        bench.replica.on_written(Ok(()), bench.now);
        bench.sent_after(SECOND / 10);
        !bench.replica.trust().chains(NEIGHBOURS[2]).is_empty()
    };
    assert!(!has_issued(&mut bench));
    bench.give(1, Material::Chain(junk));
    assert!(has_issued(&mut bench));
}

/// Runs the CAs for `days` on one store. Returns the times of all renewals and who made them.
fn renewals(cas: &[IsdAs], days: u32) -> Vec<(Wall, IsdAs)> {
    let cores = NEIGHBOURS[..2].iter().map(|&core| MemberPlan::new(core, true));
    let others = (100..170).map(|asn| MemberPlan::new(IsdAs::new(1, asn), false));
    let domain = Domain::found(&cores.chain(others).collect::<Vec<_>>(), START).unwrap();
    let mut trust = TrustStore::new();
    domain.add_to(&mut trust, START).unwrap();
    let issuer = |&ca: &IsdAs| Issuer::new(domain.authority(ca).unwrap().clone());
    let (mut issuers, mut made): (Vec<_>, Vec<_>) = (cas.iter().map(issuer).collect(), Vec::new());
    let mut now = Now { mono: Mono::START, wall: START };
    while now.wall < START + SECOND * 86_400 * days {
        // Every member could sign a segment of the default lifetime, in full.
        let life = tessa_trust::Validity { from: now.wall, until: now.wall + SECOND * 21_600 };
        for chain in domain.chains() {
            assert!(trust.key(chain.isd_as(), chain.key_id(), life, now.wall).is_ok());
        }
        trust.tick(now.wall);
        let before = trust.generation();
        let next = issuers.iter_mut().map(|issuer| issuer.poll(&mut trust, now)).min().unwrap();
        made.extend(trust.since(before).filter_map(|(_, piece)| match piece {
            Material::Chain(chain) => Some((now.wall, chain.ca().isd_as()?)),
            _ => None,
        }));
        assert!(next > now.wall);
        now.wall = next;
    }
    made
}

#[test]
fn renewals_are_spread_out_and_outlive_the_cas_own_certificate() {
    let made = renewals(&NEIGHBOURS[..2], 16);
    // Each of 72 members, every 1.2 to 1.8 days.
    assert!((72 * 8..=72 * 14).contains(&made.len()), "{}", made.len());
    assert!(made.windows(5).all(|five| five[4].0 - five[0].0 > 60 * SECOND));
    // The second CA is first in line for itself alone.
    assert!(made.iter().filter(|(_, ca)| *ca == NEIGHBOURS[1]).count() <= 14);
}

#[test]
fn the_second_ca_alone_keeps_everybody_certified() {
    assert!(renewals(&NEIGHBOURS[1..2], 7).len() >= 72 * 3);
}

#[test]
fn a_ban_is_carried_over_to_the_next_trc_and_stops_renewals() {
    let (ca, mut domain) = (NEIGHBOURS[0], Domain::with_members(&NEIGHBOURS[..1], &[ME], START));
    let ban = domain
        .authority(ca)
        .unwrap()
        .decide(&Subject::Member(ME), false, START, domain.trc())
        .unwrap();
    domain.roll_over(Duration::ZERO, false, START).unwrap();
    // A replica that starts later, from its folder and an empty disk.
    let now = Now { mono: Mono::START, wall: START + 60 * SECOND };
    let mut trust = TrustStore::new();
    trust.install(&domain.credentials(ca).trcs, now.wall).unwrap();
    trust.add_saved(&[], &[ban], now.wall).unwrap();
    Issuer::new(domain.authority(ca).unwrap().clone()).poll(&mut trust, now);
    assert!(trust.decisions(1).all(|ban| ban.trc() == domain.trc().id()));
    assert!(trust.is_banned(ME) && trust.chains(ME).is_empty());
    assert_eq!(trust.chains(ca).len(), 1);
}

/// Their certificates then differ only in the signatures, so each keeps its own.
#[test]
fn two_replicas_that_issue_in_one_second_do_not_replace_each_others_roster_for_ever() {
    let (mut domain, trust) = founded();
    domain.roll_over(Duration::ZERO, false, START).unwrap();
    let mut replicas = [(); 2].map(|()| {
        let mut trust = trust.clone();
        trust.learn(Material::Trc(domain.trc().clone()), START).unwrap();
        (Issuer::new(domain.authority(NEIGHBOURS[0]).unwrap().clone()), trust)
    });
    let generations = Vec::from_iter((0..10).map(|second| {
        let now = START + second * SECOND;
        replicas.iter_mut().for_each(|(issuer, trust)| _ = issuer.poll(trust, at(now)));
        let pieces = replicas.iter().flat_map(|(_, trust)| trust.since(0).map(|it| it.1.clone()));
        for piece in Vec::from_iter(pieces) {
            replicas.iter_mut().for_each(|(_, trust)| drop(trust.learn(piece.clone(), now)));
        }
        replicas.each_ref().map(|(_, trust)| trust.generation())
    }));
    assert!(replicas[0].1.since(0).any(|(_, piece)| matches!(piece, Material::Roster(_))));
    assert_eq!(generations[5], generations[9]);
}

#[test]
fn two_replicas_whose_registers_differ_name_a_banned_members_keys_once_each() {
    let (domain, mut trust) = founded();
    let ca = domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = ca.decide(&Subject::Member(ME), false, START, domain.trc()).unwrap();
    trust.add_decision(ban, START).unwrap();
    let mut other = ca.clone();
    other.register.get_mut(&ME).unwrap().keys[2] = PrivateKey::generate().public().clone();
    let (mut issuers, before) = ([ca.clone(), other].map(Issuer::new), trust.generation());
    for second in 0..10 {
        issuers[second as usize % 2].poll(&mut trust, at(START + second * SECOND));
    }
    assert_eq!(trust.generation() - before, 2);
}
