use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use tessa_wire::{IfId, LinkTo};

use super::*;
use crate::testing::{Link, Net, ia};
use crate::{PathHop, Policy};

/// Three domains of two cores and three other members each.
fn random_net(rng: &mut Rng) -> Net {
    let mut links = Vec::new();
    for isd in 1..=3 {
        links.push(Link::core(IsdAs::new(isd, 1), IsdAs::new(isd, 2)));
        for asn in [3, 3, 4, 4, 5, 5] {
            links.push(Link::child(IsdAs::new(isd, rng.u64(1..asn)), IsdAs::new(isd, asn)));
        }
    }
    for (kind, last, count) in [(LinkTo::Core, 2, 7), (LinkTo::Peer, 5, 3)] {
        for _ in 0..count {
            let [a, b] = [(); 2].map(|()| IsdAs::new(rng.u16(1..=3), rng.u64(1..=last)));
            links.extend((a != b).then(|| Link::new(a, b, kind)));
        }
    }
    Net::new(&Vec::from_iter(links.into_iter().map(|link| link.latency_ms(rng.u32(1..50)))))
}

fn random_policy(members: &[IsdAs], rng: &mut Rng) -> Policy {
    let any = |rng: &mut Rng| members[rng.usize(..members.len())];
    let hop = |rng: &mut Rng| match rng.u8(..5) {
        0 => any(rng).isd().to_string(),
        1 => format!("{}#{}", any(rng), rng.u8(1..4)),
        2 => format!("{}#{},{}", any(rng), rng.u8(1..4), rng.u8(1..5)),
        _ => any(rng).to_string(),
    };
    let mut acl = Vec::from_iter((0..rng.u8(..3)).map(|_| format!("- {}", hop(rng))));
    acl.push("+".into());
    let sequence = match rng.u8(..5) {
        0 => Some(format!("0* {} 0*", hop(rng))),
        1 => Some(format!("0* {} 0* {}|{} 0*", hop(rng), hop(rng), hop(rng))),
        2 => Some("0 ".repeat(rng.usize(2..9))),
        _ => None,
    };
    Policy::new(&acl, sequence.as_deref()).unwrap_or_default()
}

/// Every path that goes on from `so_far`, whose links were of these `kinds`, by trying them all.
fn all_paths(net: &Net, so_far: &[PathHop], kinds: &str, found: &mut Vec<Vec<PathHop>>) {
    let middle = kinds.trim_start_matches('u').trim_end_matches('d');
    if !crate::combine::is_simple(so_far) || middle != "p" && middle.contains(['u', 'p', 'd']) {
        return;
    }
    found.push(so_far.into());
    for (port, link_to) in net.ports(so_far[so_far.len() - 1].isd_as) {
        let mut hops = so_far.to_vec();
        hops[so_far.len() - 1].egress = port.id;
        hops.push(PathHop { isd_as: port.neighbour, ingress: port.remote, egress: 0 });
        let kind = match link_to {
            LinkTo::Parent => 'u',
            LinkTo::Core => 'c',
            LinkTo::Peer => 'p',
            LinkTo::Child => 'd',
        };
        all_paths(net, &hops, &format!("{kinds}{kind}"), found);
    }
}

fn map_of(net: &Net, members: &[IsdAs]) -> LinkMap {
    let mut map = LinkMap::default();
    for &member in members {
        let taken = map.insert(net.link_list(member), &mut Verifier::new(), &net.trust, net.now);
        assert_eq!(taken, Ok(true));
    }
    map
}

#[test]
fn a_whole_map_shows_a_way_just_if_there_is_one_and_no_part_of_it_denies_one() {
    let (mut with_way, mut without, mut denied_by_part) = (0, 0, 0);
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let net = random_net(&mut rng);
        let mut members = net.members();
        rng.shuffle(&mut members);
        let (whole, part, src) = (map_of(&net, &members), map_of(&net, &members[..12]), members[0]);
        let mut paths = Vec::new();
        all_paths(&net, &[PathHop { isd_as: src, ingress: 0, egress: 0 }], "", &mut paths);
        for _ in 0..100 {
            let (dst, policy) = (members[rng.usize(1..15)], &random_policy(&members, &mut rng));
            let cut = (members[rng.usize(..15)], rng.u16(1..4));
            let is_out = &|member, id: IfId| (member, id) == cut;
            let is_cut =
                |it: &PathHop| is_out(it.isd_as, it.ingress) || is_out(it.isd_as, it.egress);
            let allowed = paths.iter().map(Vec::as_slice).filter(|hops| {
                hops[hops.len() - 1].isd_as == dst
                    && policy.check(hops).is_ok()
                    && !hops.iter().any(is_cut)
            });
            let allowed = Vec::from_iter(allowed);
            let search = Search { src, dst, policy, is_out, shunned: &[], limit: 4 };
            let findings = [&whole, &part].map(|map| map.search(&search));
            for (finding, is_whole) in findings.iter().zip([true, false]) {
                let is_right = match finding {
                    Finding::Ways(ways) => ways.iter().all(|way| allowed.contains(&way.hops())),
                    Finding::NoWay => allowed.is_empty(),
                    Finding::Unlisted(member) => !is_whole && members[12..].contains(member),
                    Finding::TooLong => false,
                };
                assert!(is_right, "seed {seed}, {src} to {dst}, {policy:?}: {finding:?}");
            }
            *if allowed.is_empty() { &mut without } else { &mut with_way } += 1;
            denied_by_part += usize::from(findings[1] == Finding::NoWay);
        }
    }
    assert!(with_way > 1_000 && without > 1_000 && denied_by_part > 500);
}

