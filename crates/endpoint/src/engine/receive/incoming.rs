//! One incoming session: its clock, its way back, and the receipts that it owes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::notice::Load;
use tessa_wire::{IsdAs, PathType, RawPath};

use super::Arrival;
use super::inbox::Inbox;
use super::recent::Recent;
use super::register::Register;
use crate::engine::outbox::{Outbox, Way};
use crate::engine::{LINGER, SENDER_IDLE};
use crate::packet::{Answer, Chunk, Kind, Note, Prefix, Receipt, SAFE_MTU, Verdict};
use crate::protocol::LEAST_ROOM;
use crate::session::{Authority, Keys, TAG_LEN, millis};
use crate::{Address, EndpointId, Networks, Reply};

/// The paths whose networks a session remembers. A sender leaves them out only on the path that it has named last, so
/// those are kept that the highest packet numbers have named. Slower copies of earlier packets then push none out.
const KNOWN_PATHS: usize = 8;
/// The most verdicts in a goodbye, and the most replies. A sender that misses one asks.
const GOODBYE_NOTES: usize = 4 * Note::PER_PACKET;
/// A caller that waits for its reply asks for it at least this often.
const ASKS_WITHIN: Duration = Duration::from_secs(1);

/// A path's bytes. Those of three segments and nine hop fields need no pointer.
type PathBytes = SmallVec<[u8; 136]>;
/// The path that a packet came by, and who handed it over.
type WayHere = ((PathType, PathBytes), SocketAddr);

/// One record, so that a packet waits for memory once.
pub(super) struct Incoming {
    pub from: Address,
    pub to: EndpointId,
    pub keys: Keys,
    pub authority: Arc<Authority>,
    /// The answer to its hello, until the sender has proved its key.
    pub welcome: Option<Box<[u8]>>,
    pub inbox: Inbox,
    /// It has taken a call, so replies may be kept for it.
    pub has_calls: bool,
    /// It takes no more messages, and only answers for those that it has taken.
    pub is_closed: bool,
    /// Its sender's next session would be in another of the host's engines, which has more time for it.
    pub is_leaving: bool,
    /// Its sender has said farewell, or its endpoint has gone, so it is owed no more goodbyes.
    pub is_over: bool,
    /// For how long after its last packet a planned stop waits, unless it is over.
    pub linger: Duration,
    /// Its sender misses a verdict. It can ask about only so many, so the next receipt repeats others.
    pub is_asked: bool,
    /// A reply is being repeated. Its first packet may have been too large for the path, so the next are the smallest.
    pub is_repeating: bool,
    /// When it was closed because its sender had lost trust.
    pub untrusted_at: Option<Mono>,
    /// When its latest packet arrived.
    pub heard: Mono,
    /// When its clock showed 0.
    pub born: Mono,
    /// The path that it came by, who handed it over, and that path's networks if known.
    came_by: (PathType, PathBytes),
    via: SocketAddr,
    pub networks: Networks,
    /// The highest number of a packet that has named them.
    named_by: u32,
    /// The same for other paths, the highest number first.
    earlier: Vec<(Box<[u8]>, Networks, u32)>,
    /// The longest wait in each [`Queue`] since its last receipt.
    waits: [Load; 2],
    notes: SmallVec<[Note; 4]>,
    answers: Vec<Answer>,
    receipts_sent: u32,
    recent: Recent,
    /// The way back, while an old packet is being answered on its own.
    put_aside: Option<Box<WayHere>>,
    /// When a recent packet last came for the first time, and its way, if some other has since come by another.
    /// No replay moves these, and replies take no other way.
    pub shown_at: Mono,
    shown: Option<Box<WayHere>>,
}

/// Where a receiver keeps a sender waiting.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    Socket,
    Inbox,
}

impl Incoming {
    pub fn new(
        (from, to): (Address, EndpointId),
        (keys, authority): (Keys, Arc<Authority>),
        welcome: Vec<u8>,
        linger: Duration,
        hello: &Arrival,
        now: Mono,
    ) -> Incoming {
        Incoming {
            from,
            to,
            keys,
            authority,
            welcome: Some(welcome.into()),
            inbox: Inbox::default(),
            has_calls: false,
            is_closed: false,
            is_leaving: false,
            is_over: false,
            linger,
            is_asked: false,
            is_repeating: false,
            untrusted_at: None,
            heard: now,
            born: now,
            came_by: (hello.packet.path_type(), PathBytes::from_slice(hello.packet.path_bytes())),
            via: hello.via,
            networks: Networks::new(),
            named_by: 0,
            earlier: Vec::new(),
            waits: [Load::IDLE; 2],
            notes: SmallVec::new(),
            answers: Vec::new(),
            receipts_sent: 0,
            recent: Recent::default(),
            put_aside: None,
            shown_at: now,
            shown: None,
        }
    }

