//! The paths that a directory would find.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_path::{Path, PathHop};
use tessa_wire::{HopField, InfoField, IsdAs, RawPath};

use super::START;
use super::network::Network;
use super::router::hop_key;

/// The most paths that a host is given, and the most networks on one.
const MAX_PATHS: usize = 50;
const MAX_HOPS: usize = 7;
/// Among real routers it is given so many: about what the lab's flows have.
const DIVERSE_PATHS: usize = 24;
/// What sharing a link with an earlier one counts for when those are picked.
const SHARING: Duration = Duration::from_millis(5);
/// The MTU that every path announces.
pub(super) const MTU: u16 = 1472;
/// Hops last six hours.
const EXPIRY: u8 = 63;

/// A way, and its latency.
type Walk = (Vec<PathHop>, Duration);

impl Network {
    /// Loop-free paths that `allowed` accepts, the fastest first.
    pub fn paths(&self, src: IsdAs, dst: IsdAs, allowed: impl Fn(&[PathHop]) -> bool) -> Vec<Path> {
        let mut found = self.walks(src, dst);
        found.retain(|(hops, _)| allowed(hops));
        if self.has_routers {
            found = self.diverse(found);
        }
        found.sort_by_key(|it| it.1);
        found.iter().take(MAX_PATHS).map(|(hops, latency)| path(hops, *latency)).collect()
    }

    fn walks(&self, src: IsdAs, dst: IsdAs) -> Vec<Walk> {
        let is_open = |it: &IsdAs| [src, dst].contains(it) || !self.stubs.contains(it);
        let links = (1..).zip(&self.links).filter(|(_, link)| link.ends.iter().all(is_open));
        let (links, mut found) = (Vec::from_iter(links), Vec::new());
        let mut open = vec![(vec![PathHop { isd_as: src, ingress: 0, egress: 0 }], Duration::ZERO)];
        while let Some((hops, latency)) = open.pop() {
            let at = hops[hops.len() - 1].isd_as;
            if at == dst {
                found.push((hops, latency));
                continue;
            }
            for &(id, link) in &links {
                let Some(next) = link.side_of(at).map(|side| link.ends[1 - side]) else { continue };
                let has_room = hops.len() + usize::from(next != dst) < MAX_HOPS;
                if has_room && hops.iter().all(|hop| hop.isd_as != next) {
                    let mut longer = hops.clone();
                    longer[hops.len() - 1].egress = id;
                    longer.push(PathHop { isd_as: next, ingress: id, egress: 0 });
                    open.push((longer, latency + link.latency));
                }
            }
        }
        found
    }

    /// The fastest, and then those that are fast and share little with the ones before.
    fn diverse(&self, mut walks: Vec<Walk>) -> Vec<Walk> {
        let (mut uses, mut picked) = (vec![0; self.links.len() + 1], Vec::new());
        while picked.len() < DIVERSE_PATHS {
            let cost = |(hops, latency): &Walk| {
                let shared = hops[1..].iter().map(|hop| uses[usize::from(hop.ingress)]);
                *latency + SHARING * shared.sum()
            };
            let Some(best) = (0..walks.len()).min_by_key(|&it| cost(&walks[it])) else { break };
            let walk = walks.swap_remove(best);
            walk.0.iter().for_each(|hop| uses[usize::from(hop.ingress)] += 1);
            picked.push(walk);
        }
        picked
    }
}

/// One segment, whose hops real routers accept.
fn path(hops: &[PathHop], latency: Duration) -> Path {
    let timestamp = START.wall.as_secs() as u32;
    let first = InfoField { cons_dir: true, timestamp, ..InfoField::default() };
    let mut info = first;
    let field = |it: &PathHop| {
        let field = hop_key(it.isd_as).hop(&info, EXPIRY, it.ingress, it.egress);
        info.fold(&field.mac);
        field
    };
    let fields: Vec<HopField> = hops.iter().map(field).collect();
    match RawPath::scion(&[(first, fields)]) {
        Ok(raw) if hops.len() > 1 => Path::new(hops, raw, Wall::NEVER, MTU, latency),
        _ => Path::local(hops[0].isd_as, MTU),
    }
}
