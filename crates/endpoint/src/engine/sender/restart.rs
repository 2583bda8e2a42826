//! What becomes of sessions that their peer has forgotten.
//!
//! A refusal is unsigned, so "I do not know this session" only makes the sender open another, whose
//! authenticated welcome says whether the old one is really gone, and since when. A welcome from
//! another run of the host says that of all its older sessions at once.

use tessa_clock::Mono;

use super::Sender;
use super::recovery::Sent;
use super::sessions::{Hello, Phase, Session, SessionKey};
use super::tuning::RETRY;
use crate::NotSent;

impl Sender {
    /// The peer says that it does not know an open session. Another is opened to find out.
    pub(super) fn disown(&mut self, key: SessionKey, refused: Sent) {
        let session = &mut self.sessions.all[key];
        if std::mem::replace(&mut session.is_disowned, true) {
            return;
        }
        let Session { from, to, is_retired, .. } = *session;
        // The pair's present session may be open, and then has no hello to ask with.
        let successor = if is_retired { self.start_retired(from, to) } else { self.succeed(key) };
        let hello = self.sessions.hello(successor).expect("a new session is not open");
        (hello.replaces, hello.refused) = (Some(key), Some(refused));
    }

    /// Acts on what the welcome that has opened session `key` says of others.
    pub(super) fn hear_of_predecessors(&mut self, key: SessionKey, hello: &Hello, is_known: bool) {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let (new, peer) = (sessions.all[key].channel(), &mut peers[sessions.all[key].peer]);
        let new = new.expect("it has just opened");
        let mut gone = Vec::new();
        if peer.is_new_run(new.run()) {
            // A welcome can be held up, so it speaks only of sessions that are older than its hello.
            let is_gone = |old: &SessionKey| {
                let old = sessions.all[*old].channel();
                old.is_some_and(|old| old.run() != new.run() && old.opened <= hello.first_at)
            };
            gone.extend(peer.sessions().iter().copied().filter(is_gone));
        }
        if let Some(old) = hello.replaces.filter(|old| !gone.contains(old))
            && let Some(channel) = sessions.all.get(old).and_then(Session::channel)
        {
            // A restarted peer may know the name, from a hello that came again, but not the keys.
            if is_known && channel.incarnation == new.incarnation {
                sessions.all[old].is_disowned = false;
                sessions.wake_by(old, shared.now.mono);
                // Only somebody on its path can have forged the refusal.
                if let Some(refused) =
                    hello.refused.filter(|it| peer.paths().known.contains(&it.path))
                {
                    peer.on_loss(&refused, false, &sessions.messages, shared);
                    peer.schedule(timers, &mut sessions.out.stats);
                }
            } else {
                gone.push(old);
            }
        }
        gone.retain(|&old| self.abandon(old));
        self.sessions.all[key].predecessors = gone;
        // A welcome that is sent again still tells its first time. A receipt will tell the right one.
        if hello.attempts == 1 {
            self.judge_predecessors(key);
        }
    }

    /// Sends nothing more in a session that is gone, and moves on what cannot have arrived in it.
    /// Returns whether anything is left.
    fn abandon(&mut self, old: SessionKey) -> bool {
        let session = &mut self.sessions.all[old];
        session.is_disowned = true;
        if let Phase::Open(channel) = &mut session.phase {
            channel.retire();
        }
        let unfinished = self.take_back(self.sessions.select(old, |it| !it.is_in_doubt()));
        self.start_again(old, unfinished);
        !self.sessions.all[old].messages.is_empty()
    }

    /// Probes for a receipt, while predecessors wait for one. Returns when to do so again.
    pub(super) fn ask_the_time(&mut self, key: SessionKey) -> Mono {
        let Sender { shared, sessions, peers, .. } = self;
        let mut waiting = std::mem::take(&mut sessions.all[key].predecessors);
        waiting.retain(|&old| sessions.all.get(old).is_some_and(|it| !it.messages.is_empty()));
        if waiting.is_empty() {
            return Mono::NEVER;
        }
        sessions.all[key].predecessors = waiting;
        peers[sessions.all[key].peer].probe_in(key, shared, sessions);
        shared.now.mono + RETRY
    }

    /// Ends the sessions that `key` has shown to be gone. Messages that first left after its peer took
    /// over go again, and the rest are unknown.
    #[inline]
    pub(super) fn judge_predecessors(&mut self, key: SessionKey) {
        if !self.sessions.all[key].predecessors.is_empty() {
            self.end_predecessors(key);
        }
    }

    #[cold]
    fn end_predecessors(&mut self, key: SessionKey) {
        for old in std::mem::take(&mut self.sessions.all[key].predecessors) {
            let new = self.sessions.all[key].channel().expect("it is open");
            let (since, machine) = (new.unbroken_since(), new.machine);
            let Some(session) = self.sessions.all.get(old) else { continue };
            // If the old session was acked after that, two hosts have shared the address, and
            // neither can speak for the other. Those on two machines may always have.
            let machines = machine.zip(session.channel().and_then(|it| it.machine));
            let is_shared = machines.is_some_and(|(new, old)| new != old)
                || session.acked.sent > since
                || session.channel().is_some_and(|it| it.was_heard_well_after(since));
            let safe = if is_shared { Mono::NEVER } else { since };
            let never_arrived = self.sessions.select(old, |it| it.first_sent >= safe);
            never_arrived.iter().for_each(|&it| self.sessions.messages[it].note_returned());
            let never_arrived = self.take_back(never_arrived);
            self.start_again(old, never_arrived);
            self.end(old, NotSent::NoAnswer);
        }
    }
}
