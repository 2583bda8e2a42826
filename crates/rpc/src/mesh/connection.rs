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

/// A round trip this long measures a stall of one end, and not the path.
const STALL: Duration = Duration::from_secs(2);

pub struct Connection {
    pub quic: quinn_proto::Connection,
    pub peer: Peer,
    pub carrier: Carrier,
    /// Our end of the link, if the path is a one-hop path.
    pub interface: Option<IfId>,
    pub stage: Stage,
    pub began: Instant,
    /// For a caller that is not proven: when it is closed.
    pub prove_by: Option<Instant>,
    pub last_heard: Instant,
    /// When we first sent something that the far end has not reacted to.
    pub waiting_since: Option<Instant>,
    /// Since when data has arrived that cannot be read, for want of some before it.
    pub stuck_since: Option<Instant>,
    stream_frames: u64,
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
            carrier,
            interface,
            stage: Stage::Handshake,
            began: now,
            prove_by: matches!(peer, Peer::Caller(_)).then(|| now + PROOF_LIMIT),
            last_heard: now,
            waiting_since: None,
            stuck_since: None,
            stream_frames: 0,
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
            self.last_heard = now;
            if let Some(since) = self.waiting_since.take() {
                self.slowness.note(now - since, now);
            }
        }
        authentic
    }

    /// QUIC would pace and repeat packets as if a stall were the round trip, and take as long again
    /// to learn better. `before` is its estimate before the last datagram.
    fn forget_stall(&mut self, before: Duration, now: Instant) {
        let after = self.quic.rtt();
        // RFC 9002, 5.3: the first sample replaces the estimate, and later ones weigh an eighth.
        let sample =
            if before == INITIAL_RTT { after } else { (after * 8).saturating_sub(before * 7) };
        if sample >= STALL {
            self.quic.path_changed(now);
            // This sets the timers anew, and its answer shows what was lost.
            self.quic.ping();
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
        let frames = self.quic.stats().frame_rx.stream;
        if std::mem::replace(&mut self.stream_frames, frames) != frames {
            self.stuck_since.get_or_insert(self.last_heard);
        }
        self.incoming = self.incoming.or_else(|| self.quic.streams().accept(Dir::Uni));
        let Some(incoming) = self.incoming else { return Ok(()) };
        let mut stream = self.quic.recv_stream(incoming);
        let mut chunks = stream.read(true).map_err(|_| Broken)?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            self.decoder.push(&chunk.bytes);
            self.stuck_since = None;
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
