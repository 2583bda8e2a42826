//! From the text of an event to a checked [`Event`].

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tessa_wire::{Isd, IsdAs};

use super::machine::{self, Direction, Line, MachineSpec};
use super::parse::{self, MAX_RATE, MAX_SECONDS};
use super::{Action, Degradation, Disk, Event, FloodKind, LinkChoice, NodeChoice, SHARE_OF_S};
use crate::input::{InputError, Source, Spanned, likely};
use crate::topology::{self, Node, Role};
use crate::topology::{Capacity, LinkEnd, Topology};

type Key<T> = Option<Spanned<T>>;

/// Every key of every event, so that one in the wrong event gets a message of its own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RawEvent {
    at_s: Key<f64>,
    #[serde(rename = "do")]
    verb: Spanned<Verb>,
    for_s: Key<f64>,
    link: Key<String>,
    one_way: Key<bool>,
    min_endpoints: Key<u32>,
    loss: Key<f64>,
    corrupt: Key<f64>,
    duplicate: Key<f64>,
    reorder: Key<f64>,
    bad_hop: Key<f64>,
    delay_ms: Key<f64>,
    mtu: Key<u16>,
    datagram_mtu: Key<u16>,
    bandwidth_mbit: Key<f64>,
    queue_ms: Key<f64>,
    hostile: Key<bool>,
    links: Key<u32>,
    burst_ms: Key<f64>,
    every_s: Key<f64>,
    nodes: Key<Names>,
    machine: Key<Names>,
    stall_ms: Key<f64>,
    share: Key<f64>,
    datagrams_per_s: Key<f64>,
    direction: Key<Direction>,
    disk: Key<Disk>,
    offset_s: Key<f64>,
    endpoints: Key<u32>,
    from: Key<IsdAs>,
    segments_per_s: Key<f64>,
    kind: Key<FloodKind>,
    isd: Key<Isd>,
    grace_s: Key<u32>,
    new_keys: Key<bool>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verb {
    Cut,
    Degrade,
    Noise,
    Kill,
    Pause,
    Isolate,
    Stall,
    Starve,
    Line,
    Drop,
    SkewClock,
    Stampede,
    Lie,
    Flood,
    Rollover,
}

/// A list of names, or one name on its own.
pub(super) struct Names(pub Vec<String>);

impl RawEvent {
    /// With a `duration_s` the event is part of a scenario, and needs its time.
    pub fn check(
        &self,
        source: Source,
        topology: &Topology,
        machines: &[MachineSpec],
        duration_s: Option<f64>,
    ) -> Result<Event, InputError> {
        let slows = matches!(self.verb.value, Verb::Stall | Verb::Starve | Verb::Line | Verb::Drop);
        if duration_s.is_none() && (slows || self.machine.is_some()) {
            let problem = "machines are harmed only by a scenario; play one with `tessa lab run`";
            return Err(source.at(&self.verb, problem));
        }
        self.refuse_stray_keys(source)?;
        let at_s = match duration_s {
            Some(end) => source.within("at_s", self.need(source, "at_s", &self.at_s)?, 0.0, end)?,
            None => 0.0,
        };
        let for_s = source.optional("for_s", &self.for_s, 0.001, MAX_SECONDS)?;
        if let Some(share) = self.share.as_ref().filter(|_| at_s < SHARE_OF_S) {
            let problem = "`share` goes by the second before the event, so make `at_s` at least 1";
            return Err(source.at(share, problem));
        }
        Ok(Event { at_s, for_s, action: self.action(source, topology, machines)? })
    }

