//! The networks that workloads run on.

use std::time::Duration;

use fastrand::Rng;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::sim::{Line, Link};

/// The lab's queue before a line that names none.
const QUEUE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Topology {
    pub links: Vec<Link>,
    /// The networks that have a host. No path passes through one.
    pub members: Vec<IsdAs>,
    /// The links between domains.
    pub trunks: Vec<IfId>,
}

impl Topology {
    /// Joins two networks, each at one of its routers.
    fn join(&mut self, [a, b]: [(IsdAs, u8); 2], ms: f64) -> &mut Link {
        let mut link = Link::new([a.0, b.0], Duration::from_secs_f64(ms / 1e3));
        link.routers = [a.1, b.1];
        self.links.push(link);
        self.trunks.extend((a.0.isd() != b.0.isd()).then_some(self.links.len() as IfId));
        self.links.last_mut().expect("it was just added")
    }

    /// The shape of the full-size network, with 36 members for each of `size`: four domains
    /// of three cores, each two joined by three trunks of up to `span` ms, and members with two parents.
    pub fn mesh(size: u64, span: f64, random: &mut Rng) -> Topology {
        const PLACES: [(f64, f64); 4] = [(0.0, 0.0), (0.3, 0.1), (0.25, 0.55), (0.85, 0.3)];
        let (mut mesh, core) = (Topology::default(), |isd, at: u64| IsdAs::new(isd, 1 + at % 3));
        for (isd, (x, y)) in (1..).zip(PLACES) {
            for at in 0..3 {
                let ends = [at, at + 1].map(|at| (core(isd, at), random.u8(..2)));
                mesh.join(ends, 0.5 + 3.0 * random.f64());
            }
            for (other, far) in (1..isd).zip(PLACES) {
                let (turn, distance) = (random.u64(..3), f64::hypot(x - far.0, y - far.1));
                for at in 0..3 {
                    let ends = [core(isd, at), core(other, at + turn)];
                    let ms = span * distance * (1.0 + 0.12 * random.f64());
                    mesh.join(ends.map(|it| (it, random.u8(..2))), ms);
                }
            }
            for member in (10..).take(9 * size as usize).map(|asn| IsdAs::new(isd, asn)) {
                let first = random.u64(..3);
                for router in 0..2 {
                    let parent = (core(isd, first + u64::from(router)), random.u8(..2));
                    mesh.join([parent, (member, router)], 1.5 + 2.0 * random.f64()).kind =
                        LinkTo::Child;
                }
                mesh.members.push(member);
            }
        }
        mesh
    }

    /// Two domains of six members, joined by a trunk of 60 Mbit/s, which comes first, and by longer lines
    /// of 16 and 36.
    pub fn lines() -> Topology {
        let (mut lines, core) = (Topology::default(), IsdAs::new);
        for (ends, ms, mbit) in [
            ([(core(1, 1), 0), (core(2, 1), 0)], 8.0, 60),
            ([(core(1, 2), 1), (core(2, 1), 1)], 20.0, 16),
            ([(core(1, 2), 0), (core(2, 2), 1)], 35.0, 36),
        ] {
            lines.join(ends, ms).line = Some(Line { mbit, queue: QUEUE });
        }
        for isd in [1, 2] {
            lines.join([(core(isd, 1), 0), (core(isd, 2), 0)], 0.8);
            for (member, step) in (3..=8).map(|asn| (IsdAs::new(isd, asn), (asn - 3) as f64)) {
                lines.join([(core(isd, 1), 1), (member, 0)], 0.8 + 0.14 * step).kind =
                    LinkTo::Child;
                lines.join([(core(isd, 2), 0), (member, 1)], 1.5 - 0.1 * step).kind = LinkTo::Child;
                lines.members.push(member);
            }
        }
        lines
    }

    /// Two members, and one line of 100 Mbit/s between continents.
    pub fn long_line() -> Topology {
        let members = vec![IsdAs::new(1, 1), IsdAs::new(2, 1)];
        let mut pair = Topology { members, ..Topology::default() };
        pair.join([0, 1].map(|it| (pair.members[it], 0)), 75.0).line =
            Some(Line { mbit: 100, queue: 2 * QUEUE });
        pair
    }

    /// Two members, each with two parents that are joined: two paths share no link, and two more share
    /// one with each. The slower of the first two crosses the second trunk.
    pub fn ladder() -> Topology {
        let members = vec![IsdAs::new(1, 10), IsdAs::new(2, 10)];
        let mut ladder = Topology { members: members.clone(), ..Topology::default() };
        for (asn, router) in [(1, 0), (2, 1)] {
            ladder.join([1, 2].map(|isd| (IsdAs::new(isd, asn), 0)), 5.0 * asn as f64);
            for &member in &members {
                ladder.join([(IsdAs::new(member.isd(), asn), 0), (member, router)], 1.0).kind =
                    LinkTo::Child;
            }
        }
        for isd in [1, 2] {
            ladder.join([1, 2].map(|asn| (IsdAs::new(isd, asn), 0)), 1.0);
        }
        ladder
    }
}
