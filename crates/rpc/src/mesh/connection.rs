//! One QUIC connection, carrying one stream of frames each way.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Dir, FrameStats, StreamId, WriteError};
use rustls::pki_types::CertificateDer;
use tessa_proto::tessa::envelope::Body;
use tessa_trust::Chain;
use tessa_wire::IfId;

use super::callers::PROOF_LIMIT;
use super::carrier::Carrier;
use super::settings::INITIAL_RTT;
use super::slowness::Slowness;
use super::{HANDSHAKE_LIMIT, MeshEvent};
use crate::Peer;
use crate::frame::{self, Decoder};

/// Past this many bytes that QUIC has not taken yet, the connection is closed.
const MAX_BACKLOG_BYTES: usize = 8 * frame::MAX_FRAME_BYTES;

/// A round trip this long may measure a stall of one end, and not the path: if it is also so many
/// times the estimate, which a queue that fills packet by packet does not reach.
const STALL: (Duration, u32) = (Duration::from_secs(2), 4);

pub struct Connection {
    pub quic: quinn_proto::Connection,
    pub peer: Peer,
    pub carrier: Carrier,
    /// Our end of the link, if the path is a one-hop path.
    pub interface: Option<IfId>,
    /// If we have dialled: which replica, counted from 1.
    pub called: Option<u16>,
    pub stage: Stage,
    pub began: Instant,
    /// For a caller that is not proven: when it is closed.
    pub prove_by: Option<Instant>,
    /// Whether its far end's chain has ever been trusted.
    pub was_proven: bool,
    pub last_heard: Instant,
    /// When we first sent something that the far end has not reacted to.
    pub waiting_since: Option<Instant>,
    /// Since when packets have arrived on this route while the stream has had a gap.
    pub stuck_since: Option<Instant>,
    /// Its owner has no room for more of its messages.
    pub is_held: bool,
    /// Whether an authentic packet has come since the last read.
    is_heard: bool,
    /// How many bytes of the incoming stream have been read.
    read_to: u64,
    /// Since when QUIC has been without a round trip, because it was told to forget a stall.
    measuring_since: Option<Instant>,
    /// How often the far end has changed its key.
    pub new_keys: u8,
    /// The longest recent wait that did end.
    pub slowness: Slowness,
    asked: u64,
    outgoing: Option<StreamId>,
    incoming: Option<StreamId>,
    backlog: VecDeque<Bytes>,
    backlog_bytes: usize,
    decoder: Decoder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Handshake,
    /// Its owner has been told, and it is the one connection of its peer.
    Open,
    Closed,
}

/// The far end broke the protocol, or cannot keep up.
pub struct Broken;

impl Connection {
    pub fn new(
        quic: quinn_proto::Connection,
        peer: Peer,
        carrier: Carrier,
        interface: Option<IfId>,
        now: Instant,
    ) -> Connection {
        Connection {
            quic,
            peer,
            called: (!carrier.to_dialler).then_some(carrier.to.port),
            carrier,
            interface,
            stage: Stage::Handshake,
            began: now,
            prove_by: matches!(peer, Peer::Caller(_)).then(|| now + PROOF_LIMIT),
            was_proven: false,
            last_heard: now,
            waiting_since: None,
            stuck_since: None,
            is_held: false,
            is_heard: false,
            read_to: 0,
            measuring_since: None,
            new_keys: 0,
            slowness: Slowness::default(),
            asked: 0,
            outgoing: None,
            incoming: None,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            decoder: Decoder::default(),
        }
    }

    /// When it is closed, unless it gets further before.
    pub fn limit(&self) -> Option<Instant> {
        match self.stage {
            Stage::Handshake => Some(self.began + HANDSHAKE_LIMIT),
            Stage::Open => self.prove_by,
            Stage::Closed => None,
        }
    }

    /// Feeds a datagram to QUIC. Returns whether it was authentic and new.
    pub fn receive(&mut self, event: quinn_proto::ConnectionEvent, now: Instant) -> bool {
        let frames = |quic: &quinn_proto::Connection| {
            let received = quic.stats().frame_rx;
            received.acks + demanding(&received)
        };
        let (before, rtt) = (frames(&self.quic), self.quic.rtt());
        self.quic.handle_event(event);
        self.forget_stall(rtt, now);
        let authentic = frames(&self.quic) != before;
        if authentic {
            (self.last_heard, self.is_heard) = (now, true);
            if let Some(since) = self.waiting_since.take() {
                self.slowness.note(now - since, now);
            }
        }
        authentic
    }

