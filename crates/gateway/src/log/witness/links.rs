//! A log's connections to its member's replicas, and the marks that it sends on them.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use tessa_clock::{Clock, Mono};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, links_message};
use tessa_proto::tessa::witness::WitnessMessage;
use tessa_proto::tessa::witness::witness_message::Kind;
use tessa_rpc::HostLink;
use tessa_store::{Mark, MarkKey};

use crate::log::{LogId, Position, Seq};

/// A replica that sends so many other messages in a row is left, since each commit waits while they are read.
const MAX_UNASKED: usize = 1024;
/// The same for one that answers more than it was asked. So many answers may be owed at most.
const MAX_OWED: usize = 64;
/// The number in the mark of a lone log that has been replaced. Its digest is the start of the copy's id, or of its own
/// if a group goes on under that.
pub(super) const REPLACED: Seq = Seq::MAX;
/// From one question, or one mark that is to be saved, to the next on the same connection.
const ASK_GAP: Duration = Duration::from_secs(1);
/// The same while nothing changes. It keeps the connection alive, and shows a twin that has run ahead.
const IDLE_GAP: Duration = Duration::from_secs(20);
const CONNECT_GAP: Duration = Duration::from_millis(250);
/// An idle log's mark is signed anew after so long, and so never expires.
const RENEW_AFTER: Duration = Duration::from_secs(24 * 3600);

pub(in crate::log) struct Links {
    key: MarkKey,
    /// The number and digest of its last record.
    last: Option<(Seq, [u8; 8])>,
    /// Their mark, once a replica has needed it.
    mark: Option<Mark>,
    /// The mark that ends the original whose place it has taken.
    ending: Option<Mark>,
    replicas: Vec<Replica>,
    /// The last record that a majority is known to have the mark of.
    saved: Seq,
    clock: Clock,
}

struct Replica {
    addr: SocketAddr,
    link: Option<HostLink>,
    stage: Stage,
    /// When it was last called or sent something that it must answer.
    asked_at: Option<Mono>,
    /// How many more messages it may send.
    answers_owed: usize,
    /// What it has not called saved yet.
    owes_own: bool,
    owes_ending: bool,
}

/// How far a connection has come.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked,
    /// It has said what it holds itself.
    Reading,
    /// The log has all that a majority knows of. No mark is sent before, since it could replace one that says otherwise.
    Agreed,
    /// It is of an earlier release, or cannot be reached.
    Absent,
}

/// What a replica has said. The log must have the record of any `mark`.
pub(in crate::log) struct Word {
    pub mark: Option<Mark>,
    replica: usize,
    kind: Kind,
}

impl Links {
    /// For the log `id`, which has come as far as `last`.
    pub fn new(secret: &[u8], id: LogId, last: Option<(Seq, [u8; 8])>) -> Links {
        let (key, clock) = (MarkKey::derive(secret, &id.name()), Clock::system());
        Links { key, last, mark: None, ending: None, replicas: Vec::new(), saved: 0, clock }
    }

    fn mark(&mut self) -> Option<Mark> {
        let (number, digest) = self.last?;
        let sign = || self.key.sign(number, digest, self.clock.now().wall);
        Some(self.mark.get_or_insert_with(sign).clone())
    }

    /// Its mark, if any replica is to have that.
    fn mark_to_send(&mut self) -> Option<Mark> {
        self.is_agreed().then(|| self.mark())?
    }

    /// Tells the replicas that this `copy` has replaced its `original`, unless they are being told so already.
    pub fn end(&mut self, secret: &[u8], original: LogId, copy: LogId) {
        if self.ending.is_none() {
            let key = MarkKey::derive(secret, &original.name());
            let ending = self.ending.insert(key.sign(REPLACED, copy.name(), self.clock.now().wall));
            for replica in self.replicas.iter_mut().filter(|it| it.stage == Stage::Agreed) {
                replica.owes_ending = true;
                replica.send(Kind::Save(ending.bytes().clone()));
            }
        }
    }

    /// Writes a record's mark to the replicas' sockets, and waits for nothing.
    pub fn tell(&mut self, Position { seq, digest, .. }: Position) {
        (self.last, self.mark) = (Some((seq, digest)), None);
        let mark = self.mark_to_send();
        for replica in &mut self.replicas {
            replica.owes_own = true;
            if let Some(mark) = mark.as_ref().filter(|_| replica.stage == Stage::Agreed) {
                replica.send(Kind::Tell(mark.bytes().clone()));
            }
        }
    }

    pub fn saved(&self) -> Seq {
        self.saved
    }

    pub fn is_own(&self, mark: &Mark) -> bool {
        self.last == Some((mark.number(), mark.digest()))
    }

