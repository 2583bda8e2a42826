//! What can fail, and its name.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use foldhash::HashMap;
use serde::Serialize;
use tessa_path::map::{LinkPlan, ListedLink};
use tessa_wire::{IfId, IsdAs};

use crate::Topology;
use crate::input::likely;
use crate::topology::{LinkEnd, Node, Role, nodes};

/// What sort of thing fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// One link.
    Link,
    /// One router, with its links.
    Router,
    /// A whole member.
    Member,
}

/// Its kind, and its place among the topology's links, routers or networks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Part(pub Kind, pub u32);

/// All parts of a topology.
pub(super) struct Parts<'a> {
    topology: &'a Topology,
    routers: Vec<Node>,
    by_end: HashMap<(IsdAs, IfId), [Part; 3]>,
}

impl<'a> Parts<'a> {
    pub fn of(topology: &'a Topology) -> Parts<'a> {
        let mut routers = nodes(topology);
        routers.retain(|node| node.role == Role::Router);
        let places: HashMap<_, _> = routers.iter().map(|it| &it.name).zip(0..).collect();
        let members: HashMap<_, _> =
            topology.networks.iter().map(|it| it.isd_as).zip(0..).collect();
        let by_end = topology.ends().map(|(slot, end)| {
            let router = places[&format!("{}/{}-{}", end.isd_as, Role::Router, end.router)];
            let (link, member) = (slot as u32 / 2, members[&end.isd_as]);
            let parts =
                [Part(Kind::Link, link), Part(Kind::Router, router), Part(Kind::Member, member)];
            ((end.isd_as, end.id), parts)
        });
        Parts { topology, by_end: by_end.collect(), routers }
    }

    /// Those that take this end of a link with them.
    pub fn at(&self, member: IsdAs, id: IfId) -> [Part; 3] {
        self.by_end[&(member, id)]
    }

    /// As [`named`](Self::named) reads it.
    pub fn name(&self, Part(kind, at): Part) -> String {
        match kind {
            Kind::Link => self.topology.links[at as usize].a.name().to_string(),
            Kind::Router => self.routers[at as usize].name.clone(),
            Kind::Member => self.topology.networks[at as usize].isd_as.to_string(),
        }
    }

    /// A link's other end.
    pub fn far_end(&self, Part(kind, at): Part) -> Option<LinkEnd> {
        (kind == Kind::Link).then(|| self.topology.links[at as usize].b.name())
    }

    /// Those that a user's word stands for: one at least.
    pub fn named(&self, word: &str) -> Result<Vec<Part>> {
        if word.contains('#') {
            let end: LinkEnd = word.parse().map_err(|problem| anyhow!("{problem}"))?;
            self.members(end.isd_as)?;
            let ids = self.topology.ends().filter(|(_, it)| it.isd_as == end.isd_as);
            let Some([link, ..]) = self.by_end.get(&(end.isd_as, end.id)) else {
                let ids = BTreeSet::from_iter(ids.map(|(_, it)| it.id));
                bail!(
                    "{} has no interface {}; it has {:?}",
                    end.isd_as,
                    end.id,
                    Vec::from_iter(ids)
                );
            };
            Ok(vec![*link])
        } else if word.contains('/') {
            let found = self.routers.iter().zip(0..).filter(|(it, _)| it.matches(word));
            let found = Vec::from_iter(found.map(|(_, at)| Part(Kind::Router, at)));
            let hint = || likely(word, self.routers.iter().map(|it| &it.name));
            ensure!(!found.is_empty(), "no router is named {word:?}{}", hint());
            Ok(found)
        } else {
            let Ok(pattern) = word.parse() else {
                bail!(
                    "{word:?} is no member (1-ff00:0:110), domain (1-0), link (1-ff00:0:110#2) or \
                     router (1-ff00:0:110/router-A)"
                );
            };
            Ok(self.members(pattern)?.into_iter().map(|at| Part(Kind::Member, at)).collect())
        }
    }

    /// The places of the networks that `pattern` matches: one at least.
    pub fn members(&self, pattern: IsdAs) -> Result<Vec<u32>> {
        let all = self.topology.networks.iter().map(|it| it.isd_as);
        let found = all.clone().zip(0..).filter(|(it, _)| pattern.matches(*it));
        let found = Vec::from_iter(found.map(|(_, at)| at));
        let hint = || likely(&pattern.to_string(), all.map(|it| it.to_string()));
        ensure!(!found.is_empty(), "the topology has no member {pattern}{}", hint());
        Ok(found)
    }

    /// The links that are left without the `failed` parts.
    pub fn plan_without(&self, failed: &BTreeSet<Part>) -> LinkPlan {
        let members = self.topology.networks.iter().map(|it| (it.isd_as, Vec::new()));
        let mut plan = LinkPlan(members.collect());
        for link in &self.topology.links {
            let parts = [&link.a, &link.b].map(|end| self.at(end.isd_as, end.id));
            if parts.as_flattened().iter().any(|it| failed.contains(it)) {
                continue;
            }
            let latency_us = (link.latency_ms * 1000.0).round() as u32;
            for (near, far, link_to) in
                [(&link.a, &link.b, link.kind), (&link.b, &link.a, link.kind.reversed())]
            {
                let (id, neighbour, remote) = (near.id, far.isd_as, far.id);
                let listed = ListedLink { id, neighbour, link_to, remote, latency_us };
                plan.0.entry(near.isd_as).or_default().push(listed);
            }
        }
        plan
    }
}
