//! What many runs share: a topology, each member's configuration, and keys.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessa_clock::Wall;
use tessa_config::{Member, Secret};
use tessa_control::{Credentials, Setup};
use tessa_trust::Domain;
use tessa_wire::{IfId, Isd, IsdAs};

use super::keys;
use crate::layout::Underlay;
use crate::{LabDir, Layout, Scenario, Topology, provision};

/// A network that is ready to be simulated.
pub struct Blueprint {
    /// Its members and links.
    pub topology: Topology,
    /// Each member's configuration, in the order of their ISD-AS.
    pub members: Vec<Member>,
    pub(super) domains: BTreeMap<Isd, Domain>,
    /// Stands for every forwarding key and internal key.
    pub(super) secret: Secret,
    /// What its keys follow from, those of later rollovers too.
    pub(super) seed: Option<u64>,
    slots: BTreeMap<(IsdAs, IfId), usize>,
}

impl Blueprint {
    /// The true time at which every run begins.
    pub const START: Wall = Wall::from_secs(1_800_000_000);

    /// Configures the members as a lab would, and makes their keys.
    pub fn new(topology: Topology, segment_lifetime: Duration) -> Result<Arc<Blueprint>> {
        Blueprint::with_keys(topology, segment_lifetime, None)
    }

    /// The same. With a `seed`, keys and signatures follow from it, so that a run can be repeated
    /// byte for byte; signing is then slower.
    pub fn with_keys(
        topology: Topology,
        segment_lifetime: Duration,
        seed: Option<u64>,
    ) -> Result<Arc<Blueprint>> {
        let scenario = Scenario {
            segment_lifetime_s: segment_lifetime.as_secs() as u32,
            ..Scenario::idle(topology)
        };
        let mut layout = Layout::unplaced(&scenario, Vec::new(), Underlay::default());
        let mut addresses =
            (0x0a00_0001..).map(|ip| SocketAddr::from((Ipv4Addr::from_bits(ip), 31_000)));
        layout.nodes.iter_mut().zip(&mut addresses).for_each(|(node, addr)| node.addr = addr);
        layout.end_addrs = addresses.take(2 * layout.topology.links.len()).collect();

        let new_key = &mut keys::maker(seed.map(|seed| ("network", seed)));
        Ok(Arc::new(Blueprint {
            members: provision::members(&LabDir::new(Path::new("/simulated"))?, &layout),
            domains: provision::found(
                &scenario,
                new_key,
                Blueprint::START - Duration::from_secs(10),
            )?,
            seed,
            secret: Secret::from_bytes(*b"simulated secret"),
            slots: layout.topology.ends().map(|(slot, end)| ((end.isd_as, end.id), slot)).collect(),
            topology: layout.topology,
        }))
    }

    /// A member's place in [`Blueprint::members`]. Panics if there is none.
    pub fn member_index(&self, isd_as: IsdAs) -> usize {
        self.members
            .binary_search_by_key(&isd_as, |member| member.topology.isd_as)
            .expect("a member")
    }

    /// The number of a link end: twice the link's place in the topology, plus 1 for its second end.
    pub fn slot(&self, isd_as: IsdAs, interface: IfId) -> Option<usize> {
        self.slots.get(&(isd_as, interface)).copied()
    }

    /// A member's keys and the trust material in its folder.
    pub fn credentials(&self, isd_as: IsdAs) -> tessa_trust::Credentials {
        self.domains[&isd_as.isd()].credentials(isd_as)
    }

    pub(super) fn setup(&self, member: Member) -> Setup {
        let isd_as = member.topology.isd_as;
        let authority = self.domains[&isd_as.isd()].authority(isd_as).cloned();
        let credentials = Credentials {
            member: self.credentials(isd_as),
            authority,
            names: Vec::new(),
            said_services: None,
        };
        Setup {
            member,
            master_key: self.secret.clone(),
            internal_key: self.secret.clone(),
            credentials,
        }
    }
}
