//! The sending side of one session, as the wire sees it: its handshake, its sealed packets, and
//! what it knows of the receiver's clock. When to send what, and where, is the sender's business.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::quality::FixedState;
use smallvec::SmallVec;
use tessa_clock::{Mono, Now};
use tessa_path::Path;
use tessa_trust::TrustStore;

use super::SENDER_IDLE;
use super::outbox::{Outbox, Way};
use crate::message::GRACE;
use crate::named::label::has_name;
use crate::packet::{Chunk, Frame, Kind, Prefix, Receipt, Verdict};
use crate::session::{
    Authorities, Authority, HandshakeError, Identity, Keys, Opening, TAG_LEN, millis,
};
use crate::{Address, EndpointId, MAX_LABEL, MAX_MESSAGE, NotSent};

/// Two monotonic clocks differ in rate by one part in so many at most: NTP slews each by up to
/// 500 ppm.
const DRIFT: u32 = 1000;
/// A session takes no new messages past this age or this many packets, so keys do not grow old.
const RETIRE_AGE: Duration = Duration::from_secs(12 * 3600);
const RETIRE_PACKETS: u32 = 1 << 24;
/// What a hello replaces if it replaces nothing. Senders that send neither liveness probes nor farewells put 0.
const NO_SESSION: u64 = 1;
/// After so many unanswered hellos, the peer is asked whether it speaks version 1.
const HELLOS_BEFORE_DOUBT: u8 = 2;

/// A message's label and body, which travel as one run of bytes. They are never joined: a message
/// that waits for room is submitted many times.
#[derive(Clone, Debug)]
pub(super) struct Content {
    label: Bytes,
    body: Bytes,
    pub is_call: bool,
}

impl Content {
    pub fn new(label: Bytes, body: Bytes, is_call: bool) -> Result<Content, NotSent> {
        if body.len() > MAX_MESSAGE {
            return Err(NotSent::TooLarge(body.len()));
        } else if label.len() > MAX_LABEL {
            return Err(NotSent::LabelTooLarge(label.len()));
        }
        Ok(Content { label, body, is_call })
    }

    pub fn len(&self) -> usize {
        self.label.len() + self.body.len()
    }

    pub fn body(&self) -> &[u8] {
        &self.body
    }

    /// What `range` of the run holds of the label, and of the body.
    fn pieces(&self, range: Range<u32>) -> (&[u8], &[u8]) {
        let (start, end, split) = (range.start as usize, range.end as usize, self.label.len());
        let of_body = start.saturating_sub(split)..end.saturating_sub(split);
        (&self.label[start.min(split)..end.min(split)], &self.body[of_body])
    }
}

/// What one packet carries of a message. With an empty `range` it asks what has become of the
/// message, and the receiver returns one that it does not have whole.
pub(super) struct Part<'a> {
    pub message: u32,
    /// The sender has finished with all messages below this number.
    pub floor: u32,
    pub content: &'a Content,
    pub range: Range<u32>,
    pub deadline: Mono,
}

/// A session that waits for its welcome.
pub(super) struct Greeting {
    opening: Opening,
    id: u64,
    hellos: u8,
}

impl Greeting {
    pub fn new(
        own: &Identity,
        from: EndpointId,
        to: EndpointId,
        replaces: Option<u64>,
    ) -> Greeting {
        let opening = Opening::new(own, from, to, replaces.or(Some(NO_SESSION)));
        Greeting { id: opening.session(), opening, hellos: 0 }
    }

    /// Whether its hello has this credential.
    pub fn shows(&self, own: &Identity) -> bool {
        self.opening.shows(own)
    }

    /// The session's name on the wire.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Sends the hello as packet `number`. Returns its size.
    pub fn send(&mut self, out: &mut Outbox, way: Way<'_>, number: u32) -> u16 {
        let prefix = |kind| Prefix { kind, session: self.id, number };
        self.hellos = self.hellos.saturating_add(1);
        if self.hellos > HELLOS_BEFORE_DOUBT && (self.hellos - 1).is_power_of_two() {
            // Version 1 ignores what it cannot read, but refuses data of a session it does not know.
            out.send_raw(way, |out| out.extend(prefix(Kind::Data).to_bytes_of(1)));
        }
        out.send(way, prefix(Kind::Hello), None, |out| out.extend(self.opening.hello()))
    }

