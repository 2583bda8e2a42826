use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_wire::LinkTo;

use super::*;
use crate::Port;
use crate::set::{Breadth, SetKind, SetName};
use crate::testing::{self, Net, ia};

/// Links written as `a=b` (core), `a>b` (parent and child) or `a~b` (peers), each with an optional
/// `/latency` in milliseconds.
fn links(links: &str) -> Vec<testing::Link> {
    let link = |text: &str| {
        let (ends, latency) = text.split_once('/').unwrap_or((text, "1"));
        let kinds = [('=', LinkTo::Core), ('>', LinkTo::Child), ('~', LinkTo::Peer)];
        let ((a, b), kind) =
            kinds.iter().find_map(|(c, k)| Some((ends.split_once(*c)?, *k))).unwrap();
        testing::Link::new(ia(a), ia(b), kind).latency_ms(latency.parse().unwrap())
    };
    links.split_whitespace().map(link).collect()
}

fn net(text: &str) -> Net {
    Net::new(&links(text))
}

/// Peering from core to leaf, across domains and above both ends; parallel links; shortcuts.
const TANGLE: &str = "1-1=1-2 1-1=2-1 1-2=2-1 1-2=2-1 2-1=3-1 1-1=3-1
    1-1>1-3 1-2>1-3 1-2>1-4 1-3>1-5 1-3>1-6 1-4>1-6 1-3>1-6 1-5>1-7 2-1>2-2 2-2>2-3 3-1>3-2
    1-3~1-4 1-5~1-6 1-1~1-7 1-4~2-2 2-3~3-2 2-1~3-2";

/// Every segment of a network.
struct Shelves {
    now: Wall,
    by_leaf: BTreeMap<IsdAs, Vec<Verified<Segment>>>,
    cores: Vec<Verified<Segment>>,
}

impl Shelves {
    fn of(net: &mut Net) -> Shelves {
        let mut shelves = Shelves { now: net.now, by_leaf: BTreeMap::new(), cores: Vec::new() };
        for member in net.members() {
            let mut segments = net.segments(member);
            if net.is_core(member) {
                shelves.cores.append(&mut segments);
                segments.push(net.segment(&[member]));
            }
            shelves.by_leaf.insert(member, segments);
        }
        shelves
    }

    fn query<'a>(&'a self, src: &str, dst: &str, policy: &'a Policy) -> Query<'a> {
        let (src, dst) = (ia(src), ia(dst));
        let (ups, cores, downs) =
            (&self.by_leaf[&src][..], &self.cores[..], &self.by_leaf[&dst][..]);
        let (is_down, router_of) = (&|_, _| false, &|_| 0);
        Query { src, dst, ups, cores, downs, policy, is_down, router_of, now: self.now, limit: 999 }
    }
}

fn networks(path: &Path) -> String {
    path.hops().iter().map(|hop| hop.isd_as.to_string()).collect::<Vec<_>>().join(" ")
}

/// Walks the links themselves: up, then across cores or one peering link, then down.
fn walk(net: &Net, trail: &[PathHop], stage: u8, dst: IsdAs, found: &mut BTreeSet<Vec<PathHop>>) {
    let here = trail[trail.len() - 1].isd_as;
    if here == dst {
        found.insert(trail.to_vec());
        return;
    }
    for (port, to) in net.ports(here) {
        let stage = match (stage, to) {
            (0, LinkTo::Parent) => 0,
            (0 | 1, LinkTo::Core) => 1,
            (0, LinkTo::Peer) | (_, LinkTo::Child) => 2,
            _ => continue,
        };
        let next = port.neighbour;
        let returns =
            next.isd() != here.isd() && trail.iter().any(|h| h.isd_as.isd() == next.isd());
        if !returns && trail.iter().all(|hop| hop.isd_as != next) {
            let mut longer = trail.to_vec();
            longer[trail.len() - 1].egress = port.id;
            longer.push(PathHop { isd_as: next, ingress: port.remote, egress: 0 });
            walk(net, &longer, stage, dst, found);
        }
    }
}