    /// The last moment at which the message of `chunk` may be handed over.
    pub fn limit(&self, chunk: &Chunk<'_>) -> Mono {
        self.born + Duration::from_millis(chunk.expires_ms.into())
    }

    /// Turns to the path that a genuine packet came by. Returns whether the packet is recent.
    ///
    /// Any carrier can repeat an old one, whose path its sender may forbid by now. So that one gets its
    /// answer, and then the session must [turn back](Self::turn_back).
    pub fn follow(&mut self, it: &Arrival, out: &mut Outbox, now: Mono) -> Option<bool> {
        let is_unseen = self.recent.is_unseen(it.prefix.number);
        let (path, is_recent) = (it.packet.path_bytes(), self.recent.admit(it.prefix.number, now));
        let is_fresh = is_unseen && is_recent;
        if self.came_by.1[..] != *path || self.via != it.via {
            it.packet.reply_path().ok()?;
            self.answer(it.prefix.session, out, now);
            let left = || Box::new((self.came_by.clone(), self.via));
            self.put_aside = (!is_recent).then(left);
            self.shown = self.shown.take().or_else(|| (!is_fresh).then(left));
            self.turn((it.packet.path_type(), PathBytes::from_slice(path)), it.via);
        }
        self.heard = now;
        if is_fresh {
            (self.shown_at, self.shown) = (now, None);
        }
        Some(is_recent)
    }

    /// Whether its sender has just shown that it still runs, and allows the way of its replies.
    pub fn is_attended(&self, now: Mono) -> bool {
        now - self.shown_at < ASKS_WITHIN
    }

    pub fn turn_back(&mut self, id: u64, out: &mut Outbox, now: Mono) {
        if let Some(way) = self.put_aside.take() {
            self.answer(id, out, now);
            self.turn(way.0, way.1);
        }
    }

    fn turn(&mut self, came_by: (PathType, PathBytes), via: SocketAddr) {
        let left = std::mem::replace(&mut self.came_by, came_by).1.into_boxed_slice();
        self.via = via;
        let (networks, named_by) =
            (std::mem::take(&mut self.networks), std::mem::take(&mut self.named_by));
        if !networks.is_empty() {
            let place = self.earlier.partition_point(|it| it.2 > named_by);
            self.earlier.insert(place, (left, networks, named_by));
        }
        if let Some(place) = self.earlier.iter().position(|it| *it.0 == self.came_by.1[..]) {
            (_, self.networks, self.named_by) = self.earlier.remove(place);
        }
        self.earlier.truncate(KNOWN_PATHS);
    }

    /// Whether it may be sent what no packet has asked for. Only a sender that still holds it would have shown
    /// it another path under a new policy.
    pub fn is_held(&self, register: &Register, now: Mono) -> bool {
        let kept_for = if self.welcome.is_some() { LINGER } else { SENDER_IDLE };
        !self.is_over && now - self.heard < kept_for && !register.has_successor(self)
    }

    /// Takes the networks that the `chunk` in packet `number` names. Returns whether those of its path are known.
    pub fn learn_networks(&mut self, chunk: &Chunk<'_>, number: u32) -> bool {
        if !chunk.networks.is_empty() {
            let named = chunk.networks.iter().map(|&bytes| IsdAs(u64::from_be_bytes(bytes)));
            (self.networks, self.named_by) = (named.collect(), self.named_by.max(number));
        }
        !self.networks.is_empty()
    }

    /// Starts loading what it needs to note a message's end.
    #[inline]
    pub fn prefetch_to_note(&self) {
        tessa_underlay::prefetch(&self.inbox);
        tessa_underlay::prefetch(&self.notes);
    }

    pub fn owes_receipt(&self) -> bool {
        !self.notes.is_empty() || !self.answers.is_empty()
    }

    pub fn note_reply(&mut self, call: u32, reply: Reply) {
        self.answers.push(Answer { call, reply });
    }

    #[inline]
    pub fn note_wait(&mut self, queue: Queue, load: Load) {
        if load.wait > self.waits[queue as usize].wait {
            self.waits[queue as usize] = load;
        }
    }

    pub fn note(&mut self, verdict: Verdict, number: u32) {
        let continues = |note: &&mut Note| {
            note.verdict == verdict && note.numbers().end == number && note.count < u16::MAX
        };
        match self.notes.iter_mut().rev().take(2).find(continues) {
            Some(note) => note.count += 1,
            None => self.notes.push(Note { verdict, first: number, count: 1 }),
        }
    }

