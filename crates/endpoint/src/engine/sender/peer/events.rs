//! Tells a peer's parts of acks, timeouts and link reports.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::Load;

use super::Peer;
use crate::engine::sender::admission::Piece;
use crate::engine::sender::health::{News, Overdue};
use crate::engine::sender::paths::{Part, PathKey, PathTable, Sketch};
use crate::engine::sender::recovery::{Ack, Cargo, Need, Sent, Step};
use crate::engine::sender::sessions::{GRAIN, Messages, SessionKey, Sessions};
use crate::engine::sender::shared::Shared;
use crate::engine::sender::steering::Outlook;
use crate::engine::sender::timers::Timers;
use crate::engine::sender::tuning::{ACKS_PER_REVIEW, RETRY};
use crate::packet::{Note, Verdict};

impl Peer {
    /// Takes what a receipt says of the peer's socket, if anything.
    #[inline]
    pub fn on_socket_wait(&mut self, load: Option<Load>, now: Mono) {
        load.into_iter().for_each(|load| self.recovery.on_socket_wait(load, now));
        self.admission.on_socket_wait(load, now);
    }

    /// Takes what a receipt says of the peer's application.
    pub fn on_inbox_wait(&mut self, load: Load, now: Mono) {
        self.recovery.on_inbox_wait(load, now);
    }

    /// Takes a receipt's note on packets of session `key`, the newest of which the receiver `held`. Returns
    /// whether they complete a message.
    pub fn on_packets(
        &mut self,
        key: SessionKey,
        note: Note,
        held: Duration,
        shared: &mut Shared,
        sessions: &mut Sessions,
    ) -> bool {
        let (now, mut completes) = (shared.now.mono, false);
        for number in note.numbers() {
            let (session, is_searching) = (&mut sessions.all[key], self.recovery.is_searching());
            let packet = (key, session.at_peer(number));
            let Some(ack) = self.on_ack(packet, held, shared) else { continue };
            let sent = &ack.sent;
            sessions.out.stats.false_alarms += u64::from(ack.is_false_alarm());
            session.acked.note(sent.at, now);
            self.liveness.on_ack(sent.at, session.channel(), now);
            // The ack of a liveness probe's cover says nothing of the path that the messages would take.
            if session.liveness_probe.is_some()
                && (is_searching || !matches!(sent.cargo, Cargo::Probe))
            {
                self.queue(session.end_liveness_probe());
            }
            let (Cargo::Lead(piece) | Cargo::Given(piece) | Cargo::Copy(piece)) = sent.cargo else {
                continue;
            };
            let message = sessions.messages.get_mut(piece.message).filter(|it| !it.is_returned());
            let Some(message) = message.filter(|_| !piece.is_liveness_probe) else { continue };
            if shared.admission.needs_credit(now) && message.needs(&piece) && !piece.is_ask {
                shared.admission.earn_credit(&piece, message.len(), &ack, now);
            }
            if note.verdict == Verdict::NoRoom {
                if sent.charge() > 0 {
                    message.hold_until = now + GRAIN;
                    session.parked.push(piece);
                    sessions.wake_by(key, now + GRAIN);
                }
            } else if !piece.is_ask
                && message.note_arrived(&piece, now + RETRY + self.recovery.inbox_wait(now))
            {
                if let Some(turnstile) = &mut session.turnstiles[usize::from(piece.is_large)] {
                    turnstile.on_kept();
                    self.queue(std::iter::from_fn(|| turnstile.next()));
                }
                completes = true;
            }
        }
        completes
    }

