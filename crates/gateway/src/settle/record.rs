//! What the log holds about a key.
//!
//! Each record is its key's whole state, so the last one counts and nothing is folded.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{Context, SHA256, digest};
use tessa_clock::Wall;
use tessa_endpoint::courier::Answer;
use tessa_endpoint::{Address, IsdAs, Name};

use super::plan::Plan;
use super::wire::{About, Question};
use super::{NoOutcome, Route, Ruling};
use crate::meter::Outcome;

/// A void up to this deadline covers every try.
pub(crate) const EVERY_TRY: Wall = Wall::NEVER;

/// A payment's name, within the scope in which it is unique.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key {
    /// The member that sent it here, or `None` if this gateway sends it.
    pub member: Option<IsdAs>,
    /// The `Idempotency-Key`. A plain message is a payment of its own whatever its key, so it gets a
    /// blank, with which no header's value starts, a unique word, a blank, and then its key if it has one.
    pub name: Arc<str>,
}

impl Key {
    pub fn sent(name: &str) -> Key {
        Key { member: None, name: name.into() }
    }

    pub fn received(member: IsdAs, name: &str) -> Key {
        Key { member: Some(member), name: name.into() }
    }

    /// The name of a message that came with no call, and that nobody can ask about.
    pub fn plain(member: IsdAs, unique: &str, given: &str) -> Key {
        Key::received(member, &format!(" {unique} {given}"))
    }

    pub fn is_plain(&self) -> bool {
        self.name.starts_with(' ')
    }

    /// The `Idempotency-Key` that its sender gave.
    pub fn given(&self) -> Option<&str> {
        let given = if self.is_plain() { self.name.splitn(3, ' ').nth(2)? } else { &self.name };
        Some(given).filter(|it| !it.is_empty())
    }
}

/// The name of a log or of a ledger.
pub(crate) type Id = [u8; 16];

/// The id of the ledger with this name.
pub(crate) fn ledger_id(name: &str) -> Id {
    *sha256_of(name.as_bytes()).first_chunk().expect("SHA-256 has 32 bytes")
}

/// Whose record decides a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arbiter {
    /// The receiving gateway's log.
    Log(Id),
    /// The receiving application's ledger.
    Ledger(Id),
    /// The receiver takes no calls, so nobody can be asked.
    Nobody,
}

/// SHA-256 of a message's type and of its body's digest.
pub(crate) type Fingerprint = [u8; 32];

/// What is kept of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Content {
    pub fingerprint: Fingerprint,
    /// SHA-256 of the body.
    pub digest: [u8; 32],
    pub bytes: u32,
}

impl Content {
    /// `kind` is its [head](super::head), which may be empty.
    pub fn of(kind: &str, body: &[u8]) -> Content {
        let digest = sha256_of(body);
        let mut both = Context::new(&SHA256);
        both.update(&digest);
        both.update(super::head::type_of(kind).as_bytes());
        Content { fingerprint: sha256(both.finish()), digest, bytes: body.len() as u32 }
    }
}

pub(crate) fn sha256_of(bytes: &[u8]) -> [u8; 32] {
    sha256(digest(&SHA256, bytes))
}

fn sha256(digest: aws_lc_rs::digest::Digest) -> [u8; 32] {
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Where a key stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// Sender: the try is open. If the record names an arbiter, an offer may have gone to it.
    Bound,
    /// Receiver: the application may have it.
    Handed,
    /// Receiver: the application did not take it. It may be offered again.
    Returned,
    /// No try up to the deadline was acted on, or will be.
    Void,
    Acknowledged,
    /// The application refused it, with this status.
    Rejected(u16),
    /// The arbiter has decided another message under this key, and will never take this one.
    Conflict,
}

impl State {
    /// Whether no later try can change it.
    pub fn is_verdict(self) -> bool {
        matches!(self, State::Acknowledged | State::Rejected(_) | State::Conflict)
    }

    /// Whether it says that the application has not booked the message.
    pub fn denies_booking(self) -> bool {
        matches!(self.outcome(), Outcome::NotSent | Outcome::Rejected)
    }

