//! Echo and traceroute requests.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_path::Path;
use tessa_trust::Credentials;
use tessa_trust::alias::is_alias;
use tessa_underlay::HostSocket;
use tessa_wire::scmp::{Probe, ScmpError};
use tessa_wire::{Header, IfId, IsdAs, Packet, RawPath, ScionAddr, Scmp};

use super::claimant::Claimant;
use super::{OpenError, socket};

/// Tests one path. Its answers are not authenticated.
pub struct Pinger {
    socket: HostSocket,
    src: ScionAddr,
    dst: ScionAddr,
    path: RawPath,
    next_hop: SocketAddr,
    sequence: u16,
    /// Only behind NAT.
    claimant: Option<(Claimant, Clock)>,
}

/// What came back for one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The echo, and the round trip.
    Echo(Duration),
    /// A router's network and interface, and the round trip.
    Interface(IsdAs, IfId, Duration),
    /// A router in that network reported an error.
    Error(IsdAs, ScmpError),
    /// Nothing, in the time allowed.
    Silence,
}

impl Answer {
    fn after(self, round_trip: Duration) -> Answer {
        match self {
            Answer::Echo(_) => Answer::Echo(round_trip),
            Answer::Interface(isd_as, id, _) => Answer::Interface(isd_as, id, round_trip),
            other => other,
        }
    }

    fn is_final(self) -> bool {
        match self {
            Answer::Echo(_) | Answer::Interface(..) => true,
            Answer::Error(_, error) => !error.may_be_warning(),
            Answer::Silence => false,
        }
    }
}

impl Pinger {
    /// A socket for requests to `dst` over `path`, which leaves the member's network.
    pub fn open(member: &Member, dst: ScionAddr, path: &Path) -> Result<Pinger, OpenError> {
        let router = member.topology.router_of(path.first_egress());
        let router =
            router.ok_or_else(|| io::Error::other("the path leaves by no router of ours"))?;
        let (socket, address) = socket::open(member, None)?;
        let src = ScionAddr::new(member.topology.isd_as, address);
        let claimant = match is_alias(address.ip()) {
            true => socket::claimant(address, Credentials::of(member)?.installed_signer())?,
            false => None,
        };
        Ok(Pinger {
            socket,
            src,
            dst,
            path: path.raw().clone(),
            next_hop: router.internal_addr,
            sequence: 0,
            claimant: claimant.map(|it| (it, Clock::system())),
        })
    }

    /// Sends an echo request with `size` bytes of data.
    pub fn ping(&mut self, size: usize, timeout: Duration) -> io::Result<Answer> {
        let data = vec![0; size];
        self.ask(&self.path.clone(), |probe| Scmp::EchoRequest(probe, &data), timeout)
    }

    /// Asks the router of the path's `index`th interface to name itself. `None` past the last.
    pub fn trace(&mut self, index: usize, timeout: Duration) -> io::Result<Option<Answer>> {
        let path = self.path.traceroute_probes().into_iter().nth(index);
        path.map(|path| self.ask(&path, Scmp::TracerouteRequest, timeout)).transpose()
    }

    /// Asks the router at the path's end `count` times, one `interval` apart, without waiting for answers.
    /// Every SCION router answers that. Returns each request's answer.
    pub fn probe(
        &mut self,
        count: u16,
        interval: Duration,
        timeout: Duration,
    ) -> io::Result<Vec<Answer>> {
        let Some(path) = self.path.traceroute_probes().pop() else { return Ok(Vec::new()) };
        self.ask_often(&path, Scmp::TracerouteRequest, (count, interval), timeout)
    }

