//! A [`Directory`] with real connections to the member's replicas.

use std::io;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::time::ClockId;
use tessa_clock::{Clock, Mono, Now};
use tessa_config::{Service, Topology};
use tessa_path::Policy;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::LinksMessage;
use tessa_proto::tessa::links::links_message::Kind;
use tessa_rpc::HostLink;
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

use super::silences::Silences;
use super::skew::Skew;
use super::{Directory, Event, Found, NoPaths, Options, Output};

/// Messages read from one replica in one call of [`Client::drive`].
const MESSAGES_PER_DRIVE: usize = 16;

/// The same once they may have waited this long. New roots may wait behind much else, and must be known before
/// the next message is sent.
const MESSAGES_AFTER_PAUSE: usize = 16_384;
const PAUSE: Duration = Duration::from_secs(1);

/// A replica whose waiting messages take more processor time than this is left. Subscribing afresh
/// brings only what the host lacks.
const LONGEST_READ: Duration = Duration::from_millis(400);

/// How long [`Client::find`] waits for more paths once it has some, or for the map: enough for two
/// wider lookups.
const WIDER_WAIT: Duration = Duration::from_secs(3);

/// How long [`Client::find`] waits for a detour: enough to look past the servers' caches.
const DETOUR_WAIT: Duration = Duration::from_secs(1);

/// It never blocks. Call [`Client::drive`] after using the directory, whenever the descriptor is
/// readable, and at the deadline that the last call returned.
pub struct Client {
    directory: Directory,
    connections: Vec<Connection>,
    /// Gathers the connections into one descriptor. Edge-triggered.
    epoll: Epoll,
    /// When it last had nothing left to read.
    drained: Mono,
    skew: Skew,
    silences: Silences,
}

struct Connection {
    addr: SocketAddr,
    link: Option<HostLink>,
    /// The socket may have more to read.
    readable: bool,
}

impl Connection {
    fn closed(addr: SocketAddr) -> Connection {
        Connection { addr, link: None, readable: false }
    }
}

impl Client {
    /// Connects to the replicas of `topology` when it is first driven.
    pub fn open(
        topology: &Topology,
        trust: TrustStore,
        options: Options,
        now: Now,
    ) -> io::Result<Client> {
        Ok(Client {
            directory: Directory::new(topology, trust, options, fastrand::u64(..), now),
            connections: topology
                .replicas
                .iter()
                .map(|replica| Connection::closed(replica.addr))
                .collect(),
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            drained: now.mono,
            skew: Skew::default(),
            silences: Silences::new(now.mono),
        })
    }

    /// See [`Directory::on_topology`].
    pub fn on_topology(&mut self, topology: &Topology, now: Now) {
        let mut old = std::mem::take(&mut self.connections).into_iter();
        let keep_or_replace = |replica: &Service| {
            let same = old.next().filter(|connection| connection.addr == replica.addr);
            same.unwrap_or(Connection::closed(replica.addr))
        };
        self.connections = topology.replicas.iter().map(keep_or_replace).collect();
        self.directory.on_topology(topology, now);
    }

    /// Whether a replica has lately told a time that agrees with the wall clock.
    pub fn is_clock_confirmed(&self, now: Now) -> bool {
        self.skew.is_confirmed(now)
    }

    /// Those of [`Directory::alarms`], and a clock that disagrees with the replicas'.
    pub fn alarms(&self, now: Now) -> impl Iterator<Item = String> + use<> {
        self.directory.alarms(now).chain(self.skew.alarm(now))
    }

    /// When this replica was last found not to have replied to a question that had left 2 s before.
    /// That is judged at the socket, so this host's own waits for a processor do not count.
    pub fn last_silence(&self, replica: usize) -> Option<Mono> {
        self.silences.last(replica)
    }

    /// Reads, polls the directory and writes. Returns when to be called again at the latest.
    pub fn drive(&mut self, now: Now) -> Mono {
        self.wait(EpollTimeout::ZERO);
        let mut again = false;
        for replica in 0..self.connections.len() {
            let read = self.read(replica, now);
            if read.is_err() || !self.connections[replica].readable {
                let asked = self.directory.fetcher.client.oldest_asked(replica);
                self.silences.on_drained(replica, asked, now.mono);
            }
            if let Err(error) = read {
                self.fail(replica, &error, now);
            }
            again |= self.connections[replica].readable;
        }
        if !again {
            self.drained = now.mono;
        }
        let mut deadline = self.directory.poll(now);
        let mut failed = Vec::new();
        while let Some(output) = self.directory.next_output() {
            failed.extend(self.carry_out(output, now).err());
        }
        if self.skew.begin_round(now) {
            let links = self.connections.iter_mut().flat_map(|it| &mut it.link);
            links.for_each(|link| link.send(Skew::question(now.mono)));
        }
        for (replica, connection) in self.connections.iter_mut().enumerate() {
            let flushed = connection.link.as_mut().map_or(Ok(()), HostLink::flush);
            failed.extend(flushed.err().map(|error| (replica, error)));
        }
        for (replica, error) in &failed {
            self.fail(*replica, error, now);
        }
        for replica in 0..self.connections.len() {
            let asked = self.directory.fetcher.client.oldest_asked(replica);
            if asked != Mono::NEVER {
                self.silences.on_written(now.mono);
            }
            let limit = Some(self.silences.limit(asked)).filter(|&it| now.mono < it);
            deadline = deadline.min(limit.unwrap_or(Mono::NEVER));
        }
        if again || !failed.is_empty() { now.mono } else { deadline }
    }