    /// Reads `peer`'s welcome. After a damaged one, it can still take the real one. Also returns
    /// whether the peer knows the session that the hello asked about.
    pub fn finish(
        &mut self,
        welcome: &[u8],
        peer: Address,
        trust: &TrustStore,
        authorities: &mut Authorities,
        now: Now,
    ) -> Result<(Channel, bool), HandshakeError> {
        let welcome = self.opening.finish(welcome, peer, (authorities, trust), now.wall)?;
        let channel = Channel {
            id: self.id,
            keys: welcome.keys,
            incarnation: welcome.incarnation,
            machine: welcome.machine,
            answers_calls: welcome.answers_calls,
            reads_names: welcome.reads_names,
            authority: welcome.authority,
            opened: now.mono,
            unbroken_for: welcome.memory.unbroken_for,
            clock: PeerClock { at: now.mono, showed_ms: 0 },
            retire_at: now.mono + RETIRE_AGE,
            packets: 0,
            next_number: 0,
            told: Told::default(),
        };
        Ok((channel, welcome.memory.knows_replaced))
    }
}

/// An open session. Packet numbers are nonces: they may have gaps, but only ever rise.
pub(super) struct Channel {
    id: u64,
    keys: Keys,
    /// New each time that the peer's endpoint opens.
    pub incarnation: u64,
    /// Differs between machines, if the peer tells it.
    pub machine: Option<u32>,
    answers_calls: bool,
    reads_names: bool,
    authority: Arc<Authority>,
    pub opened: Mono,
    /// For how long the peer had forgotten nothing, when its session clock showed 0.
    unbroken_for: Duration,
    clock: PeerClock,
    retire_at: Mono,
    packets: u32,
    next_number: u64,
    told: Told,
}

/// One run of a peer's process.
#[derive(Clone)]
pub(super) struct Run(Arc<Authority>);

