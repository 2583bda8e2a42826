//! A beacon without its signatures: its route and its terms.

use std::time::Duration;

use tessa_clock::{MAX_SKEW, Wall};
use tessa_path::{Port, Segment, SegmentId, Stamp};
use tessa_proto::tessa::beacon as pb;
use tessa_wire::{IfId, Isd, IsdAs};

use super::keys::KeyTags;

/// The most networks in a segment. Three such segments fit one packet's header.
const MAX_NETWORKS: usize = 21;

/// The share of its life after which a beacon is overdue. Origins refresh before that.
const STALE_AFTER: f64 = 0.8;

/// One network on a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub isd_as: IsdAs,
    pub ingress: IfId,
    pub egress: IfId,
    /// The tags of those two interfaces' routers.
    pub routers: [u16; 2],
}

impl Step {
    fn hop(&self) -> (IsdAs, IfId, IfId) {
        (self.isd_as, self.ingress, self.egress)
    }
}

/// The steps of a beacon or segment, from its origin on. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Itinerary(Box<[Step]>);

impl Itinerary {
    pub fn of(segment: &Segment) -> Itinerary {
        let steps = segment.hops().iter();
        Itinerary(
            steps
                .map(|h| Step {
                    isd_as: h.isd_as,
                    ingress: h.ingress,
                    egress: h.egress,
                    routers: [h.ingress_router, h.egress_router],
                })
                .collect(),
        )
    }

    pub fn decode(route: &pb::Route) -> Option<Itinerary> {
        let (pairs, []) = route.interfaces.as_chunks::<2>() else { return None };
        if pairs.len() != route.networks.len() || !(1..MAX_NETWORKS).contains(&pairs.len()) {
            return None;
        }
        let tags = route.routers.as_chunks().0.iter().map(|&tag| u16::from_be_bytes(tag));
        let mut tags = tags.chain(std::iter::repeat(0));
        let step = |(&isd_as, &[ingress, egress]): (&u64, &[u32; 2])| {
            let (ingress, egress) = (ingress.try_into().ok()?, egress.try_into().ok()?);
            let routers = [tags.next()?, tags.next()?];
            Some(Step { isd_as: IsdAs(isd_as), ingress, egress, routers })
        };
        route.networks.iter().zip(pairs).map(step).collect::<Option<_>>().map(Itinerary)
    }

    /// The route of a beacon with these steps.
    pub fn encode(steps: &[Step]) -> pb::Route {
        pb::Route {
            networks: steps.iter().map(|step| step.isd_as.0).collect(),
            interfaces: steps.iter().flat_map(|s| [s.ingress.into(), s.egress.into()]).collect(),
            routers: Default::default(),
        }
    }

    pub fn steps(&self) -> &[Step] {
        &self.0
    }

    /// All steps but the last: of a terminated segment, the beacon that it was made from.
    pub fn beacon(&self) -> &[Step] {
        &self.0[..self.0.len() - 1]
    }

    pub fn origin(&self) -> IsdAs {
        self.0[0].isd_as
    }

    pub fn last(&self) -> Step {
        self.0[self.0.len() - 1]
    }

    pub fn id(&self) -> SegmentId {
        SegmentId::of(self.0.iter().map(Step::hop))
    }

    /// The same, leaving its last network by `egress`.
    pub fn leaving_by(mut self, egress: &Port) -> Itinerary {
        let last = &mut self.0[self.0.len() - 1];
        (last.egress, last.routers[1]) = (egress.id, egress.router);
        self
    }

    /// The ID of the same with another `egress` at its end.
    pub fn id_leaving_by(&self, egress: IfId) -> SegmentId {
        let last = self.last();
        SegmentId::of(self.beacon().iter().map(Step::hop).chain([(
            last.isd_as,
            last.ingress,
            egress,
        )]))
    }

    /// Of a terminated segment, the ID under which the network before the last keeps its part.
    pub fn id_above(&self) -> SegmentId {
        Itinerary(self.beacon().into()).id_leaving_by(0)
    }

    /// The ID of this beacon's segment, once `isd_as` has received it on `ingress`.
    pub fn id_ending_at(&self, isd_as: IsdAs, ingress: IfId) -> SegmentId {
        SegmentId::of(self.0.iter().map(Step::hop).chain([(isd_as, ingress, 0)]))
    }

    /// The route of that segment.
    pub fn ending_at(&self, isd_as: IsdAs, ingress: &Port) -> Itinerary {
        let end = Step { isd_as, ingress: ingress.id, egress: 0, routers: [ingress.router, 0] };
        Itinerary(self.0.iter().copied().chain([end]).collect())
    }

    /// Whether the route may go on to `next`: it stays short enough, passes no network twice, and
    /// never returns to a domain that it has left.
    pub fn may_enter(&self, next: IsdAs) -> bool {
        let mut left: Vec<Isd> = Vec::new();
        let mut present = self.origin().isd();
        for isd in self.0.iter().map(|step| step.isd_as.isd()).chain([next.isd()]) {
            if isd != present {
                if left.contains(&isd) {
                    return false;
                }
                left.push(std::mem::replace(&mut present, isd));
            }
        }
        self.0.len() < MAX_NETWORKS && self.0.iter().all(|step| step.isd_as != next)
    }
}

