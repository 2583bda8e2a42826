//! One replica against scripted neighbours, and CAs against a fast clock.

mod alarms;
mod rollover;

use std::path::Path;
use std::time::Duration;

use tessa_clock::{Now, Wall};
use tessa_config::{Member, NetDir, Secret, Settings};
use tessa_trust::{Chain, Domain, MemberPlan, PrivateKey, PublicKey};
use tessa_wire::{IfId, IsdAs};

use super::*;
use crate::{Replica, Setup};

const START: Wall = Wall::from_secs(1_800_000_000);
const SECOND: Duration = Duration::from_secs(1);
const ME: IsdAs = IsdAs::new(1, 10);
/// The neighbours on interfaces 1 to 3: two parents and a child.
const NEIGHBOURS: [IsdAs; 3] = [IsdAs::new(1, 1), IsdAs::new(1, 2), IsdAs::new(1, 20)];

struct Bench {
    domain: Domain,
    replica: Replica,
    now: Now,
}

impl Bench {
    /// A replica that its three neighbours have dialled. It holds none of their chains.
    fn new() -> Bench {
        Bench::with(|_| None)
    }

    fn with(authority: impl FnOnce(&Domain) -> Option<tessa_trust::Authority>) -> Bench {
        Bench::set_up(|domain, setup| setup.credentials.authority = authority(domain))
    }

    fn set_up(change: impl FnOnce(&Domain, &mut Setup)) -> Bench {
        let domain = Domain::with_members(&NEIGHBOURS[..2], &[ME, NEIGHBOURS[2]], START);
        let link = |at: usize, link_to| {
            let underlay = serde_json::json!({"local": "127.0.0.1:3", "remote": "127.0.0.1:4"});
            serde_json::json!({"isd_as": NEIGHBOURS[at], "link_to": link_to, "mtu": 1472, "underlay": underlay})
        };
        let interfaces = serde_json::json!({"1": link(0, "parent"), "2": link(1, "parent"), "3": link(2, "child")});
        let topology = serde_json::json!({
            "isd_as": ME, "mtu": 1472,
            "control_service": {"control-1": {"addr": "127.0.0.1:1"}},
            "border_routers": {"router-A": {"internal_addr": "127.0.0.1:2", "interfaces": interfaces}},
        });
        let mut setup = Setup {
            member: Member {
                dir: NetDir::new(Path::new("unused")),
                topology: serde_json::from_str(&topology.to_string()).unwrap(),
                settings: Settings::default(),
            },
            master_key: Secret::generate(),
            internal_key: Secret::generate(),
            credentials: Credentials { member: domain.credentials(ME), authority: None },
        };
        change(&domain, &mut setup);
        let now = Now { mono: Mono::START, wall: START };
        let mut bench = Bench { replica: Replica::new(setup, 0, &[], 1, now), domain, now };
        for (isd_as, id) in NEIGHBOURS.into_iter().zip(1..) {
            let sender = Sender { peer: Peer::Caller(id.into()), isd_as, interface: Some(id) };
            bench.replica.on_opened(sender, Some(bench.chain(isd_as)), now);
        }
        bench
    }

    fn chain(&self, member: IsdAs) -> Chain {
        self.domain.signer(member).chain().clone()
    }

    fn hear(&mut self, from: IfId, kind: Kind) {
        let body = Body::Trust(TrustMessage { kind: Some(kind) });
        self.replica.on_message(Peer::Caller(from.into()), body, self.now);
    }

    fn give(&mut self, from: IfId, piece: Material) {
        self.hear(from, Kind::Batch(Material::pack([&piece]).remove(0)));
    }

    /// The trust messages that it has sent once `time` has passed.
    fn sent_after(&mut self, time: Duration) -> Vec<(Peer, Kind)> {
        self.now = self.now + time;
        self.replica.poll(self.now);
        let actions = std::iter::from_fn(|| self.replica.next_action());
        let sent = actions.filter_map(|action| match action {
            Action::Send(peer, Body::Trust(message)) => Some((peer, message.kind?)),
            _ => None,
        });
        sent.collect()
    }
}