    /// Takes the ack of a session's packet, which the receiver has `held` or left unread for so long.
    pub fn on_ack(
        &mut self,
        packet: (SessionKey, u64),
        held: Duration,
        shared: &mut Shared,
    ) -> Option<Ack> {
        let Shared { now, paths: table, recovery, health, admission, reviews, .. } = shared;
        let paths = &mut table.of_mut(self.steering.paths(), *now);
        let ack = self.recovery.on_ack(
            packet,
            held,
            recovery,
            paths,
            self.admission.pressure(admission),
        )?;
        self.prober = packet.0;
        self.admission.on_arrival(&ack, admission, recovery.rtt(), paths.read());
        if ack.is_queue_sample
            && let Some(delay) = self.admission.on_ack(&ack, admission, recovery, health, paths)
        {
            self.recovery.on_delay(&ack, delay, &mut paths[ack.sent.path].timing, now.mono);
        }
        if ack.sent.is_message(paths.own.is_protected) {
            let is_noisy = health.is_noisy() && !self.steering.was_overloaded();
            recovery.extra.on_ack(is_noisy);
            reviews.earn_one_in(ACKS_PER_REVIEW);
        }
        let search = self.recovery.search();
        let finding = self.health.on_ack(&ack, search, health, paths);
        table.on_ack(ack.sent.path, ack.sent.at);
        self.steering.on_ack(&ack.sent, finding, search, (reviews, table), now.mono);
        Some(ack)
    }

    /// A repeated hello has been welcomed on `path`. If the current path is another, and has had no ack since
    /// the `first` hello left, it has lost that.
    pub fn on_late_welcome(&mut self, path: PathKey, first: Mono, table: &mut PathTable) {
        if let Some(current) = self.steering.current().filter(|&it| it != path)
            && table[current].timing.acked() < first
        {
            self.health.on_hello_lost(first, &mut table[current].record);
            self.steering.on_news(News::Urgent);
        }
    }

    /// Acts on whatever is due.
    pub fn on_timer(&mut self, shared: &mut Shared, sessions: &mut Sessions, timers: &mut Timers) {
        self.timer = None;
        if self.recovery.flight().due <= shared.now.mono {
            self.expire(shared, sessions);
        }
        self.steer(shared, sessions);
        self.list(timers);
    }

    /// Queues the overdue pieces again, and has the search go on.
    fn expire(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let (messages, mut resent) = (&sessions.messages, Vec::new());
        let paths = &mut shared.paths.of_mut(self.steering.paths(), shared.now);
        let pressure = self.admission.pressure(&shared.admission);
        for sent in self.recovery.expire(messages, &shared.recovery, paths, pressure) {
            // Hellos and signposts have their own timers, and a session that the peer disowns says nothing of paths.
            let counts = !matches!(sent.cargo, Cargo::Hello | Cargo::Signpost)
                && !sessions.is_disowned(sent.session);
            sessions.out.stats.timeouts += u64::from(counts);
            let is_news = counts && self.on_timeout(&sent, messages, shared);
            if let Cargo::Lead(piece) = sent.cargo
                && let Some(again) = piece.resend(messages)
            {
                self.admission.push(again);
                resent.extend(is_news.then_some(sent));
            }
        }
        let (host, pressure) = (&shared.recovery, self.admission.pressure(&shared.admission));
        let outlook = Outlook { recovery: &self.recovery, host, pressure };
        let paths = shared.paths.of(self.steering.paths(), shared.now);
        self.preference.allow_last_tries(&resent, messages, outlook, paths);
        match self.recovery.on_resends(&resent, messages, host, paths, pressure) {
            Some(Step::Cover) => self.try_cover(shared, sessions),
            Some(Step::Widen) => self.widen(shared, sessions),
            None => {}
        }
    }

    /// Takes an overdue packet. Returns whether it is a reason to look for another path.
    fn on_timeout(&mut self, sent: &Sent, messages: &Messages, shared: &mut Shared) -> bool {
        let paths = &mut shared.paths.of_mut(self.steering.paths(), shared.now);
        self.admission.on_silence(sent.path, &shared.admission, paths.read());
        let pressure = self.admission.pressure(&shared.admission);
        let is_excused = pressure.met_a_queue(sent, paths.read());
        if is_excused {
            let news = self.health.on_overflow(sent, pressure.is_overloaded(paths.read()), paths);
            self.steering.on_news(news);
            if shared.paths[sent.path].timing.acked() > sent.at {
                // Its path is full and goes on delivering, so its limit decides how much goes elsewhere.
                return false;
            }
        } else if self.held > 0 {
            // A peer with no messages fills no queue, and would begin a count of its rate that leaves the others out.
            self.admission.on_loss(sent, messages, &mut shared.admission, &shared.health, paths);
        }
        self.on_loss(sent, is_excused, messages, shared);
        true
    }

