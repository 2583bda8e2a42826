//! The sockets of one thread's lanes.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tessa_config::PortRange;
use tessa_underlay::{Agreements, Socket, SocketPair};

use crate::table::{INTERNAL, Table};
use crate::watch::LanePorts;

pub struct Ports {
    table: Arc<Table>,
    agreements: Arc<Agreements>,
    /// `None` lets the kernel choose.
    range: Option<PortRange>,
    /// By index.
    pub open: BTreeMap<usize, Arc<Socket>>,
    /// Since [`after`](Self::after) was last called.
    pub have_changed: bool,
    has_warned: bool,
}

impl Ports {
    pub fn new(
        table: Arc<Table>,
        agreements: Arc<Agreements>,
        range: Option<PortRange>,
        open: Vec<(usize, Arc<Socket>)>,
    ) -> Ports {
        for (at, socket) in &open {
            if let Some((lane, link)) = socket.peer_addr().zip(table.lane_link(*at)) {
                agreements.limit_like(lane, Some(table.links[link].route.remote));
            }
        }
        Ports {
            table,
            agreements,
            range,
            open: BTreeMap::from_iter(open),
            have_changed: false,
            has_warned: false,
        }
    }

    /// The router's `own` sockets, and then the lanes'. The internal one fills the places that nothing uses.
    pub fn after(&mut self, own: &[Arc<Socket>]) -> Vec<Arc<Socket>> {
        self.have_changed = false;
        let mut all = own.to_vec();
        for (at, socket) in self.open.iter().filter(|(_, socket)| socket.peer_addr().is_some()) {
            all.resize(*at, own[INTERNAL].clone());
            all.push(socket.clone());
        }
        all
    }

    fn bind(&self, mut addr: SocketAddr) -> io::Result<Socket> {
        for port in self.range.map_or(0..=0, PortRange::ports) {
            addr.set_port(port);
            match Socket::bind(addr) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                Ok(socket) if self.table.needs_port(socket.local_addr().port()) => {}
                other => return other,
            }
        }
        Err(io::Error::other("no port of lane_ports is free"))
    }

    fn warn(&mut self, error: &io::Error) {
        if self.range != Some(PortRange::NONE) && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "cannot open a lane, so its packets take the link's own ports");
        }
    }
}

impl LanePorts for Ports {
    fn open(&mut self, at: usize, near: SocketAddr) -> Option<u16> {
        let socket = self.bind(near).inspect_err(|error| self.warn(error)).ok()?;
        let port = socket.local_addr().port();
        self.open.insert(at, Arc::new(socket));
        Some(port)
    }

    fn connect(&mut self, lane: SocketPair, link: SocketPair) -> bool {
        let socket = self.open[&lane.socket].towards(lane.remote);
        let Ok(socket) = socket.inspect_err(|error| self.warn(error)) else { return false };
        self.close(lane.socket);
        self.agreements.limit_like(lane.remote, Some(link.remote));
        self.open.insert(lane.socket, Arc::new(socket));
        true
    }

    fn close(&mut self, at: usize) {
        if let Some(peer) = self.open.remove(&at).and_then(|socket| socket.peer_addr()) {
            self.agreements.limit_like(peer, None);
        }
        self.have_changed = true;
    }
}