impl PartialEq for Run {
    fn eq(&self, other: &Run) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Channel {
    /// The session's name on the wire.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Starts loading what it needs to send.
    #[inline]
    pub fn prefetch_to_send(&self) {
        tessa_underlay::prefetch(&*self.authority);
        self.keys.sealing.prefetch();
    }

    /// The same for a receipt.
    #[inline]
    pub fn prefetch_to_open(&self) {
        self.keys.opening.prefetch();
    }

    /// Whether its peer takes such a message. A call is for an endpoint that has said it answers them, and a name for one
    /// that reads those.
    pub fn takes(&self, content: &Content) -> bool {
        (self.answers_calls || !content.is_call) && (self.reads_names || !has_name(&content.label))
    }

    /// The bytes of a message that fit a packet of `size` on `path`.
    pub fn room(out: &Outbox, way: Way<'_>, path: &Path, size: u16) -> usize {
        padding(out, way, size).saturating_sub(networks_len(path))
    }

    /// Sends `part` on `way`, which is `path`'s, as packet `number`. Returns the packet's size.
    ///
    /// A peer that has lost trust gets no more bytes. It is only asked about the message.
    pub fn send_chunk(
        &mut self,
        out: &mut Outbox,
        way: Way<'_>,
        path: &Path,
        number: u32,
        Part { message, floor, content, range, deadline }: Part<'_>,
    ) -> u16 {
        assert!(self.takes(content), "a message leaves only for a peer that takes it");
        let mut networks = SmallVec::<[_; 16]>::new();
        if !self.told.knows(way, number) {
            let hops = path.hops().iter().take(Chunk::MAX_NETWORKS);
            networks.extend(hops.map(|hop| hop.isd_as.0.to_be_bytes()));
        }
        // To ask about an empty message is to send it, unless it has expired.
        let (end, expires_ms) = match self.is_revoked() {
            true => (range.start, 0),
            false => (range.end, self.clock.least_at(deadline + GRACE)),
        };
        let (bytes, more) = content.pieces(range.start..end);
        let chunk = Chunk {
            is_call: content.is_call,
            message,
            floor,
            total: content.len() as u32,
            label: content.label.len() as u16,
            offset: range.start,
            expires_ms,
            networks: &networks,
            bytes,
        };
        self.send(out, way, number, Frame::Chunk(chunk), more)
    }

    /// Sends a probe of `size` bytes, or the smallest there is. Returns its size.
    pub fn send_probe(&mut self, out: &mut Outbox, way: Way<'_>, number: u32, size: u16) -> u16 {
        self.told.since = number.saturating_add(1);
        self.send(out, way, number, Frame::Probe { padding: padding(out, way, size) }, &[])
    }

    /// Sends a probe as large as a chunk of `len` bytes on `path` can be. Returns its size.
    pub fn send_liveness_probe(
        &mut self,
        out: &mut Outbox,
        way: Way<'_>,
        path: &Path,
        number: u32,
        len: u32,
    ) -> u16 {
        self.told.since = number.saturating_add(1);
        self.send(
            out,
            way,
            number,
            Frame::Probe { padding: len as usize + networks_len(path) },
            &[],
        )
    }

    /// Tells the peer that the session has ended. Returns the packet's size.
    pub fn send_farewell(&mut self, out: &mut Outbox, way: Way<'_>, number: u32) -> u16 {
        self.send(out, way, number, Frame::Farewell, &[])
    }

    /// Seals a frame, whose bytes go on with `more`.
    fn send(
        &mut self,
        out: &mut Outbox,
        way: Way<'_>,
        number: u32,
        frame: Frame<'_>,
        more: &[u8],
    ) -> u16 {
        assert!(u64::from(number) >= self.next_number, "a nonce is used once");
        (self.next_number, self.packets) = (u64::from(number) + 1, self.packets.saturating_add(1));
        if self.packets >= RETIRE_PACKETS {
            self.retire();
        }
        if self.authority.take_owed_renewal() {
            out.send_renewal(way, Kind::Renewal, self.id);
        }
        let prefix = Prefix { kind: Kind::Data, session: self.id, number };
        out.send(way, prefix, Some(&self.keys.sealing), |out| {
            frame.write(out);
            out.extend_from_slice(more);
        })
    }

    /// Opens a receipt packet, unless it is not genuine. `now` must not be before its arrival.
    pub fn open_receipt<'a>(
        &mut self,
        prefix: Prefix,
        body: &[u8],
        scratch: &'a mut Vec<u8>,
        now: Mono,
    ) -> Option<Receipt<'a>> {
        let clear = prefix.to_bytes();
        let plain = self.keys.opening.open(prefix.number.into(), &clear, body, scratch)?;
        let receipt = Receipt::parse(plain)?;
        self.clock.read(receipt.clock_ms, now);
        if receipt.renew {
            self.retire();
        }
        for note in receipt.notes() {
            match note.verdict {
                Verdict::Arrived | Verdict::Marked => {
                    self.told.is_confirmed |= note.numbers().end > self.told.since;
                }
                Verdict::NoRoom => self.told = Told::default(),
                _ => {}
            }
        }
        Some(receipt)
    }

    /// Whether new and returned messages belong in a new session.
    pub fn is_worn(&self, now: Mono) -> bool {
        self.is_old(now) || self.is_revoked()
    }

    /// Whether that is for good. A peer's trust may return.
    pub fn is_old(&self, now: Mono) -> bool {
        now >= self.retire_at.min(self.clock.at + SENDER_IDLE)
    }

    /// Whether its peer has lost trust. It may still answer for what it was sent whole before.
    pub fn is_revoked(&self) -> bool {
        self.authority.has_lapsed()
    }

    /// Has it take no new messages.
    pub fn retire(&mut self) {
        self.retire_at = Mono(0);
    }

    pub fn run(&self) -> Run {
        Run(Arc::clone(&self.authority))
    }

    pub fn is_with(&self, run: &Option<Run>) -> bool {
        run.as_ref().is_some_and(|run| Arc::ptr_eq(&run.0, &self.authority))
    }

    /// Since this time at the latest, the peer has had its address and has forgotten nothing.
    pub fn unbroken_since(&self) -> Mono {
        self.clock.at - slow(Duration::from_millis(self.clock.showed_ms.into()) + self.unbroken_for)
    }

    /// Whether a receipt has come so long after `time` that it must have been sent after it.
    pub fn was_heard_well_after(&self, time: Mono) -> bool {
        time + GRACE < self.clock.at
    }
}

