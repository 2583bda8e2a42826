//! The shape of SCION's `topology.json`.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::unique::unique;
use crate::{Bfd, Interface, PortRange, Router, Service, Topology, zone};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TopologyJson {
    isd_as: IsdAs,
    mtu: u16,
    #[serde(default)]
    attributes: Vec<Attribute>,
    #[serde(default)]
    dispatched_ports: Option<PortRange>,
    #[serde(deserialize_with = "unique")]
    control_service: BTreeMap<String, ServiceJson>,
    #[serde(default, deserialize_with = "unique")]
    border_routers: BTreeMap<String, RouterJson>,
    // SCION's other keys, which mean nothing to us.
    #[serde(default, skip_serializing, rename = "timestamp")]
    _timestamp: IgnoredAny,
    #[serde(default, skip_serializing, rename = "timestamp_human")]
    _timestamp_human: IgnoredAny,
    #[serde(default, skip_serializing, rename = "test_dispatcher")]
    _test_dispatcher: IgnoredAny,
    #[serde(default, skip_serializing, rename = "discovery_service")]
    _discovery: IgnoredAny,
    #[serde(default, skip_serializing, rename = "hidden_segment_lookup_service")]
    _hidden_lookup: IgnoredAny,
    #[serde(default, skip_serializing, rename = "hidden_segment_registration_service")]
    _hidden_registration: IgnoredAny,
    #[serde(default, skip_serializing, rename = "sigs")]
    _gateways: IgnoredAny,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Attribute {
    Core,
    Authoritative,
    Issuing,
    Voting,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceJson {
    #[serde(deserialize_with = "zone::address")]
    addr: SocketAddr,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RouterJson {
    #[serde(deserialize_with = "zone::address")]
    internal_addr: SocketAddr,
    // SCION has retired this key, and still reads files that have it.
    #[serde(default, skip_serializing, rename = "ctrl_addr")]
    _ctrl_addr: IgnoredAny,
    #[serde(deserialize_with = "unique")]
    interfaces: BTreeMap<IfId, InterfaceJson>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct InterfaceJson {
    underlay: UnderlayJson,
    isd_as: IsdAs,
    link_to: LinkTo,
    mtu: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    remote_interface_id: Option<IfId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bfd: Option<Bfd>,
    // Retired too.
    #[serde(default, skip_serializing, rename = "bandwidth")]
    _bandwidth: IgnoredAny,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UnderlayJson {
    #[serde(default, skip_serializing, rename = "provider")]
    _provider: Option<Provider>,
    /// `IP:PORT`, or `:PORT` for any address.
    local: String,
    #[serde(deserialize_with = "zone::address")]
    remote: SocketAddr,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Provider {
    UdpIp,
}

impl UnderlayJson {
    fn local(&self) -> Option<SocketAddr> {
        let Some(port) = self.local.strip_prefix(':') else { return zone::parse(&self.local) };
        let any = match self.remote {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        Some(SocketAddr::new(any, port.parse().ok()?))
    }
}

impl TryFrom<TopologyJson> for Topology {
    type Error = String;

    fn try_from(json: TopologyJson) -> Result<Topology, String> {
        let interface = |(id, json): (IfId, InterfaceJson)| {
            Ok(Interface {
                id,
                local: json.underlay.local().ok_or_else(|| {
                    format!("interface {id}: local {:?} is not IP:PORT", json.underlay.local)
                })?,
                remote: json.underlay.remote,
                isd_as: json.isd_as,
                link_to: json.link_to,
                mtu: json.mtu,
                remote_id: json.remote_interface_id.unwrap_or(0),
                bfd: json.bfd.unwrap_or_default(),
            })
        };
        let router = |(name, json): (String, RouterJson)| {
            let interfaces = json.interfaces.into_iter().map(interface);
            let interfaces = interfaces.collect::<Result<_, String>>()?;
            Ok(Router { name, internal_addr: json.internal_addr, interfaces })
        };
        let replica = |(name, json): (String, ServiceJson)| Service { name, addr: json.addr };
        let topology = Topology {
            isd_as: json.isd_as,
            core: json.attributes.contains(&Attribute::Core),
            mtu: json.mtu,
            dispatched_ports: json.dispatched_ports.unwrap_or(PortRange::NONE),
            replicas: json.control_service.into_iter().map(replica).collect(),
            routers: json.border_routers.into_iter().map(router).collect::<Result<_, String>>()?,
        };
        topology.check()?;
        Ok(topology)
    }
}

impl From<Topology> for TopologyJson {
    fn from(topology: Topology) -> TopologyJson {
        let interface = |i: Interface| {
            let json = InterfaceJson {
                underlay: UnderlayJson {
                    _provider: None,
                    local: i.local.to_string(),
                    remote: i.remote,
                },
                isd_as: i.isd_as,
                link_to: i.link_to,
                mtu: i.mtu,
                remote_interface_id: Some(i.remote_id).filter(|id| *id != 0),
                bfd: Some(i.bfd).filter(|bfd| *bfd != Bfd::default()),
                _bandwidth: IgnoredAny,
            };
            (i.id, json)
        };
        let router = |router: Router| {
            let interfaces = router.interfaces.into_iter().map(interface).collect();
            (
                router.name,
                RouterJson {
                    internal_addr: router.internal_addr,
                    _ctrl_addr: IgnoredAny,
                    interfaces,
                },
            )
        };
        let replica = |replica: Service| (replica.name, ServiceJson { addr: replica.addr });
        TopologyJson {
            isd_as: topology.isd_as,
            mtu: topology.mtu,
            attributes: topology.core.then_some(Attribute::Core).into_iter().collect(),
            dispatched_ports: Some(topology.dispatched_ports),
            control_service: topology.replicas.into_iter().map(replica).collect(),
            border_routers: topology.routers.into_iter().map(router).collect(),
            _timestamp: IgnoredAny,
            _timestamp_human: IgnoredAny,
            _test_dispatcher: IgnoredAny,
            _discovery: IgnoredAny,
            _hidden_lookup: IgnoredAny,
            _hidden_registration: IgnoredAny,
            _gateways: IgnoredAny,
        }
    }
}
