//! What a receipt says of a session's packets and messages.

use smallvec::SmallVec;
use tessa_wire::RawPath;

use super::Sender;
use super::paths::PathTable;
use super::sessions::{End, Message, Phase};
use super::tuning::RETRY;
use crate::SharedPath;
use crate::engine::receive::Arrival;
use crate::packet::{Answer, Verdict};

impl Sender {
    /// Takes a receipt packet. `None` means that it is not genuine.
    pub fn on_receipt(&mut self, it: &Arrival, scratch: &mut Vec<u8>) -> Option<()> {
        let Sender { shared, sessions, peers, .. } = self;
        let (key, now) = (*sessions.by_id.get(&it.prefix.session)?, shared.now.mono);
        let session = &mut sessions.all[key];
        let Phase::Open(channel) = &mut session.phase else { return None };
        let receipt = channel.open_receipt(it.prefix, it.body, scratch, now)?;
        session.heard = now;
        let (peer_key, mut completed, mut returned) = (session.peer, false, Vec::new());
        let peer = &mut peers[peer_key];
        // A packet that has arrived says nothing for a message that comes back with it.
        for note in
            receipt.notes().filter(|it| matches!(it.verdict, Verdict::Returned | Verdict::Closed))
        {
            for message in sessions.named_by(key, note) {
                sessions.messages[message].note_returned();
                returned.push(message);
            }
        }
        let socket =
            receipt.notes().find(|it| it.verdict == Verdict::SocketWait).map(|it| it.load());
        let held = socket.map_or(receipt.held, |it| receipt.held + it.wait);
        shared.admission.observe_lag(sessions.messages.len(), now);
        peer.on_socket_wait(socket, now);
        for note in receipt.notes() {
            let end = match note.verdict {
                Verdict::Arrived | Verdict::Marked | Verdict::NoRoom => {
                    completed |= peer.on_packets(key, note, held, shared, sessions);
                    continue;
                }
                Verdict::Acknowledged => {
                    for message in sessions.named_by(key, note) {
                        peer.release(sessions.on_acknowledged(message, now));
                    }
                    continue;
                }
                Verdict::Declined => End::Declined,
                Verdict::Dropped => End::Dropped,
                Verdict::Returned | Verdict::Closed | Verdict::SocketWait => continue,
                Verdict::InboxWait => {
                    peer.on_inbox_wait(note.load(), now);
                    continue;
                }
            };
            for message in sessions.named_by(key, note) {
                peer.release(sessions.conclude(message, end.clone(), now));
            }
        }
        let way_back = receipt.answers.first().and_then(|_| it.packet.reply_path().ok());
        for Answer { call, mut reply } in receipt.answers {
            if let Some((_, message)) =
                sessions.all[key].messages.first_in(call..call.saturating_add(1))
                && sessions.messages[message].content.is_call
            {
                let call = &sessions.messages[message];
                reply.came_by =
                    way_back.as_ref().and_then(|raw| path_like(raw, call, &shared.paths));
                peer.release(sessions.conclude(message, End::Acknowledged(reply), now));
            }
        }
        if receipt.renew {
            peer.on_parting();
        }
        let returned = if returned.is_empty() { Vec::new() } else { self.take_back(returned) };
        let (sessions, peer) = (&mut self.sessions, &mut self.peers[peer_key]);
        let mut next = 0;
        while let Some((number, message)) = sessions.all[key].messages.first_in(next..receipt.below)
            && sessions.messages[message].is_in_doubt()
        {
            peer.release(sessions.on_acknowledged(message, now));
            next = number + 1;
        }
        if completed && !sessions.all[key].messages.is_empty() {
            sessions.wake_by(key, now + RETRY);
        }
        peer.schedule(&mut self.timers, &mut sessions.out.stats);
        if !returned.is_empty() {
            self.start_again(key, returned);
        }
        let session = &self.sessions.all[key];
        if receipt.renew && !session.is_retired && !session.messages.is_empty() {
            self.flow(session.from, session.to);
        }
        if receipt.renew && self.sessions.all[key].messages.is_empty() {
            self.sessions.wake_by(key, now);
        }
        self.judge_predecessors(key);
        Some(())
    }
}

/// A known path through the same interfaces as `raw`, and so the same networks. A reply follows the latest
/// packet of its session, which need not be one of its own `call`.
fn path_like(raw: &RawPath, call: &Message, table: &PathTable) -> Option<SharedPath> {
    let interfaces = |raw: &RawPath| -> SmallVec<[_; 16]> {
        let fields = raw.fields();
        let hops = fields.iter().flat_map(|it| it.hops());
        hops.map(|(_, hop)| (hop.ingress, hop.egress)).collect()
    };
    let (wanted, mut known) = (interfaces(raw), call.paths.iter().chain(table.in_use()));
    known.find(|it| interfaces(it.raw()) == wanted).cloned()
}