    /// Counts a packet against its path. One that `is_excused` by a queue says nothing against links.
    pub fn on_loss(
        &mut self,
        sent: &Sent,
        is_excused: bool,
        messages: &Messages,
        shared: &mut Shared,
    ) {
        self.log("a packet is overdue", Some(sent.path), shared);
        let has_lost_reply = matches!(sent.cargo, Cargo::Lead(Piece { is_ask: true, message, .. })
            if messages.get(message).is_some_and(|it| it.lacks_reply));
        let paths = &mut shared.paths.of_mut(self.steering.paths(), shared.now);
        let loss = Overdue { sent, is_excused, has_lost_reply };
        let finding = self.health.on_loss(loss, self.recovery.search(), &mut shared.health, paths);
        if finding.has_current_failed {
            self.recovery.on_path_failing(shared.now.mono);
        }
        self.steering.on_news(finding.news);
    }

    /// The links in `news` have been reported down. What is in flight over them goes again at once, if there is a
    /// better path.
    pub fn on_link_down(&mut self, news: Sketch, shared: &mut Shared, sessions: &mut Sessions) {
        let paths = &mut shared.paths.of_mut(self.steering.paths(), shared.now);
        let (now, mut failed) = (paths.now, self.health.on_link(news, paths));
        if failed.is_empty() {
            return;
        }
        let is_signed =
            |&key: &PathKey| shared.paths[key].links.iter().any(|&id| shared.paths.links[id].down);
        let is_wasteful = self.admission.pressure(&shared.admission).is_wasteful();
        self.steering.on_link_down(!is_wasteful || failed.iter().any(is_signed), now);
        self.liveness.on_cut_off();
        self.recovery.review_timer(now);
        if self.held == 0 {
            self.probe_early(shared, sessions);
        }
        if self.in_flight() == 0 {
            return;
        }
        let paths = self.view(shared);
        let (route, links) = (paths.route(), paths.links());
        let is_cut = |place| route.links(place).iter().any(|&id| links[id].is_reported());
        if (0..route.candidates.len()).all(is_cut) {
            return self.ask_for_paths(shared);
        }
        let pressure = self.admission.pressure(&shared.admission);
        let is_lost =
            |key, link: &Part| link.down || link.has_failed() && pressure.heeds_notice(key, paths);
        failed.retain(|&key| paths[key].links.iter().any(|&id| is_lost(key, &links[id])));
        let resends = self.recovery.recall(|sent| failed.contains(&sent.path), &sessions.messages);
        let rescued = resends.len();
        self.queue(resends);
        sessions.out.stats.rescued += rescued as u64;
        if let Some(lost_on) = self.steering.current().filter(|it| failed.contains(it))
            && !self.recovery.is_lost()
        {
            self.recovery.on_path_down(lost_on, rescued, now);
            self.try_cover(shared, sessions);
        }
    }

    /// Probes an idle peer's sessions on its new way, if its next message would have no time for a liveness
    /// probe. A goodbye can then take that way too.
    fn probe_early(&mut self, shared: &mut Shared, sessions: &mut Sessions) {
        let (Some(path), now) = (self.steering.current(), shared.now.mono) else { return };
        let rtt = shared.paths[path].timing.rtt();
        let wanted = self.liveness.wants_early_probe(rtt, shared.recovery.rtt(), now);
        let Some(overdue) = wanted.filter(|_| !self.is_overloaded(shared)) else { return };
        let has_met_queue = self.admission.pressure(&shared.admission).has_met_queue(now);
        for key in self.sessions.clone() {
            if sessions.all[key].is_open()
                && shared.recovery.extra.may_try(Need::Spare, has_met_queue, now)
            {
                self.probe_in(key, shared, sessions);
                self.liveness.on_early_probe(overdue);
            }
        }
    }

    /// Some link has been signed up again. The peer compares its paths by the time `at`.
    pub fn on_link_up(&mut self, at: Mono, timers: &mut Timers) {
        self.steering.plan_by(at);
        if self.admission.has_backlog() {
            self.list(timers);
        }
    }
}