    fn action(
        &self,
        source: Source,
        topology: &Topology,
        machines: &[MachineSpec],
    ) -> Result<Action, InputError> {
        let link = || link(source, self.need(source, "link", &self.link)?, topology);
        let machine = || {
            let names = self.need(source, "machine", &self.machine)?;
            machine::named(source, names, machines).map(NodeChoice::Machines)
        };
        let nodes =
            || match (&self.nodes, &self.machine) {
                (Some(names), None) => nodes(source, names, topology, self.verb.value == Verb::Lie),
                (None, Some(_)) => machine(),
                (Some(names), _) => Err(source
                    .at(names, "`nodes` and `machine` both say whom it hits; give one of them")),
                _ if self.verb.value == Verb::Lie => {
                    Err(source.at(&self.verb, "this event needs `nodes`"))
                }
                _ => Err(source.at(&self.verb, "this event needs `nodes` or `machine`")),
            };
        let number =
            |name, key, min, max| source.within(name, self.need(source, name, key)?, min, max);
        let burst_ms = || number("burst_ms", &self.burst_ms, 0.001, 60_000.0);
        let every_s = || number("every_s", &self.every_s, 0.001, MAX_SECONDS);
        let one_way = or_default(&self.one_way);
        Ok(match self.verb.value {
            Verb::Cut => {
                let min_endpoints = self.min_endpoints.as_ref().map(|count| count.value);
                Action::Cut { link: link()?, one_way, min_endpoints }
            }
            Verb::Degrade => Action::Degrade { link: link()?, one_way, how: self.how(source)? },
            Verb::Noise => {
                let links = self.need(source, "links", &self.links)?;
                Action::Noise {
                    links: source.within("links", links, 1, u32::MAX)?,
                    burst_ms: burst_ms()?,
                    every_s: every_s()?,
                }
            }
            Verb::Kill => Action::Kill { nodes: nodes()?, disk: or_default(&self.disk) },
            Verb::Pause => Action::Pause { nodes: nodes()? },
            Verb::Isolate => Action::Isolate { nodes: nodes()? },
            Verb::Stall => {
                let stall_ms = number("stall_ms", &self.stall_ms, 1.0, 60_000.0)?;
                if every_s()? * 1e3 <= stall_ms {
                    let problem = "`every_s` runs from one stall's start to the next's, so make it longer than `stall_ms`";
                    return Err(source.at(&self.verb, problem));
                }
                Action::Stall { nodes: nodes()?, stall_ms, every_s: every_s()? }
            }
            Verb::Starve => {
                Action::Starve { nodes: nodes()?, share: number("share", &self.share, 0.01, 1.0)? }
            }
            Verb::Line => self.line(source, machine()?)?,
            Verb::Drop => {
                Action::Drop { nodes: machine()?, burst_ms: burst_ms()?, every_s: every_s()? }
            }
            Verb::Lie => Action::Lie { nodes: nodes()? },
            Verb::SkewClock => {
                let offset = self.need(source, "offset_s", &self.offset_s)?;
                let offset_s = source.within("offset_s", offset, -1e9, 1e9)?;
                Action::SkewClock { nodes: nodes()?, offset_s }
            }
            Verb::Stampede => {
                let all = topology.networks.iter().map(|network| network.endpoints).sum();
                let count = self.need(source, "endpoints", &self.endpoints)?;
                Action::Stampede { endpoints: source.within("endpoints", count, 1, all)? }
            }
            Verb::Flood => {
                let from = self.need(source, "from", &self.from)?;
                let rate = self.need(source, "segments_per_s", &self.segments_per_s)?;
                Action::Flood {
                    from: parse::network(source, from, topology)?.isd_as,
                    segments_per_s: source.within("segments_per_s", rate, 1.0, MAX_RATE)?,
                    kind: or_default(&self.kind),
                }
            }
            Verb::Rollover => {
                let isd = self.need(source, "isd", &self.isd)?;
                let domains = topology.domains();
                if !domains.contains(&isd.value) {
                    let message = format!("there is no domain {}, only {domains:?}", isd.value);
                    return Err(source.at(isd, message));
                }
                let grace_s = self.need(source, "grace_s", &self.grace_s)?.value;
                Action::Rollover { isd: isd.value, grace_s, new_keys: or_default(&self.new_keys) }
            }
        })
    }