    /// QUIC would pace and repeat packets as if a stall were the round trip, and take as long again
    /// to learn better. So a sudden long one is measured again, and the second measurement counts.
    /// `before` is QUIC's estimate before the last datagram.
    fn forget_stall(&mut self, before: Duration, now: Instant) {
        let after = self.quic.rtt();
        // RFC 9002, 5.3: the first sample replaces the estimate, and later ones weigh an eighth.
        let sample =
            if before == INITIAL_RTT { after } else { (after * 8).saturating_sub(before * 7) };
        let is_second = self.measuring_since.is_some_and(|since| since + sample <= now);
        if sample >= STALL.0.max(before * STALL.1) && !is_second {
            self.measuring_since.get_or_insert(now);
            self.quic.path_changed(now);
            // This sets the timers anew, and its answer shows what was lost.
            self.quic.ping();
        } else if after != before {
            self.measuring_since = None;
        }
    }

    /// Starts the wait for an answer, if the datagrams just sent demand one.
    pub fn note_sent(&mut self, now: Instant) {
        let asked = demanding(&self.quic.stats().frame_tx);
        if asked != std::mem::replace(&mut self.asked, asked) {
            self.waiting_since.get_or_insert(now);
        }
    }

    /// How long an answer may take before the path is doubted.
    pub fn patience(&self) -> Duration {
        self.quic.rtt() * 2 + Duration::from_millis(100)
    }

    /// The chain that the far end showed.
    pub fn chain(&self) -> Option<Chain> {
        let shown = self.quic.crypto_session().peer_identity()?;
        match &shown.downcast_ref::<Vec<CertificateDer<'static>>>()?[..] {
            [member, ca] => Chain::parse(member, ca).ok(),
            _ => None,
        }
    }

    pub fn queue(&mut self, body: Body) {
        let frame = frame::encode(body);
        self.backlog_bytes += frame.len();
        self.backlog.push_back(frame);
    }

    /// Moves as much of the backlog into QUIC as flow control allows.
    pub fn write(&mut self) -> Result<(), Broken> {
        while let Some(frame) = self.backlog.front_mut() {
            self.outgoing = self.outgoing.or_else(|| self.quic.streams().open(Dir::Uni));
            let mut stream = self.quic.send_stream(self.outgoing.ok_or(Broken)?);
            match stream.write_chunks(std::slice::from_mut(frame)) {
                Ok(written) => {
                    self.backlog_bytes -= written.bytes;
                    self.backlog.drain(..written.chunks);
                }
                Err(WriteError::Blocked) => break,
                Err(_) => return Err(Broken),
            }
        }
        if self.backlog_bytes > MAX_BACKLOG_BYTES { Err(Broken) } else { Ok(()) }
    }

    /// Whether much more of an unfinished message has arrived since this last said so.
    pub fn take_progress(&mut self) -> bool {
        self.decoder.take_progress()
    }

    /// Hands `deliver` everything that has arrived whole.
    pub fn read(&mut self, mut deliver: impl FnMut(MeshEvent)) -> Result<(), Broken> {
        let is_heard = std::mem::take(&mut self.is_heard);
        self.incoming = self.incoming.or_else(|| self.quic.streams().accept(Dir::Uni));
        let Some(incoming) = self.incoming.filter(|_| !self.is_held) else { return Ok(()) };
        let mut stream = self.quic.recv_stream(incoming);
        // Only an unordered read tells a gap from a repeated frame. It gives the lowest offset first, and
        // with a length of 0 it takes nothing, so what lies behind a gap stays under flow control.
        let mut chunks = stream.read(false).map_err(|_| Broken)?;
        while let Ok(Some(next)) = chunks.next(0) {
            if next.offset != self.read_to {
                self.stuck_since = self.stuck_since.or(is_heard.then_some(self.last_heard));
                break;
            }
            let chunk = chunks.next(usize::MAX).ok().flatten().ok_or(Broken)?;
            self.decoder.push(&chunk.bytes);
            (self.read_to, self.stuck_since) = (self.read_to + chunk.bytes.len() as u64, None);
        }
        // The connection is polled for transmissions after every read.
        let _ = chunks.finalize();
        while let Some(body) = self.decoder.pop().map_err(|_| Broken)? {
            deliver(match body {
                Body::NewKey(new) => MeshEvent::NewKey(self.peer, self.check_key(&new)?),
                body => MeshEvent::Message(self.peer, body),
            });
        }
        Ok(())
    }
}

/// The frames that must be acknowledged and that show progress.
fn demanding(frames: &FrameStats) -> u64 {
    frames.stream + frames.ping + frames.crypto + frames.immediate_ack
}