    fn ask<'a>(
        &mut self,
        path: &RawPath,
        request: impl Fn(Probe) -> Scmp<'a>,
        timeout: Duration,
    ) -> io::Result<Answer> {
        Ok(self.ask_often(path, request, (1, Duration::ZERO), timeout)?[0])
    }

    /// `timeout` runs from the last request.
    fn ask_often<'a>(
        &mut self,
        path: &RawPath,
        request: impl Fn(Probe) -> Scmp<'a>,
        (count, interval): (u16, Duration),
        timeout: Duration,
    ) -> io::Result<Vec<Answer>> {
        let began = Instant::now();
        while let Some((next_ask, false)) = self.claim()
            && let Some(left) = timeout.checked_sub(began.elapsed())
        {
            self.receive(left.min(next_ask), |_| {})?;
        }
        let (first, id) = (self.sequence.wrapping_add(1), self.src.port);
        let (mut asked, mut due) = (Vec::<(Instant, Answer)>::new(), Instant::now());
        loop {
            if asked.len() < count.into() && Instant::now() >= due {
                self.sequence = self.sequence.wrapping_add(1);
                let request = request(Probe { id, sequence: self.sequence });
                let header = Header::new(self.src, self.dst, path);
                self.socket.queue(self.next_hop, |out| header.write_scmp(out, &request));
                asked.push((Instant::now(), Answer::Silence));
                self.socket.flush();
                due = Instant::now() + if asked.len() < count.into() { interval } else { timeout };
            }
            let left = due.saturating_duration_since(Instant::now());
            if asked.len() == usize::from(count)
                && (left.is_zero() || asked.iter().all(|(_, answer)| answer.is_final()))
            {
                return Ok(asked.into_iter().map(|(_, answer)| answer).collect());
            }
            let wait = self.claim().map_or(left, |(next_ask, _)| left.min(next_ask));
            self.receive(wait, |bytes| {
                if let Some((probe, answer)) = read(bytes).filter(|(probe, _)| probe.id == id)
                    && let Some((sent, known)) =
                        asked.get_mut(usize::from(probe.sequence.wrapping_sub(first)))
                    && !known.is_final()
                {
                    *known = answer.after(sent.elapsed());
                }
            })?;
        }
    }

    /// Behind NAT, claims the alias. Returns how soon to do so again, and whether the path's router has bound it.
    fn claim(&mut self) -> Option<(Duration, bool)> {
        let (claimant, clock) = self.claimant.as_mut()?;
        let send = |router, word: &[u8]| self.socket.queue(router, |out| out.extend(word));
        let again = claimant.poll([self.next_hop].into_iter(), clock.mono(), send);
        self.socket.flush();
        Some((again - clock.mono(), claimant.is_bound_at(self.next_hop)))
    }

    /// Waits up to `timeout` for packets.
    fn receive(&mut self, timeout: Duration, mut each: impl FnMut(&[u8])) -> io::Result<()> {
        let mut readable = [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)];
        match ppoll(&mut readable, Some(timeout.into()), None) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        self.socket.receive(|via, bytes| {
            self.claimant.iter_mut().for_each(|(claimant, _)| claimant.hear(via, bytes));
            each(bytes);
        })?;
        Ok(())
    }
}

/// The request that `bytes` answer, and the answer, still without its round trip.
fn read(bytes: &[u8]) -> Option<(Probe, Answer)> {
    let round_trip = Duration::ZERO;
    let packet = Packet::parse(bytes).ok().filter(Packet::checksum_is_right)?;
    Some(match packet.scmp().ok()? {
        Scmp::EchoReply(about, _) => (about, Answer::Echo(round_trip)),
        Scmp::TracerouteReply(about, isd_as, id) => {
            (about, Answer::Interface(isd_as, id, round_trip))
        }
        Scmp::Error { error, quote } => {
            match Scmp::parse(Packet::parse(quote).ok()?.payload()).ok()? {
                Scmp::EchoRequest(about, _) | Scmp::TracerouteRequest(about) => {
                    (about, Answer::Error(packet.src_isd_as(), error))
                }
                _ => return None,
            }
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use tessa_underlay::Bundling;

    use super::*;

    const NEAR: IsdAs = IsdAs::new(1, 1);
    const DOWN: ScmpError = ScmpError::InterfaceDown { isd_as: NEAR, interface: 1 };

    /// Pings through a router that reports a link as down, and then perhaps hands over the echo.
    fn ping_past_a_notice(is_echoed: bool) -> Answer {
        let router = UdpSocket::bind("127.0.0.1:0").unwrap();
        let plain = Bundling { enabled: false, mtu: 1500 };
        let socket = HostSocket::bind("127.0.0.1:0".parse().unwrap(), plain).unwrap();
        let (host, next_hop) = (socket.local_addr(), router.local_addr().unwrap());
        let [src, dst] = [host, next_hop].map(|addr| ScionAddr::new(NEAR, addr));
        let (path, probe) = (RawPath::empty(), Probe { id: src.port, sequence: 1 });
        let packet = |src, dst, message| {
            let mut bytes = Vec::new();
            Header::new(src, dst, &path).write_scmp(&mut bytes, &message);
            bytes
        };
        let quote = &packet(src, dst, Scmp::EchoRequest(probe, &[]));
        router.send_to(&packet(dst, src, Scmp::Error { error: DOWN, quote }), host).unwrap();
        if is_echoed {
            router.send_to(&packet(dst, src, Scmp::EchoReply(probe, &[])), host).unwrap();
        }
        let mut pinger = Pinger { socket, src, dst, path, next_hop, sequence: 0, claimant: None };
        pinger.ping(0, Duration::from_secs(1)).unwrap()
    }

    #[test]
    fn a_link_is_reported_as_down_only_if_no_echo_follows() {
        assert!(matches!(ping_past_a_notice(true), Answer::Echo(_)));
        assert_eq!(ping_past_a_notice(false), Answer::Error(NEAR, DOWN));
    }
}
