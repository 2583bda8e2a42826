//! Settling which links and nodes an event hits.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tessa_wire::LinkTo;

use crate::Layout;
use crate::layout::{Choice, Role, Senders};
use crate::scenario::{Action, LinkChoice, NodeChoice};

/// Why an event cannot be played on one machine.
pub(crate) const NEEDS_MACHINES: &str =
    "busiest-machine needs a lab on two or more machines; see `tessa lab plan`";

impl Choice {
    /// The indices of the links named.
    pub fn links(&self) -> Vec<usize> {
        let mut links: Vec<usize> = self.slots.iter().map(|slot| slot / 2).collect();
        links.dedup();
        links
    }

    /// The links that flows will leave while `action` lasts.
    pub fn links_out(&self, action: &Action, layout: &Layout) -> Vec<usize> {
        if matches!(action, Action::Noise { .. }) {
            return Vec::new();
        }
        let stops =
            matches!(action, Action::Kill { .. } | Action::Pause { .. } | Action::Isolate { .. });
        let ends = layout.end_routers.iter().enumerate();
        let stopped = ends.filter(|(_, router)| stops && self.nodes.contains(router));
        stopped.map(|(slot, _)| slot / 2).chain(self.links()).collect()
    }
}

/// Whether [`choose`] needs to know the traffic for this action.
pub(crate) fn depends_on_traffic(action: &Action) -> bool {
    matches!(action, Action::Cut { min_endpoints: Some(_), .. } | Action::Noise { .. })
        || !matches!(action.link(), None | Some(LinkChoice::End(_)))
        || matches!(action.nodes(), Some(NodeChoice::BusiestRouter | NodeChoice::BusiestMachine))
}

/// Settles an action's targets. Where nothing is in use, every link counts as equally busy.
pub(crate) fn choose(
    action: &Action,
    layout: &Layout,
    senders: &Senders,
    rng: &mut Rng,
) -> Result<Choice> {
    let traffic = Traffic { layout, senders };
    let label = |label| Ok(Choice { label, ..Choice::default() });
    match (action, action.nodes()) {
        (&Action::Cut { link, one_way, min_endpoints }, _) => {
            // The links are chosen a moment before the cut, and some senders will have left by then.
            let least = min_endpoints.unwrap_or(0) as usize;
            traffic.links(link, one_way, least + least / 50, rng)
        }
        (&Action::Degrade { link, one_way, .. }, _) => traffic.links(link, one_way, 0, rng),
        (&Action::Noise { links, .. }, _) => Ok(traffic.busiest_links(links as usize)),
        (_, Some(NodeChoice::BusiestRouter)) => traffic.busiest_router(),
        (_, Some(NodeChoice::BusiestMachine)) => traffic.busiest_machine(),
        (_, Some(NodeChoice::Named(patterns))) => {
            let hit = |index: &usize| {
                let node = &layout.nodes[*index];
                patterns.iter().any(|pattern| node.matches(pattern))
                    && (node.role == Role::Control || !matches!(action, Action::Lie { .. }))
            };
            let nodes = (0..layout.nodes.len()).filter(hit).collect();
            Ok(Choice { label: patterns.join(", "), slots: Vec::new(), nodes })
        }
        (_, Some(NodeChoice::Machines(named))) => {
            let machines = || named.iter().map(|at| &layout.emulated[*at]);
            let hit = |index: &usize| machines().any(|it| it.holds(&layout.nodes[*index]));
            let label = match named.len() {
                count @ 2.. if count == layout.emulated.len() => format!("all {count} machines"),
                _ => Vec::from_iter(machines().map(|it| it.name.as_str())).join(", "),
            };
            let nodes = (0..layout.nodes.len()).filter(hit).collect();
            Ok(Choice { label, slots: Vec::new(), nodes })
        }
        (Action::Stampede { endpoints }, _) => label(format!("{endpoints} endpoints")),
        (Action::Flood { from, .. }, _) => label(from.to_string()),
        (Action::Rollover { isd, .. }, _) => label(format!("domain {isd}")),
        _ => label(String::new()),
    }
}

struct Traffic<'a> {
    layout: &'a Layout,
    senders: &'a Senders,
}