#[test]
fn a_piece_is_asked_of_one_neighbour_and_then_of_the_next() {
    let mut bench = Bench::new();
    let ids = MaterialId::join([bench.chain(NEIGHBOURS[0]).id()]);
    bench.hear(3, Kind::Have(ids.clone()));
    bench.hear(2, Kind::Have(ids.clone()));
    assert_eq!(bench.sent_after(SECOND / 2), [(Peer::Caller(3), Kind::Want(ids.clone()))]);
    assert_eq!(bench.sent_after(SECOND / 2), [(Peer::Caller(2), Kind::Want(ids))]);
    assert_eq!(bench.sent_after(SECOND), []);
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

#[test]
fn a_new_domain_is_learned_only_by_the_own_domains_admission() {
    let mut bench = Bench::new();
    let [false_one, mut true_one] =
        [(); 2].map(|()| Domain::with_members(&[IsdAs::new(2, 1)], &[], START));
    let third = Domain::with_members(&[IsdAs::new(3, 1)], &[], START).trc().clone();
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    bench.give(1, Material::Trc(false_one.trc().clone()));
    bench.give(3, Material::Trc(true_one.trc().clone()));
    assert_eq!(bench.replica.trust().trcs(2), []);

    let admission = bench.domain.admit(true_one.trc(), START).unwrap().clone();
    bench.give(3, Material::Decision(admission));
    assert_eq!(bench.replica.trust().trcs(2), [true_one.trc().clone()]);
    bench.give(1, Material::Trc(false_one.trc().clone()));
    let snapshot = bench.replica.snapshot(bench.now);
    assert!(snapshot.alarms().iter().any(|alarm| alarm.contains("conflicting TRC for domain 2")));

    // What an admitted domain admits counts for its own members alone.
    bench.give(1, Material::Decision(true_one.admit(&third, START).unwrap().clone()));
    bench.give(1, Material::Trc(third));
    assert_eq!(bench.replica.trust().decisions(2).count(), 1);
    assert_eq!(bench.replica.trust().trcs(3), []);
}

/// OP-37.
#[test]
fn a_conflict_is_an_alarm_for_as_long_as_the_neighbour_has_that_trc() {
    let mut bench = Bench::new();
    let rival = Material::Trc(Domain::with_members(&NEIGHBOURS[..1], &[], START).trc().clone());
    let mut alarms_for = |seconds, has_it: bool| {
        Vec::from_iter((0..seconds).map(|second| {
            let want = (Peer::Caller(1), Kind::Want(MaterialId::join([rival.id()])));
            if (bench.sent_after(SECOND).contains(&want) || second == 0) && has_it {
                bench.give(1, rival.clone());
            }
            let snapshot = bench.replica.snapshot(bench.now);
            snapshot.alarms().iter().any(|alarm| alarm.contains("conflicting TRC for domain 1"))
        }))
    };
    assert_eq!(alarms_for(90, true), [true; 90]);
    assert_eq!(alarms_for(30, false)[15..], [false; 15]);
}

/// TR-34.
#[test]
fn a_trc_that_was_in_the_folder_is_saved_again_once_another_has_displaced_it() {
    let [right, wrong] = [(); 2].map(|()| Domain::with_members(&[IsdAs::new(2, 1)], &[], START));
    let mut bench =
        Bench::set_up(|_, setup| setup.credentials.member.trcs.push(right.trc().clone()));
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    for domain in [&wrong, &right] {
        bench.sent_after(SECOND);
        let admission = bench.domain.admit(domain.trc(), bench.now.wall).unwrap().clone();
        bench.give(1, Material::Decision(admission));
        bench.give(1, Material::Trc(domain.trc().clone()));
        bench.replica.poll(bench.now);
        let is_saved =
            |action| matches!(action, Action::SaveTrcs(it) if it[0].trcs == [domain.trc().clone()]);
        assert!(std::iter::from_fn(|| bench.replica.next_action()).any(is_saved));
    }
}

#[test]
fn a_domain_that_is_not_admitted_is_fetched_once_and_again_on_its_admission() {
    let mut bench = Bench::new();
    let trc = Domain::with_members(&[IsdAs::new(2, 1)], &[], START).trc().clone();
    let ids = MaterialId::join([trc.material_id()]);
    let want = [(Peer::Caller(1), Kind::Want(ids.clone()))];
    bench.hear(1, Kind::Have(ids.clone()));
    assert_eq!(bench.sent_after(Duration::ZERO), want);
    bench.give(1, Material::Trc(trc.clone()));
    assert_eq!(bench.sent_after(MAX_WAIT), []);
    bench.hear(1, Kind::Have(ids));
    assert_eq!(bench.sent_after(5 * SECOND), []);

    let admission = bench.domain.admit(&trc, START).unwrap().clone();
    bench.give(2, Material::Decision(admission));
    assert_eq!(bench.sent_after(Duration::ZERO), want);
}

#[test]
fn a_withdrawn_domains_chains_do_not_come_back_without_its_revocations() {
    let (mut bench, far) = (Bench::new(), IsdAs::new(2, 1));
    let other = Domain::with_members(&[far], &[], START);
    let decide = |bench: &Bench, lifted, at| {
        let (root, subject) =
            (bench.domain.authority(NEIGHBOURS[0]), Subject::domain_of(other.trc()));
        Material::Decision(root.unwrap().decide(&subject, lifted, at, bench.domain.trc()).unwrap())
    };
    bench.give(1, decide(&bench, true, START));
    let host = PrivateKey::generate().public().clone();
    let revocation = Decision::revoke_host(&host, &other.signer(far), START).unwrap();
    bench.give(1, Material::Trc(other.trc().clone()));
    bench.give(1, Material::Chain(other.signer(far).chain().clone()));
    bench.give(1, Material::Decision(revocation.clone()));
    bench.give(1, decide(&bench, false, START + SECOND));
    let trust = bench.replica.trust();
    assert!(!trust.chains(far).is_empty() && trust.holds(revocation.id()));
}

#[test]
fn a_connection_that_rests_on_a_revoked_key_is_ended() {
    let mut bench = Bench::new();
    let [child, parent] = [2, 0].map(|at| bench.chain(NEIGHBOURS[at]));
    bench.give(3, Material::Chain(child.clone()));
    bench.give(1, Material::Chain(parent));
    let key = Subject::Key(NEIGHBOURS[2], child.key().clone());
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let revocation = root.decide(&key, false, START, bench.domain.trc()).unwrap();
    bench.give(1, Material::Decision(revocation));
    let actions = std::iter::from_fn(|| bench.replica.next_action());
    let ended = actions.filter_map(|action| match action {
        Action::HangUp(peer) => Some(peer),
        _ => None,
    });
    assert_eq!(ended.collect::<Vec<_>>(), [Peer::Caller(3)]);
}

#[test]
fn pieces_may_come_in_any_order_and_from_unproven_neighbours() {
    let mut bench = Bench::new();
    bench.domain.roll_over(Duration::ZERO, true, START).unwrap();
    let second = bench.domain.trc().clone();
    bench.domain.roll_over(Duration::ZERO, true, START).unwrap();
    let own = bench.chain(ME);
    bench.give(1, Material::Chain(own.clone()));
    bench.give(2, Material::Trc(bench.domain.trc().clone()));
    bench.give(3, Material::Trc(second));
    let actions = std::iter::from_fn(|| bench.replica.next_action());
    let identities = actions.filter_map(|action| match action {
        Action::Identity(signer) => Some(signer.chain().clone()),
        _ => None,
    });
    assert_eq!(identities.last(), Some(own));
}

#[test]
fn a_greedy_neighbour_exhausts_only_its_own_budget() {
    let mut bench = Bench::new();
    let trc = bench.domain.trc().clone();
    let want = Kind::Want(MaterialId::join([trc.material_id()]));
    (0..20_000).for_each(|_| bench.hear(3, want.clone()));
    let answers = bench.sent_after(Duration::ZERO).len();
    assert!((1..=(16 << 20) / trc.raw().len()).contains(&answers), "{answers}");
    bench.hear(1, want);
    assert!(matches!(bench.sent_after(Duration::ZERO)[..], [(Peer::Caller(1), Kind::Batch(_))]));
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

/// A domain with two CAs and `ME`, and a store that holds all of it.
fn founded() -> (Domain, TrustStore) {
    let (domain, mut trust) =
        (Domain::with_members(&NEIGHBOURS[..2], &[ME], START), TrustStore::new());
    domain.add_to(&mut trust, START).unwrap();
    (domain, trust)
}

fn at(wall: Wall) -> Now {
    Now { mono: Mono::START, wall }
}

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
fn a_trc_that_comes_after_its_predecessor_ended_is_sent_on_unasked() {
    for (after, is_pushed) in [(SECOND, false), (SECOND * 4, true)] {
        let mut bench = Bench::new();
        let child = Sender { peer: Peer::Neighbour(3), isd_as: NEIGHBOURS[2], interface: Some(3) };
        bench.replica.on_opened(child, Some(bench.chain(NEIGHBOURS[2])), bench.now);
        bench.domain.roll_over(Duration::ZERO, false, START).unwrap();
        bench.sent_after(after);
        bench.give(1, Material::Trc(bench.domain.trc().clone()));
        let sent = bench.sent_after(SECOND / 10);
        let is_batch =
            |(to, kind): &(Peer, Kind)| *to == child.peer && matches!(kind, Kind::Batch(_));
        assert_eq!(sent.iter().any(is_batch), is_pushed, "{sent:?}");
    }
}

#[test]
fn a_command_hears_that_a_ban_is_saved_only_once_it_is_on_disk() {
    let (mut bench, host) = (Bench::new(), Peer::Host(1));
    bench.replica.on_opened(Sender { peer: host, isd_as: ME, interface: None }, None, bench.now);
    bench.sent_after(15 * SECOND);
    bench.replica.on_written(Ok(()), bench.now);
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let ids = MaterialId::join([ban.id()]);
    let save = Body::Trust(TrustMessage { kind: Some(Kind::Save(ids.clone())) });
    bench.replica.on_message(host, save.clone(), bench.now);
    assert_eq!(bench.sent_after(SECOND), [(host, Kind::Saved(Default::default()))]);

    // It is written at once, from whoever it comes.
    bench.give(1, ban);
    bench.replica.poll(bench.now);
    assert!(
        std::iter::from_fn(|| bench.replica.next_action()).any(|it| matches!(it, Action::Disk(_)))
    );
    bench.replica.on_message(host, save, bench.now);
    assert_eq!(bench.sent_after(SECOND / 10), []);
    bench.replica.on_written(Ok(()), bench.now);
    assert_eq!(bench.sent_after(SECOND / 10), [(host, Kind::Saved(ids))]);
}

#[test]
fn a_far_member_is_offered_a_ban_that_the_links_have_not_brought_it() {
    let (mut bench, far) = (Bench::new(), Peer::Caller(9));
    let chain = bench.chain(NEIGHBOURS[2]);
    let sender = Sender { peer: far, isd_as: NEIGHBOURS[2], interface: None };
    bench.replica.on_opened(sender, Some(chain.clone()), bench.now);
    let sent_to_it = |bench: &mut Bench, time| {
        let sent = [bench.sent_after(Duration::ZERO), bench.sent_after(time)].concat();
        Vec::from_iter(sent.into_iter().filter(|(to, _)| *to == far).map(|(_, kind)| kind))
    };
    bench.hear(9, Kind::Digest(vec![0; 16].into()));
    assert_eq!(sent_to_it(&mut bench, SECOND), []);
    bench.give(1, Material::Chain(chain));
    assert!(matches!(sent_to_it(&mut bench, 3 * SECOND)[..], [Kind::Have(_), Kind::Digest(_), ..]));

    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[1]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let ids = MaterialId::join([ban.id()]);
    bench.give(1, ban);
    assert_eq!(sent_to_it(&mut bench, SECOND), [Kind::Have(ids.clone())]);
    bench.hear(9, Kind::Want(ids));
    assert!(matches!(sent_to_it(&mut bench, SECOND)[..], [Kind::Batch(_)]));
}

#[test]
fn a_spare_way_carries_only_urgent_news_and_is_asked_for_what_follows() {
    let (mut bench, far) = (Bench::new(), Peer::Caller(9));
    let sender = Sender { peer: far, isd_as: NEIGHBOURS[0], interface: None };
    bench.replica.on_opened(sender, Some(bench.chain(NEIGHBOURS[0])), bench.now);
    bench.hear(9, Kind::Digest(vec![0; 16].into()));
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    let sent_in = |bench: &mut Bench, seconds| {
        let sent = (0..2 * seconds).flat_map(|_| bench.sent_after(SECOND / 2));
        Vec::from_iter(sent.filter(|(to, _)| *to == far).map(|(_, kind)| kind))
    };
    assert_ne!(sent_in(&mut bench, 3), []);
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[2])));
    assert_eq!(sent_in(&mut bench, 5), []);

    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    bench.give(9, Material::Decision(ban.unwrap()));
    let sent = sent_in(&mut bench, 8);
    assert!(matches!(sent[..], [Kind::Digest(_), Kind::Digest(_)]), "{sent:?}");
}

