//! What a receipt says of a session's packets and messages.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::RawPath;
use tessa_wire::notice::Share;

use super::fate::End;
use super::flight::Cargo;
use super::peer::Peer;
use super::session::{GRAIN, Phase};
use super::tuning::{BULK, RETRY, STRAINED};
use super::{Context, MessageKey, Sender, SessionKey};
use crate::engine::receive::Arrival;
use crate::packet::{Answer, Note, Verdict};
use crate::{Reply, SharedPath};

impl Sender {
    /// Takes a receipt packet. `None` means that it is not genuine.
    pub fn on_receipt(&mut self, it: &Arrival, scratch: &mut Vec<u8>) -> Option<()> {
        let (prefix, body) = (it.prefix, it.body);
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        let key = *cx.by_id.get(&prefix.session)?;
        let session = &mut cx.sessions[key];
        let Phase::Open(channel) = &mut session.phase else { return None };
        let receipt = channel.open_receipt(prefix, body, scratch, now)?;
        session.heard = now;
        let (peer_key, mut completed, mut returned) = (session.peer, false, Vec::new());
        let peer = &mut self.peers[peer_key];
        // A packet that has arrived says nothing for a message that comes back with it.
        for note in
            receipt.notes().filter(|it| matches!(it.verdict, Verdict::Returned | Verdict::Closed))
        {
            for message in cx.named_by(key, note) {
                cx.messages[message].note_returned();
                returned.push(message);
            }
        }
        let (mut held, mut is_stall) = (receipt.held, false);
        if let Some(socket) = receipt.notes().find(|it| it.verdict == Verdict::SocketWait) {
            peer.socket_wait.note(socket.load(), now);
            held += socket.load().wait;
            is_stall = socket.load().wait > STRAINED && socket.load().share > Share::DRAINS;
        }
        cx.observe_lag();
        if !is_stall {
            peer.lag.observe(held - receipt.held, now);
        }
        for note in receipt.notes() {
            let end = match note.verdict {
                Verdict::Arrived | Verdict::Marked | Verdict::NoRoom => {
                    completed |= peer.on_packets(key, note, held, cx);
                    continue;
                }
                Verdict::Acknowledged => {
                    for message in cx.named_by(key, note) {
                        peer.held -= cx.on_acknowledged(message);
                    }
                    continue;
                }
                Verdict::Declined => End::Declined,
                Verdict::Dropped => End::Dropped,
                Verdict::Returned | Verdict::Closed | Verdict::SocketWait => continue,
                Verdict::InboxWait => {
                    peer.inbox_wait.note(note.load(), now);
                    continue;
                }
            };
            for message in cx.named_by(key, note) {
                peer.held -= cx.conclude(message, end.clone());
            }
        }
        let way_back = receipt.answers.first().and_then(|_| it.packet.reply_path().ok());
        for Answer { call, mut reply } in receipt.answers {
            if let Some((_, message)) =
                cx.sessions[key].messages.first_in(call..call.saturating_add(1))
                && cx.messages[message].content.is_call
            {
                reply.came_by = way_back.as_ref().and_then(|raw| cx.path_like(raw, message));
                peer.held -= cx.conclude(message, End::Acknowledged(reply));
            }
        }
        if receipt.renew {
            peer.acked.at = Mono(0);
        }
        let returned = self.take_back(returned);
        let (cx, peer) = (&mut self.cx, &mut self.peers[peer_key]);
        let mut next = 0;
        while let Some((number, message)) = cx.sessions[key].messages.first_in(next..receipt.below)
            && cx.messages[message].is_in_doubt()
        {
            peer.held -= cx.on_acknowledged(message);
            next = number + 1;
        }
        if completed && !cx.sessions[key].messages.is_empty() {
            cx.wake_by(key, now + RETRY);
        }
        peer.settle(cx);
        self.start_again(key, returned);
        let session = &self.cx.sessions[key];
        if receipt.renew && !session.is_retired && !session.messages.is_empty() {
            self.flow(session.from, session.to);
        }
        let session = &self.cx.sessions[key];
        if receipt.renew && session.messages.is_empty() {
            self.cx.wake_by(key, now);
        }
        self.judge_predecessors(key);
        Some(())
    }
}