impl Traffic<'_> {
    fn over(&self, slots: impl IntoIterator<Item = usize>) -> Vec<u32> {
        let lists = slots.into_iter().filter_map(|slot| self.senders.get(slot));
        let mut senders: Vec<_> = lists.flatten().copied().collect();
        // Each list is in order, so this only merges them.
        senders.sort();
        senders.dedup();
        senders
    }

    /// Each link's busier end, busiest link first, with the number of senders over the link.
    fn ranked(&self, core_only: bool) -> Vec<(usize, usize)> {
        let links = self.layout.topology.links.iter().enumerate();
        let mut ranked: Vec<_> = links
            .filter(|(_, link)| !core_only || link.kind == LinkTo::Core)
            .map(|(index, _)| {
                let [a, b] = [2 * index, 2 * index + 1];
                let busier = if self.over([b]).len() > self.over([a]).len() { b } else { a };
                (busier, self.over([a, b]).len())
            })
            .collect();
        ranked.sort_by_key(|(_, senders)| Reverse(*senders));
        ranked
    }

    fn links(
        &self,
        link: LinkChoice,
        one_way: bool,
        min_senders: usize,
        rng: &mut Rng,
    ) -> Result<Choice> {
        let topology = &self.layout.topology;
        let core_only = matches!(
            link,
            LinkChoice::Busiest { core_only: true } | LinkChoice::Any { core_only: true }
        );
        let ranked = self.ranked(core_only);
        let in_use = &ranked[..ranked.iter().filter(|(_, senders)| *senders > 0).count()];
        let first = match link {
            LinkChoice::End(end) => topology.slot(end),
            LinkChoice::Busiest { .. } => ranked.first().map(|(slot, _)| *slot),
            LinkChoice::Any { .. } => {
                // Drawn in the topology's order, so that a seed's choice does not turn on who is
                // a little busier in this run.
                let mut pool = if in_use.is_empty() { ranked.clone() } else { in_use.to_vec() };
                pool.sort_unstable();
                rng.choice(pool).map(|(slot, _)| slot)
            }
        };
        let first = first.context("the event matches no link")?;
        let others = in_use.iter().map(|(slot, _)| *slot).filter(|slot| slot / 2 != first / 2);
        let (mut names, mut slots) = (Vec::new(), Vec::new());
        for slot in [first].into_iter().chain(others) {
            names.push(topology.end(slot).name().to_string());
            slots.push(slot);
            slots.extend((!one_way).then_some(slot ^ 1));
            if self.over(slots.iter().copied()).len() >= min_senders {
                break;
            }
        }
        Ok(Choice { label: names.join(", "), slots, nodes: Vec::new() })
    }

    /// Both ends of each. A topology with fewer links gives all.
    fn busiest_links(&self, count: usize) -> Choice {
        let ranked = self.ranked(false).into_iter().take(count);
        let slots: Vec<_> = ranked.flat_map(|(slot, _)| [slot, slot ^ 1]).collect();
        Choice { label: format!("the {} busiest links", slots.len() / 2), slots, nodes: Vec::new() }
    }

    fn busiest_router(&self) -> Result<Choice> {
        let mut slots = vec![Vec::new(); self.layout.nodes.len()];
        for (slot, router) in self.layout.end_routers.iter().enumerate() {
            slots[*router].extend([slot, slot ^ 1]);
        }
        let routers = slots.into_iter().enumerate().filter(|(_, slots)| !slots.is_empty());
        let busiest =
            routers.min_by_key(|(_, slots)| Reverse(self.over(slots.iter().copied()).len()));
        let (router, _) = busiest.context("the topology has no router")?;
        let label = self.layout.nodes[router].name.clone();
        Ok(Choice { label, slots: Vec::new(), nodes: vec![router] })
    }

    fn busiest_machine(&self) -> Result<Choice> {
        let Layout { nodes, machines, .. } = self.layout;
        ensure!(machines.len() > 1, NEEDS_MACHINES);
        let router = self.busiest_router()?;
        let machine = nodes[router.nodes[0]].machine;
        Ok(Choice {
            label: format!("{}, which runs {}", machines[machine].name, router.label),
            slots: Vec::new(),
            nodes: (0..nodes.len()).filter(|node| nodes[*node].machine == machine).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::layout::Underlay;
    use crate::scenario::Event;

    fn chosen(event: &str) -> Choice {
        let underlay = Underlay { mtu: 1500, ..Underlay::default() };
        let layout = Layout::unplaced(&Scenario::built_in(), Vec::new(), underlay);
        let mut senders = vec![Vec::new(); layout.end_routers.len()];
        // The first nine links join cores.
        senders[3] = vec![1, 2, 3];
        senders[2] = vec![4];
        senders[4] = vec![1, 2, 5];
        senders[6] = vec![6];
        senders[18] = vec![1, 2, 3, 4, 5];
        let action = Event::parse(event, &layout.topology).unwrap().action;
        choose(&action, &layout, &senders, &mut Rng::with_seed(1)).unwrap()
    }

    #[test]
    fn links_are_chosen_by_their_senders() {
        assert_eq!(chosen("{do: cut, link: busiest}").slots, [18, 19]);
        assert_eq!(chosen("{do: cut, link: busiest-core, one_way: true}").slots, [3]);
        assert_eq!(chosen("{do: cut, link: busiest-core, min_endpoints: 5}").slots, [3, 2, 4, 5]);
        assert_eq!(chosen("{do: cut, link: busiest-core, min_endpoints: 99}").slots.len(), 6);
        assert!([3, 4, 6].contains(&chosen("{do: degrade, link: any-core}").slots[0]));
        assert_eq!(chosen("{do: noise, links: 2, burst_ms: 1, every_s: 1}").slots, [18, 19, 3, 2]);
        let named = chosen("{do: cut, link: '1-ff00:1:2#1', one_way: true}");
        assert_eq!((named.label.as_str(), named.slots), ("1-ff00:1:2#1", vec![1]));
    }

    #[test]
    fn nodes_are_chosen_by_name_or_by_their_senders() {
        assert_eq!(chosen("{do: pause, nodes: busiest-router}").label, "1-ff00:1:1/router-B");
        assert_eq!(chosen("{do: lie, nodes: ['1-ff00:1:1/*']}").nodes.len(), 3);
    }
}