/// What a replica offers within a second, over a link of this type, of a ban that a parent has given it.
fn ban_is_offered(peer: Peer, link_to: &str, is_offered_back: bool) -> bool {
    let mut bench = Bench::set_up(|_, setup| {
        let link = &mut setup.member.topology.routers[0].interfaces[1];
        link.link_to = serde_json::from_str(&format!("{link_to:?}")).unwrap();
    });
    let sender = Sender { peer, isd_as: NEIGHBOURS[1], interface: Some(2) };
    bench.replica.on_opened(sender, Some(bench.chain(NEIGHBOURS[1])), bench.now);
    bench.sent_after(2 * SECOND);
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let offer = Kind::Have(MaterialId::join([ban.id()]));
    bench.give(1, ban);
    let mut sent = bench.sent_after(SECOND / 10);
    if is_offered_back {
        bench.hear(2, offer.clone());
    }
    sent.extend(bench.sent_after(SECOND * 9 / 10));
    sent.contains(&(peer, offer))
}

/// TR-31.
#[test]
fn a_parent_that_has_not_offered_a_ban_is_offered_the_other_parents() {
    assert!(ban_is_offered(Peer::Neighbour(2), "parent", false));
    assert!(!ban_is_offered(Peer::Neighbour(2), "parent", true));
}

/// TR-32.
#[test]
fn a_peer_that_is_not_yet_dialled_is_offered_a_ban_on_its_own_call() {
    assert!(ban_is_offered(Peer::Caller(2), "peer", false));
    assert!(!ban_is_offered(Peer::Caller(2), "peer", true));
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
