//! The configuration that a router runs on, and the sockets for it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use tessa_config::{Interface, Member, PortRange, Topology, read_text};
use tessa_ops::Pages;
use tessa_trust::ActId;
use tessa_trust::folder::Folder;
use tessa_underlay::{Agreements, Bundling, Socket, overhead};
use tessa_wire::HopKey;
use tessa_wire::status::StatusKey;

use super::Error;
use crate::table::{Keys, Table};
use crate::watch::MAX_LANES;

/// What one reading of the member's folder says.
#[derive(Clone)]
pub struct Setup {
    pub table: Arc<Table>,
    pub bundling: Bundling,
    /// The longest datagram on each link, by its far end.
    pub limits: Vec<(SocketAddr, u16)>,
    pub batch_wait: Duration,
    pub longest_batch_wait: Duration,
    pub is_core: bool,
    pub threads: usize,
    pub lane_ports: Option<PortRange>,
    name: String,
    member: Member,
    /// The topology's text, if one of this router's links has a zone. Its name stands only there.
    zoned: Option<String>,
    /// The last administrative act that it runs with.
    last_act: Option<ActId>,
}

impl Setup {
    pub fn read(member: &Member, name: &str) -> Result<Setup, Error> {
        Setup::read_after(None, member, name)
    }

    /// Refuses a folder that lacks the act that is `known`, or has keys that its acts have replaced.
    fn read_after(known: Option<&ActId>, member: &Member, name: &str) -> Result<Setup, Error> {
        let dir = &member.dir;
        let acts = Folder::new(dir.root()).acts_in_force()?;
        if known.is_some_and(|act| !acts.has(act)) {
            let problem = "is from before an act that this router runs with; in the member's own \
                           folder, run `tessa pki catch-up`, and export again";
            let (path, problem) = (dir.root().to_owned(), problem.to_owned());
            return Err(tessa_config::Error::Invalid { path, problem }.into());
        }
        let internal = dir.internal_key_path().exists().then(|| dir.internal_key()).transpose()?;
        let keys = Keys {
            current: HopKey::derive(dir.master0()?.as_bytes()),
            other: dir.master1()?.map(|master| HopKey::derive(master.as_bytes())),
            status: internal.map(|secret| StatusKey::new(secret.as_bytes())),
        };
        let links = member.topology.router(name).into_iter().flat_map(|router| &router.interfaces);
        let has_zones = links
            .flat_map(|link| [link.local, link.remote])
            .any(|addr| matches!(addr, SocketAddr::V6(addr) if addr.ip().is_unicast_link_local()));
        let zoned = has_zones.then(|| read_text(dir.topology())).transpose()?;
        Setup::new(member.clone(), name, keys, zoned, acts.last().map(|act| act.id.clone()))
    }

    /// Reads the folder again.
    pub fn reread(&self) -> Result<Setup, Error> {
        let member = Member::load(self.member.dir.root())?;
        if member.topology.isd_as != self.member.topology.isd_as {
            return Err(Error::NeedsRestart);
        }
        Setup::read_after(self.last_act.as_ref(), &member, &self.name)
    }

    pub fn has_zones(&self) -> bool {
        self.zoned.is_some()
    }

    /// The same for the devices that the links' zones name now, if those are others.
    pub fn rezoned(&self) -> Option<Setup> {
        let today: Topology = serde_json::from_str(self.zoned.as_ref()?).ok()?;
        let mut member = self.member.clone();
        let ours = member.topology.routers.iter_mut().filter(|router| router.name == self.name);
        let mut has_changed = false;
        for link in ours.flat_map(|router| &mut router.interfaces) {
            let now = today.interface(link.id)?;
            for pair in [(&mut link.local, now.local), (&mut link.remote, now.remote)] {
                if let (SocketAddr::V6(old), SocketAddr::V6(new)) = pair {
                    has_changed |= old.scope_id() != new.scope_id();
                    old.set_scope_id(new.scope_id());
                }
            }
        }
        let keys = has_changed.then(|| self.table.keys.clone())?;
        Setup::new(member, &self.name, keys, self.zoned.clone(), self.last_act.clone()).ok()
    }

    fn new(
        member: Member,
        name: &str,
        keys: Keys,
        zoned: Option<String>,
        last_act: Option<ActId>,
    ) -> Result<Setup, Error> {
        let Member { topology, settings, .. } = &member;
        let table = Table::new(topology, name, keys).ok_or_else(|| Error::UnknownRouter {
            name: name.to_owned(),
            known: topology.routers.iter().map(|router| router.name.clone()).collect(),
        })?;
        let limit = |Interface { id, remote, mtu, .. }: &Interface| {
            let most = settings.underlay_mtu - overhead(*remote);
            (*remote, if settings.wide_lines.contains(id) { most } else { most.min(*mtu) })
        };
        let node = settings.nodes.get(name);
        // A wait that grows is for a machine on which nodes outnumber the cores.
        let cores = available_parallelism().ok().filter(|_| !settings.batch_wait_grows);
        let usual_threads = cores.map_or(1, |cores| cores.get().min(MAX_LANES));
        Ok(Setup {
            limits: table.links.iter().filter_map(|link| link.interface()).map(limit).collect(),
            longest_batch_wait: settings.longest_batch_wait(),
            is_core: topology.core,
            table: Arc::new(table.with_lines(settings)),
            batch_wait: settings.batch_wait(),
            bundling: Bundling { enabled: settings.bundles, mtu: settings.underlay_mtu },
            threads: node.and_then(|node| node.threads).map_or(usual_threads, usize::from),
            lane_ports: node.and_then(|node| node.lane_ports),
            name: name.to_owned(),
            member,
            zoned,
            last_act,
        })
    }

    /// Moves the pages to their address. If that fails, they stay where they were.
    pub fn serve(&self, pages: &mut Pages) -> Result<(), Error> {
        let Some(addr) = self.member.metrics_addr(&self.name) else {
            pages.close();
            return Ok(());
        };
        pages.move_to(addr).map(drop).map_err(|cause| Error::Address { addr, cause })
    }

    pub fn agreements(&self) -> Arc<Agreements> {
        Arc::new(Agreements::new(self.bundling).with_limits(self.limits.iter().copied()))
    }

    /// The table's sockets. Those among `existing` are used again, with what waits in them; one
    /// whose address is needed for another peer is closed.
    pub fn open(&self, existing: &mut Vec<Arc<Socket>>) -> Result<Vec<Arc<Socket>>, Error> {
        let links = self.table.links.iter().filter_map(|link| link.interface());
        let wanted =
            [(self.table.addr, None)].into_iter().chain(links.map(|i| (i.local, Some(i.remote))));
        let mut opened: Vec<Arc<Socket>> = Vec::new();
        for (addr, peer) in wanted {
            let fits =
                |socket: &Arc<Socket>| (socket.local_addr(), socket.peer_addr()) == (addr, peer);
            if let Some(socket) = existing.iter().find(|socket| fits(socket)) {
                opened.push(socket.clone());
                continue;
            }
            existing.retain(|socket| socket.local_addr() != addr);
            let socket =
                peer.map_or_else(|| Socket::bind(addr), |peer| Socket::connect(addr, peer));
            opened.push(Arc::new(socket.map_err(|cause| Error::Address { addr, cause })?));
        }
        Ok(opened)
    }
}