/// The bytes with which a chunk names the networks of `path`.
fn networks_len(path: &Path) -> usize {
    8 * path.hops().len().min(Chunk::MAX_NETWORKS)
}

/// What fills a probe up to `size`.
fn padding(out: &Outbox, way: Way<'_>, size: u16) -> usize {
    usize::from(size).saturating_sub(out.overhead(way) + Prefix::LEN + Frame::OVERHEAD + TAG_LEN)
}

/// A lower bound on the receiver's session clock: `at` this time here, it had already shown so much.
///
/// No wall clock is involved, and a link that holds a receipt back only makes messages expire sooner.
#[derive(Clone, Copy, Debug)]
struct PeerClock {
    at: Mono,
    showed_ms: u32,
}

impl PeerClock {
    /// Keeps the better of two bounds, so that a late or replayed receipt does no harm.
    fn read(&mut self, shows_ms: u32, now: Mono) {
        if shows_ms >= self.showed_ms.saturating_add(millis(slow(now - self.at))) {
            *self = PeerClock { at: now, showed_ms: shows_ms };
        }
    }

    /// The least that it shows at `time`. Drift is taken off only beyond [`SENDER_IDLE`], so that a
    /// short timeout after a long silence still has its chance.
    fn least_at(&self, time: Mono) -> u32 {
        if time < self.at {
            return self.showed_ms.saturating_sub(millis(self.at - time));
        }
        let ahead = time - self.at;
        self.showed_ms.saturating_add(millis(ahead - ahead.saturating_sub(SENDER_IDLE) / DRIFT))
    }
}

/// The least that another clock advances in `time`.
fn slow(time: Duration) -> Duration {
    time - time / DRIFT
}

/// Whether the receiver has the networks of the path in use, which a SCION header does not name.
#[derive(Default)]
struct Told {
    path: u64,
    /// Every packet from this one on has taken that path, and named its networks if need be.
    since: u32,
    is_confirmed: bool,
}

impl Told {
    /// Notes that packet `number` takes `way`. Returns whether it can leave the networks out.
    fn knows(&mut self, way: Way<'_>, number: u32) -> bool {
        let path = FixedState::default().hash_one(way.path.as_bytes());
        if path != self.path {
            *self = Told { path, since: number, is_confirmed: false };
        }
        self.is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Whatever links do to receipts, and however the two clocks drift, a message expires in time.
        #[test]
        fn the_expiry_is_never_past_the_promise(
            receipts in prop::collection::vec((0..900_000u64, 0..60_000u64), 0..20),
            timeout_ms in 0..100_000_000u64,
            rate in 0.999..1.001f64,
        ) {
            let at = |ms: u64| Mono::START + Duration::from_millis(ms);
            let (mut clock, mut now) = (PeerClock { at: at(0), showed_ms: 0 }, 0);
            for (gap, held) in receipts {
                now += gap;
                clock.read((now.saturating_sub(held) as f64 * rate) as u32, at(now));
            }
            let expires = f64::from(clock.least_at(at(now + timeout_ms) + GRACE)) / rate;
            prop_assert!(expires <= (now + timeout_ms + 1_110) as f64);
        }
    }
}