    /// Blocks until the paths to `dst` are known, for programs that need them once. Other events
    /// are dropped. Servers that are busy or silent are tried until `timeout`, but a detour is
    /// waited for only briefly.
    pub fn find(
        &mut self,
        dst: IsdAs,
        policy: &Policy,
        clock: &Clock,
        timeout: Duration,
    ) -> Result<Found, NoPaths> {
        let (wanted, mut until) = (self.want(dst, policy, clock.now()), clock.mono() + timeout);
        let (mut best, mut done) = (Err(NoPaths::NoReply), false);
        while !done && let Some(event) = self.wait_for_event(clock, until) {
            (done, best) = match event {
                Event::Paths { route, paths, settled } if route == wanted => (settled, Ok(paths)),
                Event::NoPaths { route, why } if route == wanted => (!why.is_transient(), Err(why)),
                _ => continue,
            };
            let requests = self.routes.get(wanted).and_then(|it| it.requests.as_ref());
            let awaits_lists = requests.is_some_and(|it| it.awaits_lists());
            if best.as_ref().is_err_and(NoPaths::awaits_detour) {
                until =
                    until.min(clock.mono() + if awaits_lists { WIDER_WAIT } else { DETOUR_WAIT });
            } else if best.is_ok() {
                until = until.min(clock.mono() + WIDER_WAIT);
            }
        }
        let is_partial = self.is_partial(wanted);
        self.release(wanted);
        best.map(|paths| Found { paths, is_partial })
    }

    /// Drives the directory until it has an event, or until `until`. For programs that have
    /// nothing else to wait for.
    pub fn wait_for_event(&mut self, clock: &Clock, until: Mono) -> Option<Event> {
        let mut deadline = Mono(0);
        loop {
            match self.directory.next_event() {
                Some(Event::Lookup(attempt)) => {
                    return Some(Event::Lookup(self.hand_over(attempt, clock.now())));
                }
                Some(event) => return Some(event),
                None => {}
            }
            let now = clock.mono();
            if now >= until {
                return None;
            }
            let millis = (deadline.min(until) - now).as_micros().div_ceil(1_000);
            self.wait(EpollTimeout::try_from(millis).unwrap_or(EpollTimeout::MAX));
            deadline = self.drive(clock.now());
        }
    }

    fn wait(&mut self, timeout: EpollTimeout) {
        let mut events = [EpollEvent::empty(); 8];
        // It fails only when a signal interrupts it, and every caller comes back.
        let count = self.epoll.wait(&mut events, timeout).unwrap_or(0);
        for event in &events[..count] {
            self.connections[event.data() as usize].readable = true;
        }
    }

    fn read(&mut self, replica: usize, now: Now) -> io::Result<()> {
        let Connection { addr, link, readable } = &mut self.connections[replica];
        let is_behind = now.mono - self.drained >= PAUSE;
        let mut began = None;
        for _ in 0..if is_behind { MESSAGES_AFTER_PAUSE } else { MESSAGES_PER_DRIVE } {
            let body = link.as_mut().filter(|_| *readable).map_or(Ok(None), HostLink::receive)?;
            let Some(body) = body else {
                *readable = false;
                break;
            };
            let spent = processor_time()?;
            if spent - *began.get_or_insert(spent) > LONGEST_READ {
                tracing::warn!(%addr, "a replica sends more than this host can read");
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
            match body {
                Body::Links(LinksMessage { kind: Some(Kind::ClockAnswer(answer)) }) => {
                    self.skew.on_answer(replica, &answer, now.mono)
                }
                body => self.directory.on_message(replica, body, now),
            }
        }
        // Only a line that the host has to wait for excuses a late answer.
        if !*readable && link.as_mut().is_some_and(HostLink::take_progress) {
            self.directory.on_progress(replica, now);
        }
        Ok(())
    }

    fn carry_out(&mut self, output: Output, now: Now) -> Result<(), (usize, io::Error)> {
        let (Output::Connect(replica) | Output::Send(replica, _) | Output::Close(replica)) = output;
        let Some(Connection { addr, link, .. }) = self.connections.get_mut(replica) else {
            return Ok(());
        };
        match (output, link.as_mut()) {
            (Output::Connect(_), _) => {
                let flags = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLET;
                let opened = HostLink::connect(*addr).map_err(|error| (replica, error))?;
                let added = self.epoll.add(&opened, EpollEvent::new(flags, replica as u64));
                added.map_err(|error| (replica, error.into()))?;
                link.insert(opened).send(Skew::question(now.mono));
            }
            (Output::Send(_, body), Some(link)) => link.send(body),
            (Output::Send(..), None) => {}
            (Output::Close(_), _) => *link = None,
        }
        Ok(())
    }

    fn fail(&mut self, replica: usize, error: &io::Error, now: Now) {
        let connection = &mut self.connections[replica];
        tracing::debug!(addr = %connection.addr, %error, "the connection to a replica ended");
        (connection.link, connection.readable) = (None, false);
        self.directory.on_closed(replica, now);
    }
}

/// This thread's. Neither a pause nor a busy machine adds to it.
fn processor_time() -> io::Result<Duration> {
    Ok(ClockId::CLOCK_THREAD_CPUTIME_ID.now()?.into())
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.0.as_fd()
    }
}

impl Deref for Client {
    type Target = Directory;
    fn deref(&self) -> &Directory {
        &self.directory
    }
}

impl DerefMut for Client {
    fn deref_mut(&mut self) -> &mut Directory {
        &mut self.directory
    }
}
