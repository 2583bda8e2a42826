//! From the text of a scenario to a checked [`Scenario`].

use std::collections::BTreeSet;

use serde::Deserialize;
use serde::de::IgnoredAny;
use tessa_config::Settings;
use tessa_path::Policy;
use tessa_wire::IsdAs;

use super::NUMBERED_FROM;
use super::machine::{self, RawMachine};
use super::parse_event::RawEvent;
use super::{FlowSpec, LoadSpec, PolicyRule, RateStep, Scenario};
use crate::input::{Entries, InputError, Source, Spanned, likely};
use crate::topology::{Network, Topology};

/// A week.
pub(super) const MAX_SECONDS: f64 = 604_800.0;
pub(super) const MAX_RATE: f64 = 100_000_000.0;
const MAX_MESSAGE: u32 = 16 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    topology: Spanned<String>,
    seed: Option<u64>,
    duration_s: Spanned<f64>,
    segment_lifetime_s: Option<Spanned<u32>>,
    load: Option<RawLoad>,
    policies: Option<Vec<RawPolicy>>,
    events: Option<Vec<RawEvent>>,
    machines: Option<Vec<RawMachine>>,
    batch_wait_ms: Option<Spanned<u8>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct RawLoad {
    messages_per_s: Option<Spanned<f64>>,
    steps: Option<Vec<RawStep>>,
    peers_per_endpoint: Option<Spanned<u32>>,
    skew: Option<Spanned<f64>>,
    same_domain: Option<Spanned<f64>>,
    sizes: Option<Spanned<Entries<Spanned<u32>, Spanned<f64>>>>,
    lookups_per_s: Option<Spanned<f64>>,
    flows: Option<Vec<RawFlow>>,
    scale_flows: Option<Spanned<bool>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawStep {
    at_s: Spanned<f64>,
    factor: Spanned<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawFlow {
    from: Spanned<IsdAs>,
    to: Spanned<IsdAs>,
    messages_per_s: Spanned<f64>,
    from_endpoint: Option<Spanned<u32>>,
    to_endpoint: Option<Spanned<u32>>,
    bytes: Option<Spanned<u32>>,
    protected: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawPolicy {
    networks: Spanned<Vec<Spanned<IsdAs>>>,
    acl: Option<Spanned<Vec<String>>>,
    sequence: Option<Spanned<String>>,
}

/// Whether `text` is meant as a topology, and not as a scenario.
pub(super) fn is_topology(source: Source, text: &str) -> Result<bool, InputError> {
    let keys: Entries<String, IgnoredAny> = source.parse(text)?;
    Ok(keys.0.iter().any(|(key, _)| key == "ASes" || key == "links"))
}

/// The file that a scenario names as its topology.
pub(super) fn topology_name(source: Source, text: &str) -> Result<String, InputError> {
    Ok(source.parse::<File>(text)?.topology.value)
}

pub(super) fn scenario(
    source: Source,
    text: &str,
    read_topology: impl FnOnce(&str) -> Result<Topology, InputError>,
) -> Result<Scenario, InputError> {
    if is_topology(source, text)? {
        return Err(source.whole("this is a topology; name it under `topology` in a scenario"));
    }
    let file: File = source.parse(text)?;
    let topology = read_topology(&file.topology.value).map_err(|error| match error.line {
        Some(_) => error,
        None => source.at(&file.topology, format!("{error} (the name is relative to this file)")),
    })?;
    let Scenario { topology, seed, segment_lifetime_s, load, .. } = Scenario::idle(topology);
    let duration_s = source.within("duration_s", &file.duration_s, 0.1, MAX_SECONDS)?;
    let lifetime = source.optional("segment_lifetime_s", &file.segment_lifetime_s, 10, 86_400)?;
    let policies = file.policies.unwrap_or_default();
    let policies =
        (0..policies.len()).map(|at| policy(source, &policies[at], &policies[..at], &topology));
    let machines = machine::check(source, &file.machines.unwrap_or_default(), &topology)?;
    let events = file.events.iter().flatten();
    let events = events.map(|raw| raw.check(source, &topology, &machines, Some(duration_s)));
    Ok(Scenario {
        seed: file.seed.unwrap_or(seed),
        duration_s,
        segment_lifetime_s: lifetime.unwrap_or(segment_lifetime_s),
        load: self::load(source, file.load.unwrap_or_default(), load, &topology, duration_s)?,
        policies: policies.collect::<Result<_, _>>()?,
        events: events.collect::<Result<_, _>>()?,
        batch_wait_ms: source.optional(
            "batch_wait_ms",
            &file.batch_wait_ms,
            1,
            Settings::MOST_BATCH_WAIT_MS,
        )?,
        machines,
        topology,
    })
}

fn load(
    source: Source,
    raw: RawLoad,
    default: LoadSpec,
    topology: &Topology,
    duration_s: f64,
) -> Result<LoadSpec, InputError> {
    let mut steps = Vec::new();
    for step in raw.steps.iter().flatten() {
        let earliest = steps.last().map_or(0.0, |last: &RateStep| last.at_s);
        steps.push(RateStep {
            at_s: source.within("at_s", &step.at_s, earliest, duration_s)?,
            factor: source.within("factor", &step.factor, 0.0, 1000.0)?,
        });
    }
    let flows = raw.flows.iter().flatten().map(|raw| flow(source, raw, topology));
    let rate = |name, value| Ok(source.optional(name, value, 0.0, MAX_RATE)?.unwrap_or(0.0));
    let peers = source.optional("peers_per_endpoint", &raw.peers_per_endpoint, 0, 1000)?;
    let same_domain = source.optional("same_domain", &raw.same_domain, 0.0, 1.0)?;
    let mut load = LoadSpec {
        messages_per_s: rate("messages_per_s", &raw.messages_per_s)?,
        steps,
        peers_per_endpoint: peers.unwrap_or(default.peers_per_endpoint),
        skew: source.optional("skew", &raw.skew, 0.0, 10.0)?.unwrap_or(default.skew),
        same_domain: same_domain.unwrap_or(default.same_domain),
        sizes: raw.sizes.as_ref().map_or(Ok(default.sizes), |raw| sizes(source, raw))?,
        lookups_per_s: rate("lookups_per_s", &raw.lookups_per_s)?,
        flows: flows.collect::<Result<_, _>>()?,
        proportions: None,
    };
    if let Some(key) = raw.scale_flows.as_ref().filter(|key| key.value) {
        if load.rates().all(|rate| rate == 0.0) {
            let problem =
                "`scale_flows` keeps the rates in proportion, but all are 0; give one a rate";
            return Err(source.at(key, problem));
        }
        load.proportions = Some(load.rates().collect());
    }
    let mut with_short = BTreeSet::new();
    for (flow, raw) in load.flows.iter().zip(raw.flows.iter().flatten()) {
        if load.shortest_of(flow) < NUMBERED_FROM
            && !with_short.insert((flow.from, flow.to, flow.endpoints))
        {
            let message = format!(
                "this flow and an earlier one between the same endpoints both have messages under \
                 {NUMBERED_FROM} bytes, which cannot be told apart; make them one, or set `bytes`"
            );
            return Err(source.at(&raw.to, message));
        }
    }
    Ok(load)
}

fn sizes(
    source: Source,
    raw: &Spanned<Entries<Spanned<u32>, Spanned<f64>>>,
) -> Result<Vec<(u32, f64)>, InputError> {
    let mut sizes = Vec::new();
    for (size, share) in &raw.value.0 {
        let size = source.within("a size", size, 0, MAX_MESSAGE)?;
        sizes.push((size, source.within("a share", share, 0.0, 1.0)?));
    }
    let sum: f64 = sizes.iter().map(|(_, share)| share).sum();
    // Thirds written as 0.33 still pass.
    if (sum - 1.0).abs() > 0.02 {
        return Err(source.at(raw, format!("the shares add up to {sum:.3}, and must add up to 1")));
    }
    Ok(sizes.into_iter().map(|(size, share)| (size, share / sum)).collect())
}

fn flow(source: Source, raw: &RawFlow, topology: &Topology) -> Result<FlowSpec, InputError> {
    let place = |end: &Spanned<IsdAs>, key, number| {
        let endpoints = network(source, end, topology)?.endpoints;
        if endpoints == 0 {
            let message = format!("{} has no endpoints; give it some in the topology", end.value);
            return Err(source.at(end, message));
        }
        Ok(source.optional(key, number, 1, endpoints)?.map_or(0, |number| number - 1))
    };
    let endpoints = [
        place(&raw.from, "from_endpoint", &raw.from_endpoint)?,
        place(&raw.to, "to_endpoint", &raw.to_endpoint)?,
    ];
    if raw.from.value == raw.to.value {
        return Err(source.at(&raw.to, "a flow joins two different networks"));
    }
    let messages_per_s = source.within("messages_per_s", &raw.messages_per_s, 0.0, MAX_RATE)?;
    Ok(FlowSpec {
        from: raw.from.value,
        to: raw.to.value,
        endpoints,
        messages_per_s,
        bytes: source.optional("bytes", &raw.bytes, 0, MAX_MESSAGE)?,
        protected: raw.protected.unwrap_or(false),
    })
}

fn policy(
    source: Source,
    raw: &RawPolicy,
    earlier: &[RawPolicy],
    topology: &Topology,
) -> Result<PolicyRule, InputError> {
    if raw.networks.value.is_empty() {
        return Err(source.at(&raw.networks, "`networks` is empty; \"0-0\" stands for all"));
    }
    for pattern in &raw.networks.value {
        if !topology.networks.iter().any(|network| pattern.value.matches(network.isd_as)) {
            network(source, pattern, topology)?;
        }
        let is_taken = |name| {
            earlier.iter().flat_map(|it| &it.networks.value).any(|it| it.value.matches(name))
        };
        let names = topology.networks.iter().map(|network| network.isd_as);
        if names.filter(|&name| pattern.value.matches(name)).all(is_taken) {
            let problem = format!(
                "this policy would never apply to {}, since only the first that matches does; move it first",
                pattern.value
            );
            return Err(source.at(pattern, problem));
        }
    }
    if raw.acl.as_ref().is_none_or(|acl| acl.value.is_empty()) && raw.sequence.is_none() {
        let problem = "this policy has no rule; give it an `acl` or a `sequence`, or `acl: [\"+\"]` to allow all";
        return Err(source.at(&raw.networks, problem));
    }
    if let Some(acl) = &raw.acl {
        Policy::new(&acl.value, None).map_err(|problem| source.at(acl, problem))?;
    }
    if let Some(sequence) = &raw.sequence {
        let checked = Policy::new::<&str>(&[], Some(&sequence.value));
        checked.map_err(|problem| source.at(sequence, problem))?;
    }
    Ok(PolicyRule {
        networks: raw.networks.value.iter().map(|pattern| pattern.value).collect(),
        acl: raw.acl.as_ref().map(|acl| acl.value.clone()).unwrap_or_default(),
        sequence: raw.sequence.as_ref().map(|sequence| sequence.value.clone()),
    })
}

/// The network that `name` names.
pub(super) fn network<'a>(
    source: Source,
    name: &Spanned<IsdAs>,
    topology: &'a Topology,
) -> Result<&'a Network, InputError> {
    topology.network(name.value).ok_or_else(|| {
        let known = topology.networks.iter().map(|network| network.isd_as.to_string());
        let hint = likely(&name.value.to_string(), known);
        source.at(name, format!("{} matches no network in the topology{hint}", name.value))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(rest: &str) -> Result<Scenario, InputError> {
        let text = format!("topology: t\nduration_s: 10\n{rest}");
        scenario(Source("s.yaml"), &text, |_| Ok(Scenario::built_in().topology))
    }

    #[test]
    fn the_built_in_scenario_has_the_promised_size() {
        let topology = Scenario::built_in().topology;
        assert!(topology.domains().len() >= 3 && topology.networks.len() >= 20);
    }

    #[test]
    fn the_scenarios_that_come_with_the_lab_are_valid() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios")).unwrap();
        let read = folder.map(|file| Scenario::load_either(&file.unwrap().path()).unwrap());
        assert!(read.count() > 1);
    }

    #[test]
    fn the_first_matching_policy_applies() {
        let rules =
            "policies: [{networks: [1-ff00:1:2], acl: ['+']}, {networks: [1-0], acl: ['-']}]";
        let scenario = parse(rules).unwrap();
        let of = |name: &str| scenario.policy_of(name.parse().unwrap());
        assert_eq!(
            [of("1-ff00:1:2"), of("1-ff00:1:1"), of("2-ff00:2:1")],
            [Some(0), Some(1), None]
        );
    }

    #[test]
    fn refusals_give_the_line_and_a_fix() {
        let cases = [
            ("load: {message_per_s: 5}", "mean `messages_per_s`?"),
            ("load: {messages_per_s: lots}", "expected a number such as 2.5"),
            ("seed: '4'", "without quotes, but found \"'4'\""),
            ("events: [{at_s: 1, do: cut, link: any, one_way: 2}]", "true or false"),
            ("events: {at_s: 1}", "expected a list"),
            ("load: {skew: 1, skew: 2}", "`skew` is given a second time"),
            ("events: [{at_s: 1, do:cut}]", "put a space after the colon"),
            ("load: {scale_flows: true}", "all are 0"),
            ("load: 5", "`key: value` pairs"),
            ("load: {sizes: {1: 0.5, 2: 0.2}}", "add up to 0.700"),
            ("load: {flows: [{from: 1-ff00:1:1, to: 9-9, messages_per_s: 1}]}", "9-9 matches no"),
            (
                "load: {flows: [&f {from: 1-ff00:1:1, to: 1-ff00:1:2, messages_per_s: 1, bytes: 3}, *f]}",
                "cannot be told apart",
            ),
            ("policies: [{networks: [1-0], acl: []}]", "has no rule"),
            ("policies: [{networks: [1-0], acl: }]", "has no rule"),
            ("policies: [{networks: [7-0], acl: ['+']}]", "7-0 matches no"),
            ("policies: [{networks: [1-0], acl: ['- 2']}]", "no default"),
            (
                "policies: [{networks: [1-0], acl: ['+']}, {networks: [2-0, 1-ff00:1:2], acl: ['-']}]",
                "would never apply to 1-ff00:1:2",
            ),
            (
                "policies: [&p {networks: [1-0], acl: ['-']}, {<<: *p, networks: [2-0], acl: ['+']}]",
                "would replace",
            ),
            ("events: [{at_s: 1, do: cutt, link: any}]", "mean `cut`?"),
            ("events: [{at_s: 11, do: cut, link: any}]", "from 0 to 10"),
            ("events: [{do: cut, link: any}]", "needs `at_s`"),
            ("events: [{at_s: 1, do: cut}]", "needs `link`"),
            ("events: [{at_s: 1, do: cut, link: any, loss: 0.1}]", "`loss` does not go with"),
            ("events: [{at_s: 1, do: cut, link: busiest_core}]", "mean `busiest-core`?"),
            ("events: [{at_s: 1, do: cut, link: '1-ff00:1:1#99'}]", "has the interfaces 1, 2"),
            ("events: [{at_s: 1, do: kill, nodes: ['1-*/contrl-1']}]", "matches no node"),
            ("events: [{at_s: 1, do: lie, nodes: ['*/router-A']}]", "only replicas"),
            ("events: [{at_s: 1, do: noise, links: 2, burst_ms: 30}]", "needs `every_s`"),
            ("events: [{at_s: 1, do: noise, link: any}]", "which takes links, burst_ms"),
            ("events: [{at_s: 1, do: rollover, isd: 1}]", "needs `grace_s`"),
            ("batch_wait_ms: 25", "from 1 to 24"),
            ("machines: [{name: a, nodes: ['1-*/hots-1']}]", "matches no node"),
            ("machines: [{name: a, nodes: busiest-router}]", "matches no node"),
            ("machines: [{name: all, nodes: '1-*'}]", "choose another name"),
            ("machines: [{name: a, nodes: '1-*'}, {name: a, nodes: '2-*'}]", "two machines are"),
            ("machines: [{name: a, nodes: '1-*'}, {name: b, nodes: '*/host-1'}]", "already on"),
            ("machines: [{name: a, nodes: '1-*', datagrams_per_s: 0}]", "must be from 1"),
            ("events: [{at_s: 1, do: line, machine: a, share: 1}]", "list some under"),
            ("events: [{at_s: 1, do: stall, stall_ms: 5, every_s: 1}]", "`nodes` or `machine`"),
            ("events: [{at_s: 1, do: stall, nodes: '*', stall_ms: 500, every_s: 0.5}]", "longer"),
            ("events: [{at_s: 0.5, do: starve, nodes: '*', share: 0.5}]", "at least 1"),
            ("events: [{at_s: 1, do: starve, nodes: '*', share: 30}]", "from 0.01 to 1"),
        ];
        for (text, fix) in cases {
            let message = parse(text).unwrap_err().to_string();
            assert!(message.starts_with("s.yaml, line 3:") && message.contains(fix), "{message}");
        }
    }

    fn on_machines(events: &str) -> Result<Scenario, InputError> {
        parse(&format!("machines: [{{name: east, nodes: '1-*'}}]\nevents: [{events}]"))
    }

    #[test]
    fn a_bad_event_on_a_machine_is_refused_with_its_line_and_a_fix() {
        for (event, fix) in [
            ("do: line, machine: eats, share: 1", "mean `east`?"),
            ("do: line, machine: [], share: 1", "is empty"),
            ("do: line, machine: east", "changes nothing"),
            ("do: line, machine: east, share: 1, bandwidth_mbit: 5", "give one of them"),
            ("do: line, machine: east, share: 1, direction: up", "`out` or `in`"),
            ("do: line, nodes: '1-*', share: 1", "`nodes` does not go with"),
            ("do: drop, machine: east, burst_ms: 5", "needs `every_s`"),
            ("do: pause, machine: east, nodes: '1-*'", "give one of them"),
        ] {
            let message = on_machines(&format!("{{at_s: 1, {event}}}")).unwrap_err().to_string();
            assert!(message.starts_with("s.yaml, line 4:") && message.contains(fix), "{message}");
        }
    }

    #[test]
    fn harm_lasts_from_the_first_event_to_the_last_and_a_roomy_line_is_none() {
        let harmed = |events: &str| on_machines(events).unwrap().machines_harmed();
        let roomy = "{at_s: 1, do: line, machine: all, share: 1.5}";
        assert_eq!(harmed(roomy), None);
        assert_eq!(harmed(&roomy.replace("1.5", "0.5")), Some(1.0..10.0));
        let stops = "{at_s: 5, do: kill, nodes: '1-*', for_s: 2}, {at_s: 3, do: pause, nodes: '2-*', for_s: 1}";
        assert_eq!(harmed(&format!("{roomy}, {stops}")), Some(3.0..7.0));
        assert_eq!(parse(&format!("events: [{stops}]")).unwrap().machines_harmed(), None);
    }
}