/// Checks each authenticator as the routers on the way would.
fn assert_authenticators_hold(net: &Net, path: &Path) {
    let header = path.raw().fields().unwrap();
    let (meta, mut index, mut place) = (header.meta(), 0, 0);
    for segment in 0..meta.segments() {
        let (mut info, length) = (header.info_at(segment), meta.seg_lens[segment]);
        for step in 0..length {
            let hop = header.hop_at(index);
            place += usize::from(step > 0 || segment > 0 && info.peer);
            let peering = info.peer && step == if segment == 0 { length - 1 } else { 0 };
            let chained = u16::from_be_bytes([hop.mac[0], hop.mac[1]]);
            if !info.cons_dir && step > 0 && !peering {
                info.seg_id ^= chained;
            }
            let key = net.hop_key(path.hops()[place].isd_as);
            let mac = key.mac(info.seg_id, info.timestamp, hop.exp_time, hop.ingress, hop.egress);
            assert_eq!(mac, hop.mac, "hop field {index} of {path}");
            let announced =
                BTreeSet::from_iter(path.notice_keys(path.hops()[place].isd_as).map(|it| it.0));
            assert_eq!(announced, [key.notices().key().0].into());
            if info.cons_dir && !peering {
                info.seg_id ^= chained;
            }
            index += 1;
        }
    }
}

#[test]
fn paths_between_all_pairs_match_a_walk_over_the_links() {
    let mut net = net(TANGLE);
    let (shelves, policy) = (Shelves::of(&mut net), Policy::default());
    let allow_all = Policy::new(&["+"], Some("0*")).unwrap();
    for src in net.members() {
        for dst in net.members().into_iter().filter(|&dst| dst != src) {
            let mut expected = BTreeSet::new();
            walk(&net, &[PathHop { isd_as: src, ingress: 0, egress: 0 }], 0, dst, &mut expected);
            let paths = combine(&shelves.query(&src.to_string(), &dst.to_string(), &policy));
            let found: BTreeSet<_> = paths.iter().map(|path| path.hops().to_vec()).collect();
            assert_eq!((paths.len(), found), (expected.len(), expected), "{src} to {dst}");
            for path in &paths {
                assert_authenticators_hold(&net, path);
                assert!(allow_all.check(path.hops()).is_ok(), "{path}");
                assert_eq!(path.latency(), Duration::from_millis(path.links().count() as u64));
            }
        }
    }
}

#[test]
fn the_way_back_along_a_segment_passes_every_router_on_it() {
    let mut net = net("1-1>1-2/3 1-2>1-3/4");
    let path = Path::back_along(&net.segments(ia("1-3"))[0]).unwrap();
    assert_eq!((&*networks(&path), path.latency()), ("1-3 1-2 1-1", Duration::from_millis(7)));
    assert_authenticators_hold(&net, &path);
    assert!(Path::back_along(&net.segment(&[ia("1-1")])).is_none());
}

#[test]
fn the_fastest_route_is_not_offered_if_it_leaves_the_domain_and_returns() {
    let mut net = net("1-1=1-2/50 1-1=2-1 2-1=1-2");
    let mut shelves = Shelves::of(&mut net);
    shelves.cores.push(net.segment(&[ia("1-2"), ia("2-1"), ia("1-1")]));
    let paths = combine(&shelves.query("1-1", "1-2", &Policy::default()));
    assert_eq!(paths.iter().map(networks).collect::<Vec<_>>(), ["1-1 1-2"]);
}

#[test]
fn the_intact_part_of_a_cut_segment_still_serves_a_shortcut() {
    let (shelves, policy) =
        (Shelves::of(&mut net("1-1>1-2 1-2>1-3 1-3>1-4 1-3>1-5")), Policy::default());
    let is_down = &|isd_as, _| isd_as == ia("1-1");
    let paths = combine(&Query { is_down, ..shelves.query("1-4", "1-5", &policy) });
    assert_eq!(paths.iter().map(networks).collect::<Vec<_>>(), ["1-4 1-3 1-5"]);
    assert!(combine(&Query { is_down, ..shelves.query("1-4", "1-1", &policy) }).is_empty());
}

#[test]
fn a_peering_link_is_out_when_either_end_says_so() {
    let (shelves, policy) = (Shelves::of(&mut net("1-1>1-2 1-1>1-3 1-2~1-3")), Policy::default());
    for end in ["1-2", "1-3"] {
        let is_down = &|isd_as, id| (isd_as, id) == (ia(end), 2);
        let paths = combine(&Query { is_down, ..shelves.query("1-2", "1-3", &policy) });
        assert_eq!(paths.iter().map(networks).collect::<Vec<_>>(), ["1-2 1-1 1-3"]);
    }
}

#[test]
fn segments_are_left_out_two_seconds_before_they_expire() {
    let (shelves, policy) = (Shelves::of(&mut net("1-1>1-2")), Policy::default());
    let query = shelves.query("1-2", "1-1", &policy);
    let before = |seconds| combine(&query)[0].expiry() - Duration::from_secs(seconds);
    assert_eq!(combine(&Query { now: before(3), ..query }).len(), 1);
    assert_eq!(combine(&Query { now: before(2), ..query }).len(), 0);
}

