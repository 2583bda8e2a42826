//! A network in memory, with real keys, for tests and benchmarks that need real segments.
//!
//! ```
//! use tessa_path::testing::{Link, Net, ia};
//!
//! let (core, leaf) = (ia("1-ff00:0:110"), ia("1-ff00:0:111"));
//! let mut net = Net::new(&[Link::child(core, leaf).latency_ms(3)]);
//! assert_eq!(net.segments(leaf)[0].latency_us(), 3000);
//! ```
//!
//! Misuse panics.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{Domain, Signer, TrustStore};
use tessa_wire::{HopKey, IfId, Isd, IsdAs, LinkTo};

use crate::map::{LinkList, ListedLink};
use crate::{Extender, Port, Segment, Verifiable, Verified, Verifier};

/// Parses an ISD-AS.
pub fn ia(text: &str) -> IsdAs {
    text.parse().expect("an ISD-AS")
}

/// A link of a [`Net`].
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// Its ends.
    pub ends: [IsdAs; 2],
    /// Their interfaces. 0 stands for the network's lowest number not yet used.
    pub ids: [IfId; 2],
    /// The tags of their routers. 0 says nothing.
    pub routers: [u16; 2],
    /// What the second end is to the first.
    pub kind: LinkTo,
    /// Its MTU.
    pub mtu: u16,
    /// Its latency.
    pub latency_us: u32,
}

impl Link {
    /// A link on which `b` is `kind` to `a`.
    pub fn new(a: IsdAs, b: IsdAs, kind: LinkTo) -> Link {
        Link { ends: [a, b], ids: [0, 0], routers: [0, 0], kind, mtu: 1472, latency_us: 0 }
    }

    /// A link between two cores.
    pub fn core(a: IsdAs, b: IsdAs) -> Link {
        Link::new(a, b, LinkTo::Core)
    }

    /// A link from a parent to its child.
    pub fn child(parent: IsdAs, child: IsdAs) -> Link {
        Link::new(parent, child, LinkTo::Child)
    }

    /// A peering link.
    pub fn peer(a: IsdAs, b: IsdAs) -> Link {
        Link::new(a, b, LinkTo::Peer)
    }

    /// The same with these interface numbers.
    pub fn ids(self, a: IfId, b: IfId) -> Link {
        Link { ids: [a, b], ..self }
    }

    /// The same on these routers.
    pub fn routers(self, a: u16, b: u16) -> Link {
        Link { routers: [a, b], ..self }
    }

    /// The same with this latency.
    pub fn latency_ms(self, ms: u32) -> Link {
        Link { latency_us: ms * 1000, ..self }
    }
}

/// Networks, their links and their keys. A network without a parent is a core.
pub struct Net {
    /// Every domain's TRC and every member's chain.
    pub trust: TrustStore,
    /// The domains, for credentials and rollovers.
    pub domains: BTreeMap<Isd, Domain>,
    /// The time of signing and verifying.
    pub now: Wall,
    /// The life of the segments made from now on.
    pub lifetime: Duration,
    members: BTreeMap<IsdAs, Member>,
    verifier: Verifier,
    next_seg_id: u16,
}

struct Member {
    signer: Signer,
    hop_key: HopKey,
    ports: Vec<(Port, LinkTo)>,
}

impl Net {
    /// When a [`Net::new`] starts.
    pub const START: Wall = Wall::from_secs(1_800_000_000);

    /// The networks that `links` name, at [`Net::START`].
    pub fn new(links: &[Link]) -> Net {
        Net::at(links, Net::START)
    }

    /// The networks that `links` name, with certificates issued at `now`.
    pub fn at(links: &[Link], now: Wall) -> Net {
        let mut ports: BTreeMap<IsdAs, Vec<(Port, LinkTo)>> = BTreeMap::new();
        for &Link { ends, ids, routers, kind, mtu, latency_us } in links {
            let ids = [0, 1].map(|end| {
                let used = ports.entry(ends[end]).or_default();
                (ids[end].max(1)..).find(|&id| used.iter().all(|(port, _)| port.id != id)).unwrap()
            });
            for (near, far, to) in [(0, 1, kind), (1, 0, kind.reversed())] {
                let port = Port {
                    id: ids[near],
                    router: routers[near],
                    neighbour: ends[far],
                    remote: ids[far],
                    mtu,
                    latency_us,
                };
                ports.entry(ends[near]).or_default().push((port, to));
            }
        }
        let (mut trust, mut domains) = (TrustStore::new(), BTreeMap::new());
        for isd in ports.keys().map(|isd_as| isd_as.isd()).collect::<BTreeSet<_>>() {
            let members = ports.keys().filter(|isd_as| isd_as.isd() == isd);
            let (cores, others): (Vec<_>, Vec<_>) = members.partition(|m| is_core(&ports[m]));
            let domain = Domain::with_members(&cores, &others, now);
            domain.add_to(&mut trust, now).expect("a new domain is valid");
            domains.insert(isd, domain);
        }
        let member = |(isd_as, ports): (IsdAs, _)| {
            let signer = domains[&isd_as.isd()].signer(isd_as);
            let hop_key = HopKey::new(u128::from(isd_as.0).to_be_bytes());
            (isd_as, Member { signer, hop_key, ports })
        };
        let members = ports.into_iter().map(member).collect();
        let lifetime = Duration::from_secs(6 * 3600);
        Net { trust, domains, now, lifetime, members, verifier: Verifier::new(), next_seg_id: 1 }
    }

    /// All networks.
    pub fn members(&self) -> Vec<IsdAs> {
        self.members.keys().copied().collect()
    }

