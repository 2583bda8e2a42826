//! The paths where no real routers run, which nobody signs.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_path::{Path, PathHop};
use tessa_wire::{HopField, InfoField, IsdAs, RawPath};

use super::network::Network;

/// The most paths that a host is given, and the most networks on one.
const MAX_PATHS: usize = 50;
const MAX_HOPS: usize = 7;
/// The MTU that every path announces.
pub(super) const MTU: u16 = 1472;

/// A way, and its latency.
type Walk = (Vec<PathHop>, Duration);

impl Network {
    /// Loop-free paths that `allowed` accepts, the fastest first.
    pub fn paths(&self, src: IsdAs, dst: IsdAs, allowed: impl Fn(&[PathHop]) -> bool) -> Vec<Path> {
        let mut found = self.walks(src, dst, MAX_HOPS);
        found.retain(|(hops, _)| allowed(hops));
        found.sort_by_key(|it| it.1);
        found.iter().take(MAX_PATHS).map(|(hops, latency)| path(hops, *latency)).collect()
    }

    /// All loop-free ways over so many networks at `most`.
    pub fn walks(&self, src: IsdAs, dst: IsdAs, most: usize) -> Vec<Walk> {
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
                let has_room = hops.len() + usize::from(next != dst) < most;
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
}

fn path(hops: &[PathHop], latency: Duration) -> Path {
    let fields: Vec<_> =
        hops.iter().map(|it| HopField::new(63, it.ingress, it.egress, [0; 6])).collect();
    let info = InfoField { cons_dir: true, ..InfoField::default() };
    match RawPath::scion(&[(info, fields)]) {
        Ok(raw) if hops.len() > 1 => Path::new(hops, raw, Wall::NEVER, MTU, latency),
        _ => Path::local(hops[0].isd_as, MTU),
    }
}
