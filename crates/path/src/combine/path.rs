//! An end-to-end path.

use std::fmt;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::notice::NoticeKey;
use tessa_wire::{IfId, IsdAs, RawPath};

use super::assemble::Legs;
use crate::PathHop;
use crate::{Segment, Verified};

/// A way from one network to another, and the header that sends a packet along it.
#[derive(Clone, Debug)]
pub struct Path {
    hops: Box<[PathHop]>,
    raw: RawPath,
    expiry: Wall,
    latency_us: u32,
    mtu: u16,
    pub(super) routers: u8,
    pub(super) segments: [Option<Verified<Segment>>; 3],
}

/// A link, as its two ends in ascending order, so that both directions are one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(pub [(IsdAs, IfId); 2]);

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [(near, near_id), (far, far_id)] = self.0;
        write!(f, "{near}#{near_id} to {far}#{far_id}")
    }
}

impl Path {
    /// A path that no segments stand behind. [`combine`](super::combine) makes verified ones.
    pub fn new(hops: &[PathHop], raw: RawPath, expiry: Wall, mtu: u16, latency: Duration) -> Path {
        let latency_us = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let routers = u8::try_from(2 * hops.len().saturating_sub(1)).unwrap_or(u8::MAX);
        Path {
            hops: hops.into(),
            raw,
            expiry,
            latency_us,
            mtu,
            routers,
            segments: Default::default(),
        }
    }

    /// The path that stays inside one network.
    pub fn local(isd_as: IsdAs, mtu: u16) -> Path {
        let hop = PathHop { isd_as, ingress: 0, egress: 0 };
        Path::new(&[hop], RawPath::empty(), Wall::NEVER, mtu, Duration::ZERO)
    }

    /// From a terminated segment's last network back to its origin. `None` if those are the same.
    pub fn back_along(segment: &Verified<Segment>) -> Option<Path> {
        Legs::back_along(segment)?.path()
    }

    /// The networks that it crosses, both ends included.
    pub fn hops(&self) -> &[PathHop] {
        &self.hops
    }

    /// The links that it crosses, from the source on.
    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.hops
            .array_windows()
            .map(|[from, to]| Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress)))
    }

    /// The interface by which it leaves the source; 0 for a local path.
    pub fn first_egress(&self) -> IfId {
        self.hops.first().map_or(0, |hop| hop.egress)
    }

    /// The SCION path header.
    pub fn raw(&self) -> &RawPath {
        &self.raw
    }

    /// When the first of its segments expires.
    pub fn expiry(&self) -> Wall {
        self.expiry
    }

    /// The largest SCION packet, headers included, that its networks and links declare.
    pub fn mtu(&self) -> u16 {
        self.mtu
    }

    /// The one-way latency that its networks declare.
    pub fn latency(&self) -> Duration {
        Duration::from_micros(self.latency_us.into())
    }

    /// How many routers it passes: one at each end of each link, unless a network declares that two of those are one.
    pub fn routers(&self) -> u8 {
        self.routers
    }

    /// The signed segments that it was built from, in the order of travel.
    pub fn segments(&self) -> impl Iterator<Item = &Verified<Segment>> {
        self.segments.iter().flatten()
    }

    /// The keys of `member`'s own entries in those, for its busy notices. Where two segments meet there
    /// are two, which differ while it replaces its forwarding key.
    pub fn notice_keys(&self, member: IsdAs) -> impl Iterator<Item = NoticeKey> {
        self.segments().filter_map(move |segment| {
            segment.notice_key(segment.hops().iter().position(|hop| hop.isd_as == member)?)
        })
    }
}

/// As in `1-ff00:0:110 1>6 1-ff00:0:120`.
impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hops.iter().try_for_each(|hop| hop.fmt(f))
    }
}

impl Link {
    /// The link with these ends, given in either order.
    pub fn between(a: (IsdAs, IfId), b: (IsdAs, IfId)) -> Link {
        Link([a.min(b), a.max(b)])
    }
}