    /// Whether both are one decision. A ledger may repeat a rejection with another status.
    pub fn agrees_with(self, other: State) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
    }

    pub fn outcome(self) -> Outcome {
        match self {
            State::Bound | State::Handed => Outcome::Unknown,
            State::Returned | State::Void => Outcome::NotSent,
            State::Acknowledged => Outcome::Acknowledged,
            State::Rejected(_) | State::Conflict => Outcome::Rejected,
        }
    }

    /// What to say of a verdict that needs explaining.
    pub fn reason(self) -> Option<String> {
        match self {
            State::Rejected(status) => Some(format!("the application refused it with {status}")),
            State::Conflict => Some("the receiver has another message under this key".to_owned()),
            _ => None,
        }
    }

    /// The HTTP status that goes with "rejected".
    pub fn status(self) -> Option<u16> {
        match self {
            State::Rejected(status) => Some(status),
            State::Conflict => Some(422),
            _ => None,
        }
    }
}

/// A key's state after one step. The key and the deadline together name a try.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub key: Key,
    pub state: State,
    /// When the gateway took this try.
    pub time: Wall,
    /// When its sender did, by that one's clock. The receiver's horizon is made of these, since a client
    /// may name any deadline.
    pub opened: Wall,
    /// The try's deadline, by its sender's clock. [`EVERY_TRY`] for a void that names no try.
    pub deadline: Wall,
    /// No try up to this deadline is taken. It never falls. Zero if none was voided, and at the sender
    /// [`EVERY_TRY`] from a DELETE on.
    pub voided: Wall,
    pub from: Address,
    /// The instances that the client named, or this gateway. Empty if only a DELETE has named the key.
    pub to: Vec<Address>,
    /// What the client called this try's receiver. At the sender, `to` is then where that led as the try opened, which may be nowhere.
    pub name: Option<Name>,
    /// The instance that has it or may have it, and whose record decides.
    pub bound: Option<(Address, Arbiter)>,
    /// `None` if only a void has named the key.
    pub content: Option<Content>,
    pub reason: Option<String>,
    /// `None` if nothing is known of it yet, or a crash has lost it.
    pub route: Option<Route>,
    pub plan: Option<Box<Plan>>,
    /// What the application said with its verdict, if anything.
    pub answer: Option<Arc<Answer>>,
    /// Sender: the client whose key it is, where clients have names.
    pub client: Option<Arc<str>>,
    pub marks: Marks,
}

/// What must stay known of a key for its outcomes to be true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    /// Sender: the latest deadline that any reply has covered, by which the key is forgotten.
    /// Receiver: the deadline of the whole try, of which the record's own may name a round.
    pub latest: Wall,
    /// Sender: the log's horizon as the key came into it. It may have forgotten a try up to this deadline.
    pub horizon: Wall,
    /// The operator has said "not sent" up to this deadline.
    pub settled: Wall,
    /// Receiver: the record's state is the operator's word.
    pub is_operators: bool,
    /// Receiver: its ledger may have had the message through another instance first.
    pub is_second_hand: bool,
    /// Receiver: the latest deadline with which its ledger was handed the key, if that is past the record's own.
    pub handed: Wall,
    /// Receiver: how far an earlier arbiter of this instance has voided the key, if that is past the record's own mark.
    pub barred: Wall,
    /// Sender: the try was open in a backup, so nothing tells where the original log went on to offer it.
    pub is_inherited: bool,
    /// Sender: the run of the gateway that has seen all that became of the key, or zero. For any other it has a gap.
    pub run: u64,
    /// Sender: its client has a name and inherits nothing, so a key with no client is another's.
    pub follows_only_own: bool,
    /// In a group, the request that has opened a sent try, or the call whose holder may be handing a received one over.
    pub origin: Origin,
}

/// Names a request or a call that a seat of a group has taken. The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Origin {
    /// The random part of that seat's [run](crate::group::Run).
    pub run: u64,
    /// From 1.
    pub number: u64,
}

impl Origin {
    pub fn is_some(self) -> bool {
        self.number > 0
    }
}

impl Record {
    /// That of a key that a DELETE at the gateway `here` is the first to name.
    pub fn deleted(key: Key, here: Address, now: Wall) -> Record {
        Record {
            key,
            state: State::Void,
            time: now,
            opened: now,
            deadline: EVERY_TRY,
            voided: EVERY_TRY,
            from: here,
            to: Vec::new(),
            name: None,
            bound: None,
            content: None,
            reason: Some(super::BY_DELETE.to_owned()),
            route: Some(Route::default()),
            plan: None,
            answer: None,
            client: None,
            marks: Marks::default(),
        }
    }