    fn line(&self, source: Source, nodes: NodeChoice) -> Result<Action, InputError> {
        let line =
            Line::check(source, &self.bandwidth_mbit, &self.datagrams_per_s, &self.queue_ms)?;
        let share = source.optional("share", &self.share, 0.01, 100.0)?;
        if let (Some(share), Some(_)) = (&self.share, &self.bandwidth_mbit) {
            let problem = "`share` and `bandwidth_mbit` both set the rate; give one of them";
            return Err(source.at(share, problem));
        }
        if share.is_none() && line == Line::default() {
            let problem = "this event changes nothing; give it `share`, `bandwidth_mbit`, `datagrams_per_s` or `queue_ms`";
            return Err(source.at(&self.verb, problem));
        }
        Ok(Action::Line {
            nodes,
            direction: self.direction.as_ref().map(|it| it.value),
            line,
            share,
        })
    }

    fn how(&self, source: Source) -> Result<Degradation, InputError> {
        let share = |name, value| Ok(source.optional(name, value, 0.0, 1.0)?.unwrap_or(0.0));
        Ok(Degradation {
            loss: share("loss", &self.loss)?,
            corrupt: share("corrupt", &self.corrupt)?,
            duplicate: share("duplicate", &self.duplicate)?,
            reorder: share("reorder", &self.reorder)?,
            bad_hop: share("bad_hop", &self.bad_hop)?,
            delay_ms: source.optional("delay_ms", &self.delay_ms, 0.0, 60_000.0)?.unwrap_or(0.0),
            mtu: source.optional("mtu", &self.mtu, 1, u16::MAX)?,
            datagram_mtu: source.optional("datagram_mtu", &self.datagram_mtu, 1, u16::MAX)?,
            capacity: Capacity::check(source, &self.bandwidth_mbit, &self.queue_ms)?,
            hostile: or_default(&self.hostile),
        })
    }

    fn need<'a, T>(
        &self,
        source: Source,
        name: &str,
        key: &'a Key<T>,
    ) -> Result<&'a Spanned<T>, InputError> {
        key.as_ref().ok_or_else(|| source.at(&self.verb, format!("this event needs `{name}`")))
    }

    fn refuse_stray_keys(&self, source: Source) -> Result<(), InputError> {
        let own = match self.verb.value {
            Verb::Cut => "link, one_way, min_endpoints, for_s",
            Verb::Degrade => {
                "link, one_way, loss, corrupt, duplicate, reorder, bad_hop, delay_ms, mtu, \
                 datagram_mtu, bandwidth_mbit, queue_ms, hostile, for_s"
            }
            Verb::Noise => "links, burst_ms, every_s, for_s",
            Verb::Kill => "nodes, machine, disk, for_s",
            Verb::Pause | Verb::Isolate => "nodes, machine, for_s",
            Verb::Stall => "nodes, machine, stall_ms, every_s, for_s",
            Verb::Starve => "nodes, machine, share, for_s",
            Verb::Line => {
                "machine, share, bandwidth_mbit, datagrams_per_s, queue_ms, direction, for_s"
            }
            Verb::Drop => "machine, burst_ms, every_s, for_s",
            Verb::Lie => "nodes, for_s",
            Verb::SkewClock => "nodes, machine, offset_s, for_s",
            Verb::Stampede => "endpoints",
            Verb::Flood => "from, segments_per_s, kind, for_s",
            Verb::Rollover => "isd, grace_s, new_keys",
        };
        macro_rules! refuse_unless_own {
            ($($key:ident)*) => {$(
                let name = stringify!($key);
                if let Some(value) = &self.$key && !own.split(", ").any(|key| key == name) {
                    let message = format!("`{name}` does not go with this event, which takes {own}");
                    return Err(source.at(value, message));
                }
            )*};
        }
        refuse_unless_own!(
            for_s link one_way min_endpoints loss corrupt duplicate reorder bad_hop delay_ms mtu
            datagram_mtu bandwidth_mbit queue_ms hostile links burst_ms every_s
            nodes disk offset_s endpoints from segments_per_s kind isd grace_s new_keys
            machine stall_ms share datagrams_per_s direction
        );
        Ok(())
    }
}