    /// Whether a majority has been heard, or none can be.
    pub fn has_heard_all(&self) -> bool {
        self.is_agreed() || self.replicas.iter().all(|it| it.stage == Stage::Absent)
    }

    /// Whether any replica is being told of each commit.
    pub fn is_agreed(&self) -> bool {
        self.replicas.iter().any(|it| it.stage == Stage::Agreed)
    }

    /// Whether one is to be called now. The member may have others by then.
    pub fn is_to_connect(&self) -> bool {
        let now = self.clock.mono();
        self.replicas.is_empty()
            || self.replicas.iter().any(|it| it.link.is_none() && it.due() <= now)
    }

    pub fn set_replicas(&mut self, addrs: &[SocketAddr]) {
        self.replicas.retain(|it| addrs.contains(&it.addr));
        for &addr in addrs {
            if self.replicas.iter().all(|it| it.addr != addr) {
                self.replicas.push(Replica::new(addr));
            }
        }
    }

    /// Calls and asks as is due, and returns for how long there is nothing else to send.
    pub fn ask(&mut self, epoll: &Epoll) -> Duration {
        let now = self.clock.now();
        self.mark.take_if(|it| it.date() + RENEW_AFTER < now.wall);
        let own = self.mark_to_send();
        for replica in self.replicas.iter_mut().filter(|it| it.due() <= now.mono) {
            replica.asked_at = Some(now.mono);
            let ending = self.ending.as_ref().filter(|_| replica.owes_ending);
            match ending.or(own.as_ref()) {
                _ if replica.link.is_none() => replica.connect(epoll, &self.key),
                Some(mark) if replica.stage == Stage::Agreed => {
                    replica.send(Kind::Save(mark.bytes().clone()));
                }
                _ => replica.send(question(&self.key)),
            }
        }
        let due = self.replicas.iter().map(Replica::due).min().unwrap_or(Mono::NEVER);
        (due - now.mono).min(ASK_GAP)
    }

    /// Has the last mark saved, before a stop.
    pub fn take_leave(&mut self) {
        if let Some(mark) = self.mark_to_send() {
            let told =
                self.replicas.iter_mut().filter(|it| it.stage == Stage::Agreed && it.owes_own);
            told.for_each(|replica| replica.send(Kind::Save(mark.bytes().clone())));
        }
    }

    /// The next thing that a replica has said of this log. Each is to be [agreed](Self::agree) to.
    pub fn hear(&mut self) -> Option<Word> {
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            while let Some(kind) = replica.receive() {
                let mark = match &kind {
                    Kind::Held(it) | Kind::Read(it) | Kind::Saved(it) => Mark::verify(it),
                    Kind::Refused(why) => {
                        let addr = replica.addr;
                        tracing::warn!(%addr, why, "a replica does not keep this log's position");
                        (replica.owes_own, replica.owes_ending) = (false, false);
                        continue;
                    }
                    _ => {
                        replica.close();
                        continue;
                    }
                };
                match mark {
                    Some(mark) if mark.key() != self.key.public() => {
                        let ending = self.ending.as_ref().filter(|_| replica.owes_ending);
                        if ending.is_some_and(|it| it.key() == mark.key()) {
                            (replica.owes_ending, replica.asked_at) = (false, None);
                        }
                    }
                    mark => return Some(Word { mark, replica: index, kind }),
                }
            }
        }
        None
    }

    /// The log has what the replica has said.
    pub fn agree(&mut self, Word { mark, replica, kind }: Word) {
        let own = matches!(kind, Kind::Read(_)).then(|| self.mark()).flatten();
        let (replica, number) = (&mut self.replicas[replica], mark.map_or(0, |it| it.number()));
        match kind {
            Kind::Held(_) if replica.stage != Stage::Agreed => replica.stage = Stage::Reading,
            Kind::Read(_) if replica.stage != Stage::Agreed => {
                (replica.stage, replica.asked_at) = (Stage::Agreed, None);
                (replica.owes_own, replica.owes_ending) = (own.is_some(), self.ending.is_some());
                // The ending goes first to be saved, and this must not wait for that.
                own.iter().for_each(|it| replica.send(Kind::Tell(it.bytes().clone())));
            }
            Kind::Saved(_) => {
                replica.owes_own = self.last.is_some_and(|(own, _)| own > number);
                self.saved = self.saved.max(number);
            }
            _ => {}
        }
    }
}

impl Replica {
    fn new(addr: SocketAddr) -> Replica {
        let (link, asked_at, answers_owed, owes_own, owes_ending) = Default::default();
        Replica { addr, link, stage: Stage::Asked, asked_at, answers_owed, owes_own, owes_ending }
    }