impl Context {
    /// A known path through the same interfaces, and so the same networks. A reply follows the latest
    /// packet of its session, which need not be one of its own message.
    fn path_like(&self, raw: &RawPath, message: MessageKey) -> Option<SharedPath> {
        let interfaces = |raw: &RawPath| -> SmallVec<[_; 16]> {
            let fields = raw.fields();
            let hops = fields.iter().flat_map(|it| it.hops());
            hops.map(|(_, hop)| (hop.ingress, hop.egress)).collect()
        };
        let (wanted, others) = (interfaces(raw), self.paths.values().map(|it| &it.path));
        let mut known = self.messages[message].paths.iter().chain(others);
        known.find(|it| interfaces(it.raw()) == wanted).cloned()
    }

    /// Takes the application's answer, if the message has left whole. Returns the charge that ends.
    #[must_use]
    fn conclude(&mut self, key: MessageKey, end: End) -> usize {
        if self.messages[key].is_in_doubt() { self.settle(key, end) } else { 0 }
    }

    /// The same for a bare acknowledgement. That ends no call, but shows that its reply has been lost,
    /// unless it is just behind.
    #[must_use]
    fn on_acknowledged(&mut self, key: MessageKey) -> usize {
        let message = &mut self.messages[key];
        if !message.content.is_call {
            return self.conclude(key, End::Acknowledged(Reply::default()));
        } else if message.is_in_doubt() && !std::mem::replace(&mut message.lacks_reply, true) {
            let (session, at) = (message.session, self.now.mono + GRAIN);
            message.ask_at = at;
            self.wake_by(session, at);
        }
        0
    }

    /// The unsettled messages that a note is about.
    fn named_by(&self, key: SessionKey, note: Note) -> SmallVec<[MessageKey; 8]> {
        let end = if note.verdict == Verdict::Closed { u32::MAX } else { note.numbers().end };
        let next = |first| self.sessions[key].messages.first_in(first..end);
        std::iter::successors(next(note.first), |it| next(it.0 + 1)).map(|it| it.1).collect()
    }
}

impl Peer {
    /// Takes a note on packets of session `key`, the newest of which the receiver `held`. Returns whether
    /// they complete a message.
    fn on_packets(
        &mut self,
        key: SessionKey,
        note: Note,
        held: Duration,
        cx: &mut Context,
    ) -> bool {
        let (now, mut completes) = (cx.now.mono, false);
        for number in note.numbers() {
            let (number, is_searching) = (cx.sessions[key].at_peer(number), self.is_searching());
            let Some(sent) = self.on_ack((key, number), held, cx) else { continue };
            let session = &mut cx.sessions[key];
            session.acked.note(sent.at, now);
            self.acked.note(sent.at, now);
            (self.was_cut_off, self.early_knock) = (false, None);
            if let Some(channel) = session.channel().filter(|it| !it.is_with(&self.run)) {
                self.run = Some(channel.run());
            }
            // The answer to a knock's cover says nothing of the path that the messages would take.
            if session.liveness_probe.is_some()
                && (is_searching || !matches!(sent.cargo, Cargo::Probe))
            {
                self.end_liveness_probe(session);
            }
            let (Cargo::Lead(piece) | Cargo::Given(piece) | Cargo::Copy(piece)) = sent.cargo else {
                continue;
            };
            let message = cx.messages.get_mut(piece.message).filter(|it| !it.is_returned());
            let Some(message) = message.filter(|_| !piece.is_liveness_probe) else { continue };
            if cx.credit.binds(now) && message.needs(&piece) && !piece.is_ask {
                if message.len() > BULK {
                    cx.credit.on_other_work(1);
                } else if piece.offset == 0 {
                    cx.credit.on_arrival(now - sent.at, [cx.waits.unread, held]);
                }
            }
            if note.verdict == Verdict::NoRoom {
                if sent.charge() > 0 {
                    message.hold_until = now + GRAIN;
                    session.parked.push(piece);
                    cx.wake_by(key, now + GRAIN);
                }
            } else if !piece.is_ask
                && message.note_arrived(&piece, now + RETRY + self.inbox_wait.at(now))
            {
                if let Some(turnstile) = &mut session.turnstiles[usize::from(piece.is_large)] {
                    turnstile.on_kept();
                    std::iter::from_fn(|| turnstile.next()).for_each(|it| self.backlog.push(it));
                }
                completes = true;
            }
        }
        completes
    }
}