/// What is known of one version of a beacon before it is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Terms {
    pub latency_us: u32,
    pub timestamp: u32,
    pub stale_at: Wall,
    pub expiry: Wall,
    /// That of the sender's entry.
    pub stamp: Stamp,
    /// Whether the origin replaced the one before only for its age, so that there is no hurry.
    pub routine: bool,
    pub keys: KeyTags,
}

impl Terms {
    /// The terms of a beacon that starts as `segment` does.
    pub fn new(segment: &Segment, latency_us: u32, stamp: Stamp, expiry: Wall) -> Terms {
        let (stale_at, routine) = (stale_at(segment, expiry), segment.is_routine());
        let (timestamp, keys) = (segment.timestamp(), KeyTags::of(segment));
        Terms { latency_us, timestamp, stale_at, expiry, stamp, routine, keys }
    }

    /// The terms of a signed beacon.
    pub fn of_beacon(beacon: &Segment) -> Option<Terms> {
        let stamp = beacon.stamp(beacon.hops().len() - 1)?;
        Some(Terms::new(beacon, beacon.latency_us(), stamp, beacon.expiry()))
    }

    /// The terms of the beacon that a terminated segment was made from.
    pub fn of_held(segment: &Segment) -> Option<Terms> {
        let stamp = segment.stamp(segment.hops().len().checked_sub(2)?)?;
        Some(Terms::new(segment, segment.latency_us(), stamp, segment.expiry()))
    }

    pub fn decode(offer: &pb::Offer) -> Terms {
        Terms {
            latency_us: offer.latency_us,
            timestamp: offer.timestamp,
            stale_at: Wall(0) + Duration::from_millis(offer.stale_at_ms),
            expiry: Wall::from_secs(offer.expiry.into()),
            stamp: Stamp(offer.stamp),
            routine: offer.routine,
            keys: KeyTags(offer.keys.to_le_bytes()),
        }
    }

    pub fn encode(&self, route: &Itinerary) -> pb::Offer {
        let routers = route.steps().iter().flat_map(|step| step.routers).flat_map(u16::to_be_bytes);
        pb::Offer {
            route: Some(pb::Route {
                routers: routers.collect(),
                ..Itinerary::encode(route.steps())
            }),
            latency_us: self.latency_us,
            timestamp: self.timestamp,
            stale_at_ms: self.stale_at.0 / 1_000_000,
            expiry: self.expiry.as_secs().try_into().unwrap_or(u32::MAX),
            stamp: self.stamp.0,
            keys: u64::from_le_bytes(self.keys.0),
            routine: self.routine,
        }
    }

    pub fn servable(&self, now: Wall) -> bool {
        now + MAX_SKEW < self.expiry
    }
}

/// When a beacon that starts as `segment` does, and ends at `expiry`, should have been renewed.
pub(crate) fn stale_at(segment: &Segment, expiry: Wall) -> Wall {
    point_in_life(segment.originated_at(), expiry, STALE_AFTER)
}

/// When `share` has passed of the time for which a beacon can be served.
pub(super) fn point_in_life(originated_at: Wall, expiry: Wall, share: f64) -> Wall {
    originated_at + (expiry - MAX_SKEW - originated_at).mul_f64(share)
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A route through networks given as (ISD, AS, egress).
    pub fn route(steps: &[(Isd, u64, IfId)]) -> Itinerary {
        let mut ingress = 0;
        let step = |&(isd, asn, egress)| {
            let ingress = std::mem::replace(&mut ingress, egress + 1000);
            Step { isd_as: IsdAs::new(isd, asn), ingress, egress, routers: [0; 2] }
        };
        Itinerary(steps.iter().map(step).collect())
    }

    #[test]
    fn no_route_returns_to_a_network_or_a_domain() {
        let route = route(&[(1, 1, 1), (2, 1, 1), (2, 2, 1)]);
        assert!(route.may_enter(IsdAs::new(2, 3)));
        assert!(route.may_enter(IsdAs::new(3, 1)));
        assert!(!route.may_enter(IsdAs::new(2, 1)));
        assert!(!route.may_enter(IsdAs::new(1, 2)));
    }

    proptest! {
        #[test]
        fn what_decodes_encodes_alike(
            networks in prop::collection::vec(any::<u64>(), 0..4),
            interfaces in prop::collection::vec(0..80_000u32, 0..8),
        ) {
            let encoded = pb::Route { networks, interfaces, ..Default::default() };
            if let Some(route) = Itinerary::decode(&encoded) {
                prop_assert_eq!(Itinerary::encode(route.steps()), encoded);
                prop_assert!(!route.may_enter(route.origin()));
            }
        }
    }
}