#[test]
fn the_mtu_is_the_least_on_the_part_that_is_used() {
    let narrow = testing::Link { mtu: 1280, ..testing::Link::child(ia("1-1"), ia("1-2")) };
    let below = |leaf| testing::Link::child(ia("1-2"), ia(leaf));
    let shelves = Shelves::of(&mut Net::new(&[narrow, below("1-3"), below("1-4")]));
    let mtu = |dst| combine(&shelves.query("1-3", dst, &Policy::default()))[0].mtu();
    assert_eq!((mtu("1-1"), mtu("1-4")), (1280, 1472));
}

#[test]
fn paths_fall_to_as_many_links_as_their_narrowest_place_has() {
    let mut net = net("1-1>1-9 1-1>1-9 1-1=2-1 1-1=2-1 1-1=2-1 2-1>2-9");
    let (shelves, policy) = (Shelves::of(&mut net), Policy::default());
    let paths = combine(&shelves.query("1-9", "2-9", &policy));
    let fewest = |spared: &[&str]| {
        let may_fail = |link: Link| link.0.iter().all(|end| spared.iter().all(|s| ia(s) != end.0));
        (0..9).find(|&count| all_fall_to(&paths, count, &may_fail))
    };
    assert_eq!([fewest(&[]), fewest(&["2-9"]), fewest(&["2-9", "1-9"])], [1, 2, 3].map(Some));
    assert_eq!(fewest(&["1-1", "2-1"]), None);
}

#[test]
fn the_usual_down_segments_give_a_path_over_each_link_into_the_destination() {
    // The fastest way from each of eight cores is through 2-20. The other parents are slow.
    let fast: String = (1..=8).map(|core| format!("1-1=2-{core} 2-{core}>2-20 ")).collect();
    let slow = "2-1>2-21/9 2-2>2-22/9 2-20>2-99 2-21>2-99 2-22>2-99";
    let (mut shelves, policy) =
        (Shelves::of(&mut net(&format!("{fast} {slow}"))), Policy::default());
    let name = SetName { kind: SetKind::Down(ia("2-99")), breadth: Breadth::Usual, local: false };
    shelves
        .by_leaf
        .entry(ia("2-99"))
        .and_modify(|downs| *downs = name.select(downs, &Approaches::default(), &[]));
    let paths = combine(&Query { limit: 32, ..shelves.query("1-1", "2-99", &policy) });
    let ways_in: BTreeSet<_> = paths.iter().map(|p| p.hops()[p.hops().len() - 1].ingress).collect();
    assert_eq!(ways_in.len(), 3);
}

/// 20 up, 100 core and 20 down segments between 1-9 and 2-9. One core link is far slower.
fn forty_thousand_combinations() -> Shelves {
    let ends = "1-1>1-9 2-1>2-9 ".repeat(20);
    let mut net = net(&format!("{ends} 1-1=3-1 {} 1-1=2-1/400", "3-1=2-1 ".repeat(99)));
    let by_leaf = ["1-9", "2-9"].map(|leaf| (ia(leaf), net.segments(ia(leaf)))).into();
    let cores = net.segments(ia("1-1")).into_iter().filter(|s| s.first() == ia("2-1")).collect();
    Shelves { now: net.now, by_leaf, cores }
}

#[test]
fn a_few_of_many_combinations_avoid_every_single_link() {
    let (shelves, policy) = (forty_thousand_combinations(), Policy::default());
    assert_eq!(shelves.cores.len(), 100);
    let is_down = &|_, id| id % 7 == 6;
    let paths = combine(&Query { limit: 20, is_down, ..shelves.query("1-9", "2-9", &policy) });
    assert_eq!((paths.len(), paths[0].latency()), (20, Duration::from_millis(4)));
    let mut uses = BTreeMap::<Link, usize>::new();
    paths.iter().flat_map(Path::links).for_each(|link| *uses.entry(link).or_default() += 1);
    assert!(uses.keys().flat_map(|link| link.0).all(|(isd_as, id)| !is_down(isd_as, id)));
    assert!(uses.values().all(|&count| count < 20), "{uses:?}");
    assert!(uses.values().filter(|&&count| count > 2).count() <= 1, "{uses:?}");
}