fn or_default<T: Copy + Default>(key: &Key<T>) -> T {
    key.as_ref().map(|key| key.value).unwrap_or_default()
}

fn link(
    source: Source,
    text: &Spanned<String>,
    topology: &Topology,
) -> Result<LinkChoice, InputError> {
    let words = [
        ("busiest-core", LinkChoice::Busiest { core_only: true }),
        ("busiest", LinkChoice::Busiest { core_only: false }),
        ("any-core", LinkChoice::Any { core_only: true }),
        ("any", LinkChoice::Any { core_only: false }),
    ];
    if let Some((word, choice)) = words.into_iter().find(|(word, _)| *word == text.value) {
        let core_only = word.ends_with("-core");
        if !topology.links.iter().any(|link| !core_only || link.kind == tessa_wire::LinkTo::Core) {
            return Err(source.at(text, format!("`{word}` matches no link in the topology")));
        }
        return Ok(choice);
    }
    let end: LinkEnd = text.value.parse().map_err(|message| {
        source.at(text, format!("{message}{}", likely(&text.value, words.map(|(word, _)| word))))
    })?;
    parse::network(source, &Spanned::new(end.isd_as, text.referenced, text.defined), topology)?;
    if topology.slot(end).is_none() {
        let own = topology.ends().filter(|(_, other)| other.isd_as == end.isd_as);
        let ids = own.map(|(_, other)| other.id.to_string()).collect::<Vec<_>>().join(", ");
        let message = format!("no link ends at {end}; {} has the interfaces {ids}", end.isd_as);
        return Err(source.at(text, message));
    }
    Ok(LinkChoice::End(end))
}

fn nodes(
    source: Source,
    names: &Spanned<Names>,
    topology: &Topology,
    only_replicas: bool,
) -> Result<NodeChoice, InputError> {
    if names.value.0 == ["busiest-router"] && !only_replicas {
        return Ok(NodeChoice::BusiestRouter);
    }
    if names.value.0 == ["busiest-machine"] && !only_replicas {
        return Ok(NodeChoice::BusiestMachine);
    }
    let all = topology::nodes(topology);
    let patterns = matching(source, names, &all, &["busiest-router", "busiest-machine"])?;
    let has_replica =
        |pattern: &str| all.iter().any(|node| node.role == Role::Control && node.matches(pattern));
    if let Some(pattern) = patterns.iter().find(|it| only_replicas && !has_replica(it)) {
        return Err(
            source.at(names, format!("only replicas can lie, and {pattern:?} matches none"))
        );
    }
    Ok(NodeChoice::Named(patterns))
}

/// The patterns, if each matches one of `all` nodes. One that does not may be a typo for one of `words`.
pub(super) fn matching(
    source: Source,
    names: &Spanned<Names>,
    all: &[Node],
    words: &[&str],
) -> Result<Vec<String>, InputError> {
    let patterns = &names.value.0;
    if patterns.is_empty() {
        return Err(source.at(names, "`nodes` is empty; name some, as in [\"1-*/control-2\"]"));
    }
    if let Some(pattern) = patterns.iter().find(|it| !all.iter().any(|node| node.matches(it))) {
        let known = all.iter().map(|node| node.name.as_str()).chain(words.iter().copied());
        return Err(
            source.at(names, format!("{pattern:?} matches no node{}", likely(pattern, known)))
        );
    }
    Ok(patterns.clone())
}

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Names, D::Error> {
        struct OneOrMany;

        impl<'de> Visitor<'de> for OneOrMany {
            type Value = Names;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("a name, or a list of names")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<Names, E> {
                Ok(Names(vec![name.to_owned()]))
            }

            fn visit_seq<S: SeqAccess<'de>>(self, names: S) -> Result<Names, S::Error> {
                Vec::deserialize(de::value::SeqAccessDeserializer::new(names)).map(Names)
            }
        }

        deserializer.deserialize_any(OneOrMany)
    }
}