    /// Notes all that it knows, so that its sender needs no further answer from this host.
    pub fn note_goodbye(&mut self, replies: impl DoubleEndedIterator<Item = (u32, Reply)>) {
        assert!(self.is_closed, "only a closed session returns what it has not seen");
        replies.rev().take(GOODBYE_NOTES).for_each(|(call, reply)| self.note_reply(call, reply));
        self.notes.extend(self.inbox.verdicts().map(Note::on).take(GOODBYE_NOTES));
        self.notes.push(Note { verdict: Verdict::Closed, first: self.inbox.next(), count: 0 });
    }

    /// Shows its sender this host's new credential.
    pub fn renew(&self, id: u64, out: &mut Outbox) {
        let way = Way {
            dst: self.from.socket(),
            path: &way_back(&self.came_by, RawPath::empty()),
            next_hop: self.via,
        };
        out.send_renewal(way, Kind::ReturningRenewal, id);
    }

    /// Sends the replies and notes that have gathered.
    pub fn answer(&mut self, id: u64, out: &mut Outbox, now: Mono) {
        if !self.owes_receipt() {
            return;
        }
        let [socket, inbox] = std::mem::replace(&mut self.waits, [Load::IDLE; 2]);
        self.notes.extend(Note::on_queue(Verdict::SocketWait, socket));
        self.notes.extend(Note::on_queue(Verdict::InboxWait, inbox));
        if std::mem::take(&mut self.is_asked) {
            let room = Note::PER_PACKET.saturating_sub(self.notes.len());
            self.notes.extend(self.inbox.ended().map(Note::on).take(room));
        }
        let (notes, mut answers) =
            (std::mem::take(&mut self.notes), std::mem::take(&mut self.answers));
        if let Some((came_by, via)) = self.shown.as_deref().filter(|_| !answers.is_empty()) {
            let way = (way_back(came_by, std::mem::take(&mut out.spare_path)), *via);
            self.send(id, way, (&[], std::mem::take(&mut answers)), out, now);
        }
        let way = (way_back(&self.came_by, std::mem::take(&mut out.spare_path)), self.via);
        self.send(id, way, (&notes, answers), out, now);
        self.is_repeating = false;
    }

    fn send(
        &mut self,
        id: u64,
        (path, next_hop): (RawPath, SocketAddr),
        (mut notes, answers): (&[Note], Vec<Answer>),
        out: &mut Outbox,
        now: Mono,
    ) {
        let (way, mut answers) = (
            Way { dst: self.from.socket(), path: &path, next_hop },
            answers.into_iter().peekable(),
        );
        while !notes.is_empty() || answers.peek().is_some() {
            let (mut taken, mut most_notes) = (Vec::new(), Note::PER_PACKET);
            if answers.peek().is_some() {
                let mut size = out.overhead(way) + Prefix::LEN + Receipt::OVERHEAD + TAG_LEN;
                let least = path.as_bytes().len() + LEAST_ROOM;
                let mtu = if self.is_repeating { least } else { SAFE_MTU.into() };
                while let Some(it) =
                    answers.next_if(|it| taken.is_empty() || size + it.size() <= mtu)
                {
                    size += it.size();
                    taken.push(it);
                }
                // A receipt shares its reply's fate, which is how a sender finds a link that drops replies.
                most_notes = most_notes.min(usize::from(SAFE_MTU).saturating_sub(size) / Note::LEN);
            }
            let (these, later) = notes.split_at(most_notes.min(notes.len()));
            notes = later;
            // Numbers are nonces: a session that has used them all falls silent.
            let Some(number) = self.receipts_sent.checked_add(1) else { break };
            self.receipts_sent = number;
            let receipt = Receipt {
                renew: self.is_closed || self.is_leaving || self.inbox.is_crowded(),
                clock_ms: millis(now - self.born),
                held: now - self.heard,
                below: self.inbox.floor(),
                answers: taken,
                notes: &[],
            };
            let prefix = Prefix { kind: Kind::Receipt, session: id, number };
            out.send(way, prefix, Some(&self.keys.sealing), |out| {
                receipt.write(out);
                these.iter().for_each(|note| note.write(out));
            });
        }
        out.spare_path = path;
    }
}

fn way_back((kind, bytes): &(PathType, PathBytes), spare: RawPath) -> RawPath {
    spare.refilled(*kind, bytes).and_then(RawPath::reversed).expect("it was reversed when it came")
}