#[test]
fn a_survey_finds_just_the_parts_that_all_allowed_paths_share() {
    let mut needing_more_than_their_ends = 0;
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let net = random_net(&mut rng);
        let members = net.members();
        let list = |&member: &IsdAs| (member, net.link_list(member).links().to_vec());
        let plan = LinkPlan(members.iter().map(list).collect());
        // An interface, a router for every second one, and the member.
        let parts_of = &|member, id: IfId| [id, 100 + id % 2, 0].map(|part| (member, part));
        let parts = |hops: &[PathHop]| {
            let ends = hops.iter().flat_map(|it| [(it.isd_as, it.ingress), (it.isd_as, it.egress)]);
            let parts = ends.filter(|end| end.1 != 0).flat_map(|end| parts_of(end.0, end.1));
            BTreeSet::from_iter(parts)
        };
        let (src, mut paths) = (members[rng.usize(..15)], Vec::new());
        all_paths(&net, &[PathHop { isd_as: src, ingress: 0, egress: 0 }], "", &mut paths);
        for _ in 0..10 {
            let policy = &random_policy(&members, &mut rng);
            let mut allowed = BTreeMap::<_, Vec<_>>::new();
            for hops in paths.iter().filter(|it| it.len() > 1 && policy.check(it).is_ok()) {
                allowed.entry(hops[hops.len() - 1].isd_as).or_default().push(parts(hops));
            }
            let mut surveyor = Surveyor::new(&plan, parts_of);
            // What it keeps of another sender's walks must change nothing.
            surveyor.survey(members[(seed as usize * 7) % 15], policy);
            let found = surveyor.survey(src, policy);
            assert!(found.keys().eq(allowed.keys()), "seed {seed}, {policy:?}");
            for (dst, prospect) in found {
                let Prospect::Paths { preferred, needs } = prospect else { panic!("undecided") };
                let shared = allowed[&dst].iter().cloned().reduce(|a, b| &a & &b).unwrap();
                needing_more_than_their_ends += usize::from(shared.len() > 2);
                assert_eq!(BTreeSet::from_iter(needs), shared, "seed {seed}, to {dst}, {policy:?}");
                assert!(allowed[&dst].contains(&BTreeSet::from_iter(preferred)));
            }
        }
    }
    assert!(needing_more_than_their_ends > 3000);
}

#[test]
fn spares_share_little_and_what_is_shunned_is_gone_round() {
    let [src, fast, slow, dst] = ["1-1", "1-2", "1-3", "1-4"].map(ia);
    let mut links = vec![Link::core(src, slow).latency_ms(90), Link::core(slow, dst)];
    links.extend([Link::core(src, fast), Link::core(fast, dst)].repeat(3));
    let net = Net::new(&links);
    let middles = |shunned| {
        let (policy, is_out) = (&Policy::default(), &|_, _| false);
        let search = Search { src, dst, policy, is_out, shunned, limit: 2 };
        let Finding::Ways(ways) = map_of(&net, &net.members()).search(&search) else { panic!() };
        Vec::from_iter(ways.iter().map(|way| way.hops()[1].isd_as))
    };
    let shunned = [(fast, 0)];
    assert_eq!([middles(&[]), middles(&shunned)], [[fast, slow], [slow, fast]]);
}

#[test]
fn only_a_members_own_latest_list_counts_and_only_for_links_that_both_ends_list() {
    let [src, middle, dst] = ["1-1", "1-2", "1-3"].map(ia);
    let net = Net::new(&[Link::core(src, middle), Link::core(middle, dst)]);
    let (mut map, now) = (map_of(&net, &net.members()), net.now + Duration::from_secs(1));
    let claim =
        ListedLink { id: 9, neighbour: dst, link_to: LinkTo::Core, remote: 0, latency_us: 1 };
    let signed_at = |at| LinkList::sign(net.signer(src), &[claim], at).unwrap();
    let mut insert = |list| map.insert(list, &mut Verifier::new(), &net.trust, now);
    let mut forged = signed_at(now).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(insert(LinkList::decode(&forged).unwrap()), Err(Rejected::Signature(src)));
    assert!(matches!(insert(signed_at(now + LinkList::LIFE)), Err(Rejected::Future(_))));
    assert_eq!([insert(signed_at(now)), insert(net.link_list(src))], [Ok(true), Ok(false)]);
    let (policy, is_out) = (&Policy::default(), &|_, _| false);
    let search = Search { src, dst, policy, is_out, shunned: &[], limit: 1 };
    assert_eq!(map.search(&search), Finding::NoWay);
    assert!(map.review(&net.trust, now + LinkList::LIFE));
    assert_eq!(map.search(&search), Finding::Unlisted(src));
}