    /// Checks that the operator means this open try. A "not sent" that is given twice must not end a later one.
    pub(super) fn is_meant_by(&self, ruling: Ruling) -> Result<(), NoOutcome> {
        let own = deadline_text(self.deadline);
        let why = match ruling.deadline {
            Some(named) if deadline_text(named) != own => "that is another try",
            None if ruling.state == State::Void && self.marks.settled > Wall(0) => {
                "an earlier try was settled as not_sent, so give this one's deadline"
            }
            _ => return Ok(()),
        };
        Err(NoOutcome::NotOpen(format!("{why}; the one that is open has the deadline {own}")))
    }

    /// Checks that the operator's word for a key that is not open is what it has already.
    pub(super) fn repeats(&self, word: State) -> Result<(), NoOutcome> {
        let outcome = self.state.outcome();
        let differs = || NoOutcome::NotOpen(format!("it is {} already", outcome.word()));
        (outcome == word.outcome()).then_some(()).ok_or_else(differs)
    }

    /// Whether a request is for the same payment. Any is, if only a DELETE has named the key. A name is the same
    /// receiver wherever it leads by now. What was decided by address has not reached any name, as far as anybody knows.
    pub fn matches(&self, to: &[Address], name: Option<&Name>, content: &Content) -> bool {
        let within = |these: &[Address], those: &[Address]| {
            these.iter().all(|this| those.iter().any(|that| that.isd_as == this.isd_as))
        };
        let is_same_receiver = match self.key_name().zip(name) {
            Some((own, named)) => own == named,
            None if name.is_some() && self.state.is_verdict() => false,
            None => within(to, &self.to) && within(&self.to, to),
        };
        self.content.is_none_or(|own| own.fingerprint == content.fingerprint && is_same_receiver)
    }

    /// Whether a DELETE has learnt the key's verdict, and not of which message it is.
    pub fn hides_message(&self) -> bool {
        self.state.is_verdict() && self.content.is_none()
    }

    /// The call that voids its key at `arbiter`, up to the deadline `reach`.
    pub fn void_for(&self, arbiter: Arbiter, reach: Wall) -> Question {
        let about = self.about(arbiter);
        let until = match reach {
            EVERY_TRY if self.marks.latest > Wall(0) => self.marks.latest,
            _ => about.until.max(reach),
        };
        let about = About { deadline: reach, until, ..about };
        Question::Void { about, fingerprint: self.content.map(|it| it.fingerprint) }
    }

    /// What a call to `arbiter` says of its try.
    pub(super) fn about(&self, arbiter: Arbiter) -> About {
        let (opened, deadline) = (self.opened, self.round());
        let until = self.deadline.max(deadline);
        let (key, name) = (self.key.name.to_string(), self.key_name().cloned());
        About { arbiter, opened, deadline, until, key, name }
    }

    /// Whether a sent key may have a further try.
    pub fn may_go_on(&self) -> bool {
        self.voided != EVERY_TRY && !self.state.is_verdict()
    }

    /// How far any arbiter of this instance has voided a received key.
    pub(super) fn barred(&self) -> Wall {
        self.voided.max(self.marks.barred)
    }

    /// The deadline that goes with its outcome: for "not sent", how far that holds.
    pub fn covers(&self) -> Wall {
        if self.state == State::Void { self.voided } else { self.deadline }
    }
}

/// In RFC 3339, always of 24 characters, so that deadlines compare as text.
pub(crate) fn deadline_text(deadline: Wall) -> String {
    match deadline {
        EVERY_TRY => "9999-12-31T23:59:59.999Z".to_owned(),
        _ => humantime::format_rfc3339_millis(system_time(deadline)).to_string(),
    }
}

pub(crate) fn system_time(wall: Wall) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(wall.0)
}

/// Cut to milliseconds. `None` past the year 2554, where the nanoseconds run out.
pub(crate) fn deadline_at(time: SystemTime) -> Option<Wall> {
    let millis = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    u64::try_from(millis * 1_000_000).ok().map(Wall)
}