    /// Whether a network is a core.
    pub fn is_core(&self, isd_as: IsdAs) -> bool {
        is_core(self.ports(isd_as))
    }

    /// A network's links, and what the neighbour on each is to it.
    pub fn ports(&self, isd_as: IsdAs) -> &[(Port, LinkTo)] {
        &self.members[&isd_as].ports
    }

    /// Has every network sign with its latest key, as after a rollover.
    pub fn renew_signers(&mut self) {
        for (isd_as, member) in &mut self.members {
            member.signer = self.domains[&isd_as.isd()].signer(*isd_as);
        }
        for domain in self.domains.values() {
            domain.add_to(&mut self.trust, self.now).expect("a rollover verifies");
        }
    }

    /// A network's signer.
    pub fn signer(&self, isd_as: IsdAs) -> &Signer {
        &self.members[&isd_as].signer
    }

    /// A network's signed list of its links.
    pub fn link_list(&self, isd_as: IsdAs) -> LinkList {
        let mut links = Vec::from_iter(self.ports(isd_as).iter().map(|&(port, link_to)| {
            let Port { id, neighbour, remote, latency_us, .. } = port;
            ListedLink { id, neighbour, link_to, remote, latency_us }
        }));
        links.sort_by_key(|link| link.id);
        LinkList::sign(self.signer(isd_as), &links, self.now).expect("they are few, and in order")
    }

    /// A network's forwarding key.
    pub fn hop_key(&self, isd_as: IsdAs) -> &HopKey {
        &self.members[&isd_as].hop_key
    }

    /// Verifies something that should be valid.
    pub fn verify<T: Verifiable>(&mut self, item: T) -> Verified<T> {
        self.verifier.verify(&self.trust, item, self.now).expect("it is valid")
    }

    /// The terminated segment along `route`, over the first link between each two networks.
    /// A route of one network gives the segment that only lists a core's peers.
    pub fn segment(&mut self, route: &[IsdAs]) -> Verified<Segment> {
        let mut segment = None;
        for (i, &isd_as) in route.iter().enumerate() {
            let leads_on = |(port, to): &&(Port, LinkTo)| {
                Some(&port.neighbour) == route.get(i + 1) && *to != LinkTo::Peer
            };
            let egress = self.ports(isd_as).iter().find(leads_on).map(|(port, _)| port.id);
            assert!(egress.is_some() || i + 1 == route.len(), "{route:?} is no route");
            segment = Some(self.append(segment.as_ref(), isd_as, egress));
        }
        self.verify(segment.expect("a route has a network"))
    }

    /// Every loop-free segment that ends at `isd_as` and re-enters no domain: for a core its core
    /// segments, for any other network its up segments, which are also its down segments.
    pub fn segments(&mut self, isd_as: IsdAs) -> Vec<Verified<Segment>> {
        let mut segments = Vec::new();
        for beacon in self.beacons_into(&mut vec![isd_as]) {
            let segment = self.append(Some(&beacon), isd_as, None);
            segments.push(self.verify(segment));
        }
        segments
    }

    /// Adds an entry of `isd_as` to `beacon`, or starts one, to leave by `egress` or to end there.
    pub fn append(
        &mut self,
        beacon: Option<&Segment>,
        isd_as: IsdAs,
        egress: Option<IfId>,
    ) -> Segment {
        self.next_seg_id = self.next_seg_id.wrapping_add(40_503);
        let Member { signer, hop_key, ports } = &self.members[&isd_as];
        let ingress = beacon.map(|beacon| {
            let far = (beacon.last(), beacon.last_hop().egress);
            ports.iter().find(|(port, _)| (port.neighbour, port.remote) == far).expect("a link")
        });
        let egress = egress.map(|id| ports.iter().find(|(port, _)| port.id == id).expect("a link"));
        let in_core = ingress.or(egress).is_some_and(|(_, to)| *to == LinkTo::Core);
        let peers = ports.iter().filter(|(_, to)| *to == LinkTo::Peer && !in_core);
        let peers: Vec<Port> = peers.map(|&(port, _)| port).collect();
        let extender = Extender { signer, hop_key, mtu: 1472, peers: &peers, now: self.now };
        let egress = egress.map(|(port, _)| port);
        match beacon.zip(ingress) {
            Some((beacon, (ingress, _))) => extender.extend(beacon, ingress, egress),
            None => extender.originate(egress, self.lifetime, self.next_seg_id),
        }
        .expect("the entry fits")
    }

    /// The beacons that reach the last of `trail`, and can go on back along it.
    fn beacons_into(&mut self, trail: &mut Vec<IsdAs>) -> Vec<Segment> {
        let here = trail[trail.len() - 1];
        let upstream = if self.is_core(trail[0]) { LinkTo::Core } else { LinkTo::Parent };
        let mut beacons = Vec::new();
        for (Port { neighbour, remote, .. }, to) in self.ports(here).to_vec() {
            let re_enters = neighbour.isd() != here.isd()
                && trail.iter().any(|passed| passed.isd() == neighbour.isd());
            if to != upstream || trail.contains(&neighbour) || re_enters {
                continue;
            }
            if self.is_core(neighbour) {
                beacons.push(self.append(None, neighbour, Some(remote)));
            }
            trail.push(neighbour);
            for beacon in self.beacons_into(trail) {
                beacons.push(self.append(Some(&beacon), neighbour, Some(remote)));
            }
            trail.pop();
        }
        beacons
    }
}

fn is_core(ports: &[(Port, LinkTo)]) -> bool {
    ports.iter().all(|(_, to)| *to != LinkTo::Parent)
}
