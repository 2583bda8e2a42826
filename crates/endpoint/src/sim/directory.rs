//! The paths between real routers: signed segments, combined as a host combines them.

use std::collections::BTreeMap;

use tessa_path::testing::{self, Net};
use tessa_path::{Path, Policy, Query, Segment, Verified, combine};
use tessa_wire::IsdAs;

use super::network::Network;
use super::{START, router};

/// The paths that a host keeps by default.
const PATHS: usize = 32;
/// The most networks on a core segment. Longer ones would take seconds to sign.
const LONGEST_SEGMENT: usize = 4;

pub(super) struct Directory {
    net: Net,
    /// By their first network and their last. Those that end at a member are under that alone.
    segments: BTreeMap<[IsdAs; 2], Vec<Verified<Segment>>>,
}

impl Directory {
    /// No two of the network's links may join the same two networks.
    pub fn new(network: &Network) -> Directory {
        let signed = (1..).zip(&network.links).map(|(id, link)| testing::Link {
            ids: [id; 2],
            routers: link.routers.map(|it| router::config(it).tag()),
            latency_us: link.latency.as_micros() as u32,
            ..testing::Link::new(link.ends[0], link.ends[1], link.kind)
        });
        Directory { net: Net::at(&Vec::from_iter(signed), START.wall), segments: BTreeMap::new() }
    }

    pub fn paths(
        &mut self,
        network: &Network,
        [src, dst]: [IsdAs; 2],
        policy: &Policy,
    ) -> Vec<Path> {
        let [ups, downs] = [src, dst].map(|it| self.down_to(it));
        let tops = |end, segments: &[Verified<Segment>]| match segments {
            [] => vec![end],
            _ => segments.iter().map(|it| it.hops()[0].isd_as).collect(),
        };
        let mut cores = Vec::new();
        for from in tops(dst, &downs) {
            for to in tops(src, &ups).into_iter().filter(|&to| to != from) {
                cores.extend_from_slice(self.between(network, from, to));
            }
        }
        let router_of = |id: u16| {
            let link = &network.links[usize::from(id) - 1];
            link.side_of(src).map_or(0, |side| link.routers[side].into())
        };
        combine(&Query {
            src,
            dst,
            ups: &ups,
            cores: &cores,
            downs: &downs,
            policy,
            is_down: &|_, _| false,
            router_of: &router_of,
            now: START.wall,
            limit: PATHS,
        })
    }

    fn down_to(&mut self, end: IsdAs) -> Vec<Verified<Segment>> {
        let sign = || if self.net.is_core(end) { Vec::new() } else { self.net.segments(end) };
        self.segments.entry([end; 2]).or_insert_with(sign).clone()
    }

    fn between(&mut self, network: &Network, from: IsdAs, to: IsdAs) -> &[Verified<Segment>] {
        self.segments.entry([from, to]).or_insert_with(|| {
            let walks = network.walks(from, to, LONGEST_SEGMENT).into_iter();
            let routes = walks.map(|(hops, _)| Vec::from_iter(hops.iter().map(|it| it.isd_as)));
            routes.map(|route| self.net.segment(&route)).collect()
        })
    }
}