#[test]
fn a_policy_applies_before_the_limit() {
    let shelves = forty_thousand_combinations();
    let acl = Policy::new(&["- 3", "+"], None).unwrap();
    let sequence = Policy::new::<&str>(&[], Some("1-9#20 1 2 2-9#20")).unwrap();
    for (policy, expected) in [(acl, 20), (sequence, 1)] {
        let paths = combine(&Query { limit: 20, ..shelves.query("1-9", "2-9", &policy) });
        assert_eq!(paths.len(), expected);
        assert!(paths.iter().all(|path| policy.check(path.hops()).is_ok()));
    }
}

#[test]
fn a_subset_keeps_the_fastest_and_the_one_way_around_a_shared_link() {
    let quota = Quota { limit: 3, only_spares: false, incumbents: &[] };
    let kept = pick_cores(&forty_thousand_combinations().cores, &Approaches::default(), quota);
    let mut latencies: Vec<_> = kept.iter().map(|segment| segment.latency_us() / 1000).collect();
    latencies.sort();
    assert_eq!(latencies, [2, 2, 400]);
}

#[test]
fn incumbents_give_way_only_to_the_fastest_and_its_spares() {
    let cores = forty_thousand_combinations().cores;
    let pick = |limit, incumbents| {
        let quota = Quota { limit, only_spares: false, incumbents };
        Vec::from_iter(pick_cores(&cores, &Approaches::default(), quota).iter().map(|it| it.id()))
    };
    let usual = pick(20, &[]);
    let others = Vec::from_iter(cores.iter().map(|it| it.id()).filter(|it| !usual.contains(it)));
    let picked = pick(20, &others[..20]);
    let (spares, rest) = picked.split_at(2);
    assert_eq!((spares, rest.len()), (&usual[..2], 18));
    assert!(rest.iter().all(|it| others[..20].contains(it)));
}

#[test]
fn a_path_counts_the_routers_that_its_networks_declare() {
    let mut rng = fastrand::Rng::with_seed(1);
    let links = links(TANGLE).into_iter().map(|link| link.routers(rng.u16(0..3), rng.u16(0..3)));
    let mut net = Net::new(&Vec::from_iter(links));
    let (shelves, policy) = (Shelves::of(&mut net), Policy::default());
    let router = |isd_as, id| {
        let port = net.ports(isd_as).iter().find(|(port, _)| port.id == id);
        port.map(|(port, _)| port.router).filter(|&tag| tag != 0)
    };
    let mut shared_at_peerings = 0;
    for (src, dst) in
        [("1-7", "2-3"), ("1-7", "1-6"), ("1-6", "3-2"), ("2-3", "1-5"), ("1-1", "1-2")]
    {
        for path in combine(&shelves.query(src, dst, &policy)) {
            let is_shared = |hop: &&PathHop| {
                let [ingress, egress] = [hop.ingress, hop.egress].map(|id| router(hop.isd_as, id));
                ingress.is_some() && ingress == egress
            };
            let shared = Vec::from_iter(path.hops().iter().filter(is_shared));
            assert_eq!(
                usize::from(path.routers()),
                2 * path.links().count() - shared.len(),
                "{path}"
            );
            let is_peering = |hop: &PathHop, (port, to): &(Port, LinkTo)| {
                *to == LinkTo::Peer && [hop.ingress, hop.egress].contains(&port.id)
            };
            let peers = |hop: &&PathHop| net.ports(hop.isd_as).iter().any(|it| is_peering(hop, it));
            shared_at_peerings += shared.into_iter().filter(peers).count();
        }
    }
    assert!(shared_at_peerings > 0);
}

#[test]
fn a_path_depends_on_just_the_risks_that_it_lists() {
    let tagged = (0..).zip(links(TANGLE)).map(|(n, link)| link.routers(n % 3, n % 2 + 1));
    let mut net = Net::new(&Vec::from_iter(tagged));
    let (shelves, policy) = (Shelves::of(&mut net), Policy::default());
    let ends = ["1-7", "1-6", "1-1", "2-3", "3-2"];
    let pairs = ends.iter().flat_map(|src| ends.map(|dst| (src, dst)));
    let paths =
        Vec::from_iter(pairs.flat_map(|(src, dst)| combine(&shelves.query(src, dst, &policy))));
    let risks = BTreeSet::from_iter(paths.iter().flat_map(Path::risks));
    assert!(risks.iter().any(|risk| matches!(risk, Risk::Router(..))));
    for path in &paths {
        let found = risks.iter().copied().filter(|&risk| path.depends_on(risk));
        assert_eq!(BTreeSet::from_iter(found), BTreeSet::from_iter(path.risks()), "{path}");
    }
}
