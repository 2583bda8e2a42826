//! Whether a router runs, asked in a way that every SCION router answers, whatever its links' state.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_config::{Member, Router};
use tessa_wire::scmp::{Probe, Problem, ScmpError};
use tessa_wire::{Header, HopField, HopKey, InfoField, Packet, RawPath, ScionAddr, Scmp};

/// A router is in the member's own network, so this is many round trips.
const PATIENCE: Duration = Duration::from_millis(500);
pub(crate) const TRIES: usize = 4;

/// What a router made of a request to name its first interface.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reply {
    Runs,
    /// It refused a hop field made with this folder's forwarding key.
    RefusesKey,
    /// Nothing came back.
    Silence,
}

/// `None` if it cannot be asked. A folder with no forwarding key gets an answer too: the error about its hop field.
pub(crate) fn ask(member: &Member, router: &Router, now: Wall) -> Option<Reply> {
    let master = member.dir.master0().ok();
    let key = master.as_ref().map_or(HopKey::new([0; 16]), |it| HopKey::derive(it.as_bytes()));
    let link = router.interfaces.first()?;
    let info =
        InfoField { peer: false, cons_dir: true, seg_id: 0, timestamp: now.as_secs() as u32 };
    let hops = [key.hop(&info, u8::MAX, 0, link.id), HopField::new(0, 0, 0, [0; 6])];
    let path = RawPath::scion(&[(info, hops)]).ok()?.traceroute_probes().into_iter().next()?;

    let socket = connect(router).ok()?;
    let src = ScionAddr::new(member.topology.isd_as, socket.local_addr().ok()?);
    let mut request = Vec::new();
    Header::new(src, ScionAddr::control(link.isd_as, 0), &path)
        .write_scmp(&mut request, &Scmp::TracerouteRequest(Probe { id: src.port, sequence: 0 }));
    let mut reply = [0; 1500];
    let len = (0..TRIES).find_map(|_| socket.send(&request).and(socket.recv(&mut reply)).ok());
    let Some(len) = len else { return Some(Reply::Silence) };
    Some(match Packet::parse(&reply[..len]).ok()?.scmp().ok()? {
        Scmp::Error {
            error: ScmpError::ParameterProblem { problem: Problem::MAC, .. }, ..
        } if master.is_some() => Reply::RefusesKey,
        _ => Reply::Runs,
    })
}

pub(crate) fn connect(router: &Router) -> io::Result<UdpSocket> {
    let any: IpAddr = match router.internal_addr.ip() {
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(router.internal_addr)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    Ok(socket)
}