    fn due(&self) -> Mono {
        let gap = match self.stage {
            _ if self.link.is_none() => CONNECT_GAP,
            Stage::Agreed if self.owes_own || self.owes_ending => ASK_GAP,
            Stage::Asked | Stage::Reading => ASK_GAP,
            Stage::Agreed | Stage::Absent => IDLE_GAP,
        };
        self.asked_at.map_or(Mono(0), |at| at + gap)
    }

    fn connect(&mut self, epoll: &Epoll, key: &MarkKey) {
        let open = || {
            let link = HostLink::connect(self.addr)?;
            let flags = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLET;
            epoll.add(&link, EpollEvent::new(flags, 0))?;
            io::Result::Ok(link)
        };
        self.link = open().ok();
        self.stage = if self.link.is_some() { Stage::Asked } else { Stage::Absent };
        self.send(question(key));
        // An earlier release skips that and answers this, so a start need not wait for it.
        let clock = links_message::Kind::ClockQuestion(Default::default());
        self.link
            .iter_mut()
            .for_each(|it| it.send(Body::Links(LinksMessage { kind: Some(clock.clone()) })));
    }

    fn send(&mut self, kind: Kind) {
        let Some(link) = &mut self.link else { return };
        let answers = match kind {
            Kind::Ask(_) => 2,
            Kind::Save(_) => 1,
            _ => 0,
        };
        self.answers_owed = (self.answers_owed + answers).min(MAX_OWED);
        link.send(Body::Witness(WitnessMessage { kind: Some(kind) }));
        if link.flush().is_err() {
            self.close();
        }
    }

    fn receive(&mut self) -> Option<Kind> {
        for _ in 0..MAX_UNASKED {
            let link = self.link.as_mut()?;
            match link.flush().and_then(|()| link.receive()) {
                Ok(Some(Body::Witness(WitnessMessage { kind: Some(kind) }))) => {
                    let Some(owed) = self.answers_owed.checked_sub(1) else { break };
                    self.answers_owed = owed;
                    return Some(kind);
                }
                Ok(Some(_)) if self.stage == Stage::Asked => self.stage = Stage::Absent,
                Ok(Some(_)) => {}
                Ok(None) => return None,
                Err(_) => self.close(),
            }
        }
        self.close();
        None
    }

    fn close(&mut self) {
        (self.link, self.stage, self.answers_owed) = (None, Stage::Absent, 0);
    }
}

fn question(key: &MarkKey) -> Kind {
    Kind::Ask(Bytes::copy_from_slice(key.public()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use nix::sys::epoll::{EpollCreateFlags, EpollTimeout};
    use tessa_clock::Wall;

    use super::*;

    const ID: LogId = LogId([1; 16]);

    /// Links that have asked one replica, which has then sent all of `said` in one write.
    fn told(said: &[Kind]) -> (Links, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut links, epoll) =
            (Links::new(b"secret", ID, None), Epoll::new(EpollCreateFlags::empty()).unwrap());
        links.set_replicas(&[listener.local_addr().unwrap()]);
        links.ask(&epoll);
        let (mut replica, _) = listener.accept().unwrap();
        let frames = said.iter().cloned().map(|kind| {
            tessa_rpc::frame::encode(Body::Witness(WitnessMessage { kind: Some(kind) }))
        });
        replica.write_all(&Vec::from_iter(frames).concat()).unwrap();
        let mut event = [EpollEvent::empty()];
        while !event[0].events().contains(EpollFlags::EPOLLIN) {
            epoll.wait(&mut event, EpollTimeout::NONE).unwrap();
        }
        (links, replica)
    }

    #[test]
    fn a_replica_that_answers_more_than_it_was_asked_is_left() {
        let mark = |name: &[u8]| MarkKey::derive(b"secret", name).sign(1, [0; 8], Wall(1));
        let [own, other] = [mark(&ID.name()), mark(b"other")].map(|it| it.bytes().clone());
        for kind in [Kind::Refused("no".into()), Kind::Held(other), Kind::Held(own)] {
            for (count, is_left) in [(2, false), (3, true), (100, true)] {
                let (mut links, _replica) = told(&vec![kind.clone(); count]);
                assert!(std::iter::from_fn(|| links.hear()).count() <= 2);
                assert_eq!(links.replicas[0].link.is_none(), is_left, "{count} of {kind:?}");
            }
        }
    }

    #[test]
    fn a_commit_is_signed_only_once_a_replica_is_to_be_told() {
        let (mut links, _replica) = told(&[Kind::Read(Bytes::new())]);
        let position = |seq| Position { log: ID, seq, digest: [0; 8] };
        links.tell(position(1));
        assert_eq!(links.mark, None);
        let word = links.hear().unwrap();
        links.agree(word);
        assert_eq!(links.mark.as_ref().map(Mark::number), Some(1));
        links.tell(position(2));
        assert_eq!(links.mark.as_ref().map(Mark::number), Some(2));
    }
}
