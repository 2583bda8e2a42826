//! From the text of a `.topo` file to a checked [`Topology`].

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
use tessa_config::PortRange;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::{Capacity, DEFAULT_MTU, End, Link, Network, Topology};
use crate::input::{Entries, InputError, Source, Spanned, likely};

pub(super) const DEFAULT_REPLICAS: u8 = 3;
const DEFAULT_ENDPOINTS: u32 = 2;
/// Replicas and hosts listen on dispatched ports.
const MIN_PORTS: usize = 16;
const MIN_MTU: u16 = 1280;
const MAX_MTU: u16 = 65_000;
const MAX_ENDPOINTS: u32 = 100_000;
const MAX_LATENCY_MS: f64 = 10_000.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    defaults: Option<Defaults>,
    #[serde(rename = "ASes")]
    networks: Entries<Spanned<IsdAs>, Option<RawNetwork>>,
    links: Option<Vec<RawLink>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Defaults {
    mtu: Option<Spanned<u16>>,
    dispatched_ports: Option<Spanned<PortRange>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct RawNetwork {
    core: bool,
    voting: bool,
    authoritative: bool,
    issuing: bool,
    cert_issuer: Option<Spanned<IsdAs>>,
    mtu: Option<Spanned<u16>>,
    underlay: Option<Underlay>,
    dispatched_ports: Option<Spanned<PortRange>>,
    endpoints: Option<Spanned<u32>>,
    replicas: Option<Spanned<u8>>,
    #[serde(rename = "test_dispatcher")]
    _test_dispatcher: Option<bool>,
    #[serde(rename = "control_servers")]
    _control_servers: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawLink {
    a: Spanned<String>,
    b: Spanned<String>,
    #[serde(rename = "linkAtoB")]
    kind: LinkTo,
    mtu: Option<Spanned<u16>>,
    underlay: Option<Underlay>,
    latency_ms: Option<Spanned<f64>>,
    bandwidth_mbit: Option<Spanned<f64>>,
    queue_ms: Option<Spanned<f64>>,
    #[serde(rename = "bw")]
    _bandwidth: Option<IgnoredAny>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Underlay {
    #[serde(rename = "UDP/IPv4")]
    Ipv4,
    #[serde(rename = "UDP/IPv6")]
    Ipv6,
}

pub(super) fn topology(source: Source, text: &str) -> Result<Topology, InputError> {
    let file: File = source.parse(text)?;
    let defaults = file.defaults.unwrap_or_default();
    let mtu = source.optional("mtu", &defaults.mtu, MIN_MTU, MAX_MTU)?.unwrap_or(DEFAULT_MTU);
    let ports = port_range(source, &defaults.dispatched_ports)?.unwrap_or(PortRange::ALL);
    let raw: Vec<_> =
        file.networks.0.into_iter().map(|(name, raw)| (name, raw.unwrap_or_default())).collect();
    if raw.is_empty() {
        return Err(source.whole("`ASes` lists no network"));
    }

    let mut networks = Vec::new();
    let mut is_core = BTreeMap::new();
    for (name, network) in &raw {
        if is_core.insert(name.value, network.core).is_some() {
            return Err(source.at(name, format!("{} is listed twice", name.value)));
        }
        networks.push(self::network(source, name, network, &raw, mtu, ports)?);
    }
    let links = links(source, &file.links.unwrap_or_default(), &is_core, mtu)?;
    let topology = Topology { networks, links };
    match orphan(&topology) {
        Some(index) => Err(source.at(
            &raw[index].0,
            format!(
                "no chain of CHILD links leads from a core to {}; give it a parent, or `core: true`",
                raw[index].0.value
            ),
        )),
        None => Ok(topology),
    }
}

fn network(
    source: Source,
    name: &Spanned<IsdAs>,
    raw: &RawNetwork,
    all: &[(Spanned<IsdAs>, RawNetwork)],
    default_mtu: u16,
    default_ports: PortRange,
) -> Result<Network, InputError> {
    let isd_as = name.value;
    if isd_as.is_wildcard() {
        return Err(source.at(name, format!("{isd_as} is a wildcard; neither number may be 0")));
    }
    let domain = || all.iter().filter(|(other, _)| other.value.isd() == isd_as.isd());
    if !domain().any(|(_, other)| other.core) {
        let message = format!("domain {} has no core; give a network `core: true`", isd_as.isd());
        return Err(source.at(name, message));
    }
    // In a domain where nobody claims a role, the cores hold it.
    let holds = |role: fn(&RawNetwork) -> bool, network: &RawNetwork| {
        role(network) || network.core && !domain().any(|(_, other)| role(other))
    };
    let issuing = holds(|n| n.issuing, raw);
    let mut issuers = domain().filter(|(_, n)| holds(|n| n.issuing, n)).map(|(n, _)| n.value);
    let cert_issuer = match &raw.cert_issuer {
        Some(issuer) if issuers.clone().any(|known| known == issuer.value) => issuer.value,
        Some(issuer) => {
            let known = issuers.map(|n| n.to_string()).collect::<Vec<_>>().join(", ");
            let message =
                format!("{} does not issue in this domain; use one of {known}", issuer.value);
            return Err(source.at(issuer, message));
        }
        None if issuing => isd_as,
        None => issuers.next().unwrap_or(isd_as),
    };
    if raw.authoritative && !raw.core {
        return Err(source.at(name, "only a core can be authoritative; add `core: true`"));
    }
    let replicas = match &raw.replicas {
        Some(count) if ![1, 3, 5].contains(&count.value) => {
            let message = format!("replicas is {}, but must be 1, 3 or 5", count.value);
            return Err(source.at(count, message));
        }
        count => count.as_ref().map_or(DEFAULT_REPLICAS, |count| count.value),
    };
    let endpoints = source.optional("endpoints", &raw.endpoints, 0, MAX_ENDPOINTS)?;
    Ok(Network {
        isd_as,
        core: raw.core,
        voting: holds(|n| n.voting, raw),
        authoritative: holds(|n| n.authoritative, raw),
        issuing,
        cert_issuer,
        mtu: source.optional("mtu", &raw.mtu, MIN_MTU, MAX_MTU)?.unwrap_or(default_mtu),
        ipv6: raw.underlay == Some(Underlay::Ipv6),
        dispatched_ports: port_range(source, &raw.dispatched_ports)?.unwrap_or(default_ports),
        endpoints: endpoints.unwrap_or(DEFAULT_ENDPOINTS),
        replicas,
    })
}

fn port_range(
    source: Source,
    range: &Option<Spanned<PortRange>>,
) -> Result<Option<PortRange>, InputError> {
    match range {
        Some(range) if range.value.ports().filter(|port| *port >= 1024).count() < MIN_PORTS => {
            let message =
                format!("dispatched_ports must hold {MIN_PORTS} ports above 1023; try \"all\"");
            Err(source.at(range, message))
        }
        range => Ok(range.as_ref().map(|range| range.value)),
    }
}

fn links(
    source: Source,
    raw: &[RawLink],
    is_core: &BTreeMap<IsdAs, bool>,
    default_mtu: u16,
) -> Result<Vec<Link>, InputError> {
    let mut taken = BTreeSet::new();
    let mut named = Vec::new();
    for text in raw.iter().flat_map(|link| [&link.a, &link.b]) {
        let (isd_as, tag, id) = end(&text.value).map_err(|message| source.at(text, message))?;
        if !is_core.contains_key(&isd_as) {
            let hint = likely(&isd_as.to_string(), is_core.keys().map(IsdAs::to_string));
            return Err(source.at(text, format!("{isd_as} is not listed under `ASes`{hint}")));
        }
        if let Some(id) = id.filter(|id| !taken.insert((isd_as, *id))) {
            let message = format!("{isd_as}#{id} is already an end of a link; use another number");
            return Err(source.at(text, message));
        }
        named.push((text, isd_as, tag, id));
    }
    // Numbers are made up only once all the stated ones are known.
    let mut ends = Vec::new();
    for (text, isd_as, tag, id) in named {
        let id = id.or_else(|| (1..=IfId::MAX).find(|id| taken.insert((isd_as, *id))));
        let id = id.ok_or_else(|| source.at(text, format!("{isd_as} has too many interfaces")))?;
        ends.push(End { isd_as, router: tag.map_or_else(|| id.to_string(), str::to_owned), id });
    }

    let mut links = Vec::new();
    for (raw, [a, b]) in raw.iter().zip(ends.as_chunks().0) {
        let (a, b, kind) = match raw.kind {
            LinkTo::Parent => (b.clone(), a.clone(), LinkTo::Child),
            kind => (a.clone(), b.clone(), kind),
        };
        if let Some(problem) = misfit(a.isd_as, b.isd_as, kind, is_core) {
            return Err(source.at(&raw.a, problem));
        }
        let mtu = source.optional("mtu", &raw.mtu, MIN_MTU, MAX_MTU)?.unwrap_or(default_mtu);
        let latency_ms = source.optional("latency_ms", &raw.latency_ms, 0.0, MAX_LATENCY_MS)?;
        let ipv6 = raw.underlay == Some(Underlay::Ipv6);
        let capacity = Capacity::check(source, &raw.bandwidth_mbit, &raw.queue_ms)?;
        links.push(Link { a, b, kind, mtu, ipv6, latency_ms: latency_ms.unwrap_or(0.0), capacity });
    }
    Ok(links)
}

/// Why a link of this kind cannot join `a` and `b`.
fn misfit(a: IsdAs, b: IsdAs, kind: LinkTo, is_core: &BTreeMap<IsdAs, bool>) -> Option<String> {
    let non_core = [a, b].into_iter().find(|network| !is_core[network]);
    match (kind, non_core) {
        _ if a == b => Some(format!("both ends are in {a}; a link joins two networks")),
        (LinkTo::Core, Some(other)) => {
            Some(format!("a CORE link joins two cores, and {other} is none; use CHILD or PEER"))
        }
        (LinkTo::Child, _) if is_core[&b] => {
            Some(format!("{b} is a core and cannot be a child; swap the ends, or use CORE"))
        }
        (LinkTo::Child, _) if a.isd() != b.isd() => {
            Some(format!("{b} cannot be a child of {a}, which is in another domain; use PEER"))
        }
        _ => None,
    }
}

/// The index of a network that no beacon can reach.
fn orphan(topology: &Topology) -> Option<usize> {
    let mut children: BTreeMap<IsdAs, Vec<IsdAs>> = BTreeMap::new();
    for link in topology.links.iter().filter(|link| link.kind == LinkTo::Child) {
        children.entry(link.a.isd_as).or_default().push(link.b.isd_as);
    }
    let mut next: Vec<_> = topology.networks.iter().filter(|n| n.core).map(|n| n.isd_as).collect();
    let mut reached = BTreeSet::new();
    while let Some(network) = next.pop() {
        reached.insert(network);
        next.extend(children.remove(&network).unwrap_or_default());
    }
    topology.networks.iter().position(|network| !reached.contains(&network.isd_as))
}

/// Splits `ISD-AS[-tag][#interface]`.
pub(super) fn end(text: &str) -> Result<(IsdAs, Option<&str>, Option<IfId>), String> {
    let (name, id) = match text.split_once('#') {
        Some((name, id)) => match id.parse() {
            Ok(id @ 1..) => (name, Some(id)),
            _ => return Err(format!("the interface in {text:?} must be from 1 to 65535")),
        },
        None => (text, None),
    };
    let (network, tag) = match name.match_indices('-').nth(1) {
        Some((at, _)) => (&name[..at], Some(&name[at + 1..])),
        None => (name, None),
    };
    // A tag becomes part of a file name.
    let plain = |c: char| c.is_ascii_alphanumeric() || c == '_' || c == '-';
    if tag.is_some_and(|tag| !(1..=32).contains(&tag.len()) || !tag.chars().all(plain)) {
        return Err(format!("the router tag in {text:?} must be 1 to 32 letters or digits"));
    }
    let isd_as = network
        .parse()
        .map_err(|_| format!("{text:?} is not a link's end such as \"1-ff00:0:110#1\""))?;
    Ok((isd_as, tag, id))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TWO: &str = "ASes:\n  1-1: {core: true}\n  1-2:\nlinks:\n";

    fn refusal(text: &str) -> String {
        Topology::parse("t.topo", text).unwrap_err().to_string()
    }

    #[test]
    fn ends_get_routers_and_numbers() {
        let links = "- {a: 1-1-A, b: 1-2#7, linkAtoB: CHILD}\n- {a: 1-2, b: 1-1-A#1, linkAtoB: PARENT, \
             bandwidth_mbit: 2.5, queue_ms: 7}";
        let topology = Topology::parse("t", &format!("{TWO}{links}")).unwrap();
        let ends: Vec<_> =
            topology.ends().map(|(_, e)| format!("{} {}", e.name(), e.router)).collect();
        assert_eq!(ends, ["1-1#2 A", "1-2#7 7", "1-1#1 A", "1-2#1 1"]);
        assert!(topology.links.iter().all(|link| link.kind == LinkTo::Child));
        assert_eq!(topology.networks[1].cert_issuer, topology.networks[0].isd_as);
        assert_eq!(Topology::parse("t", &topology.to_string()).unwrap(), topology);
    }

    #[test]
    fn refusals_give_the_line_and_a_fix() {
        let cases = [
            ("- {a: 1-1, b: 1-2, linkAtoB: CHILD, latency: 3}", "line 5", "mean `latency_ms`?"),
            ("- {a: 1-1, b: 1-22, linkAtoB: CHILD}", "line 5", "mean `1-2`?"),
            ("- {a: 1-1, b: 1-2, linkAtoB: CORE}", "line 5", "use CHILD or PEER"),
            ("- {a: 1-2, b: 1-1, linkAtoB: CHILD}", "line 5", "swap the ends"),
            ("- {a: 1-1, b: 1-2, linkAtoB: CHILD, mtu: 9}", "line 5", "from 1280"),
            ("- {a: 1-1, b: 1-2, linkAtoB: CHILD, bandwidth_mbit: 0}", "line 5", "from 0.001"),
            ("- {a: 1-1#1, b: 1-1#1, linkAtoB: CHILD}", "line 5", "already an end"),
            ("- {a: 1-1-../x, b: 1-2, linkAtoB: CHILD}", "line 5", "router tag"),
            ("- {a: 1-1, b: 1-2, linkAtoB: PEER}", "line 3", "give it a parent"),
        ];
        for (link, line, fix) in cases {
            let message = refusal(&format!("{TWO}{link}"));
            assert!(message.starts_with(&format!("t.topo, {line}:")), "{message}");
            assert!(message.contains(fix), "{message}");
        }
    }

    proptest! {
            #[test]
            fn no_end_panics(text in "[0-9a-f:#é-]{0,20}") {
                if let Ok((isd_as, _, id)) = end(&text) {
                    let name = isd_as.to_string();
    prop_assert_eq!(end(&name), Ok((isd_as, None, None)));
                    prop_assert_ne!(id, Some(0));
                }
            }
        }
}
