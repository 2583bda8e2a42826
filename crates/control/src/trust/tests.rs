//! One replica against scripted neighbours, and CAs against a fast clock.

use std::path::Path;
use std::time::Duration;

use tessa_clock::{Now, Wall};
use tessa_config::{Member, NetDir, Secret, Settings};
use tessa_trust::{Chain, Domain, MemberPlan};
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
        let setup = Setup {
            member: Member {
                dir: NetDir::new(Path::new("unused")),
                topology: serde_json::from_str(&topology.to_string()).unwrap(),
                settings: Settings::default(),
            },
            master_key: Secret::generate(),
            internal_key: Secret::generate(),
            credentials: Credentials { member: domain.credentials(ME), authority: None },
        };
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
fn a_new_domain_is_learned_only_from_a_parent_that_has_proven_itself() {
    let mut bench = Bench::new();
    let [false_one, true_one] =
        [(); 2].map(|()| Domain::with_members(&[IsdAs::new(2, 1)], &[], START).trc().clone());
    bench.give(3, Material::Chain(bench.chain(NEIGHBOURS[2])));
    bench.give(3, Material::Trc(false_one.clone()));
    bench.give(1, Material::Trc(true_one.clone()));
    assert_eq!(bench.replica.trust().trcs(2), []);

    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    bench.give(2, Material::Trc(false_one));
    assert_eq!(bench.replica.trust().trcs(2), [true_one]);
    let snapshot = bench.replica.snapshot(bench.now);
    assert!(snapshot.alarms().iter().any(|alarm| alarm.contains("conflicting TRC for domain 2")));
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
    let issuer = |&ca: &IsdAs| Issuer::new(domain.authority(ca).unwrap().clone(), Vec::new());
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
    let ban = domain.authority(ca).unwrap().ban(ME, false, START, domain.trc()).unwrap();
    domain.roll_over(Duration::ZERO, false, START).unwrap();
    // A replica that starts later, from its folder and an empty disk.
    let now = Now { mono: Mono::START, wall: START + 60 * SECOND };
    let mut trust = TrustStore::new();
    trust.pin(domain.trc().clone(), now.wall).unwrap();
    Issuer::new(domain.authority(ca).unwrap().clone(), vec![ban]).poll(&mut trust, now);
    assert!(trust.is_banned(ME) && trust.chains(ME).is_empty());
    assert_eq!(trust.chains(ca).len(), 1);
}
