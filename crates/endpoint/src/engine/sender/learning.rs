//! What an ack or a timeout says of a path, of its parts, and of a peer's search.

use smallvec::SmallVec;

use super::backlog::Piece;
use super::estimate::speaks_for;
use super::flight::{Cargo, Sent};
use super::links::{Name, PartId};
use super::peer::Peer;
use super::steering::Steering;
use super::tuning::{ACKS_PER_PROBE, GRACE, NOISY_ACKS_PER_PROBE, RETRY};
use super::{Context, PROMISE};

impl Steering {
    /// Has the paths compared again. In an overload that would feed the overload, so only what
    /// `is_urgent` is acted on at once.
    fn note_news(&mut self, is_urgent: bool) {
        if is_urgent || !self.was_overloaded {
            self.has_news = true;
        } else {
            self.plan_at = self.plan_at.min(self.planned + RETRY);
        }
    }

    /// Whether promise 4 counts from the loss of a packet. A search's copy only explores, but those of
    /// protected messages keep coming.
    fn is_message(&self, sent: &Sent) -> bool {
        match sent.cargo {
            Cargo::Lead(_) | Cargo::Given(_) => true,
            Cargo::Copy(_) => self.is_protected,
            Cargo::Hello | Cargo::Probe | Cargo::Signpost | Cargo::Farewell => false,
        }
    }
}

impl Peer {
    /// Takes an ack, whose round trip has been measured.
    #[inline]
    pub fn note_ack(&mut self, sent: &Sent, is_late: bool, cx: &mut Context) {
        let (now, Some(mtu)) = (cx.now.mono, self.mtu(sent.path, cx)) else { return };
        let (steering, health, state) =
            (&mut self.steering, &mut cx.health, &mut cx.paths[sent.path]);
        let (is_current, is_hello) =
            (steering.current == Some(sent.path), matches!(sent.cargo, Cargo::Hello));
        if now - sent.at < PROMISE {
            health.calls.earn_one_in(1);
        }
        if steering.is_message(sent) {
            health.searches.earn_one_in(ACKS_PER_PROBE);
            let is_noisy = health.estimate.is_noisy() && !steering.was_overloaded;
            health.trials.earn_one_in(if is_noisy { NOISY_ACKS_PER_PROBE } else { ACKS_PER_PROBE });
        }
        // A false timeout is taken back, as by Eifel (RFC 4015). A link that delays by more is as bad as one that loses.
        let is_timely = !is_late || now - sent.at < GRACE;
        if is_late && is_timely {
            health.estimate.withdraw(|path, at| (path, at) == (sent.path, sent.at));
            state.record.take_back();
            state.record.lost_reply_at.take_if(|at| *at == sent.at);
            if steering.is_message(sent) {
                steering.suspects.withdraw(&state.parts, sent.at);
            }
        }
        // Acks that come together count once, and one that has overtaken another may hide a loss.
        let whole = |mtu| if sent.size >= mtu { u16::MAX } else { sent.size };
        if is_timely && !self.flight.awaits_before(sent) {
            health.estimate.repay(&state.parts, sent.at, whole(state.mtu));
            if state.heard < now {
                health.estimate.credit(&state.parts, sent.at, whole(state.mtu));
            }
        }
        cx.links.crossed(&state.links, sent.at);
        // Shrunk packets speak for those that it is sent now, but clear no link for larger ones.
        let (size, was_failing) =
            (if is_hello { u16::MAX } else { whole(mtu) }, state.record.is_failing());
        if speaks_for(size, steering.search.size) {
            state.record.pass(sent.at, size, is_late && now - sent.at < PROMISE);
        }
        steering.greeted = Default::default();
        let has_grown = is_current && sent.at > steering.search.widened;
        steering.narrow.take_if(|(lost, _)| has_grown && whole(state.mtu) >= *lost);
        let is_found = steering.search.stage > 0
            && state.record.passed >= steering.search.since
            && !state.record.is_failing();
        let is_urgent = is_found || steering.trials.has(sent.path);
        if is_urgent || was_failing != state.record.is_failing() {
            steering.note_news(is_urgent);
        }
        // A handshake's round trip includes its cryptography, and a straggler's is not the path's.
        if is_hello || sent.at <= state.record.sampled {
            return;
        }
        state.record.sample(sent.at, now - sent.at, is_late);
        if is_current && !state.record.slower_than(state.record.least_rtt).is_zero() {
            steering.plan_at = steering.plan_at.min(steering.planned + RETRY);
        } else if let Some(current) = steering.current.filter(|_| !is_current) {
            let record = &mut cx.paths[current].record;
            record.least_rtt = record.rtt;
        }
    }

    /// Takes an overdue packet. One that `is_excused` by congestion says nothing against links.
    pub fn note_loss(&mut self, sent: &Sent, is_excused: bool, cx: &mut Context) {
        self.log("a packet is overdue", Some(sent.path), cx);
        let fits = self.mtu(sent.path, cx).is_some_and(|mtu| sent.size <= mtu);
        // A loss on a link that the peer has left for its report changes no choice.
        let is_reported = |path| cx.links.is_any_reported(&cx.paths[path].links);
        let is_expected = is_reported(sent.path)
            && self.current().is_some_and(|it| !is_reported(it))
            && !self.steering.trials.has(sent.path);
        let (steering, estimate) = (&mut self.steering, &mut cx.health.estimate);
        let (state, is_message) = (&mut cx.paths[sent.path], steering.is_message(sent));
        let was_failing = state.record.is_failing();
        if fits || is_message {
            state.record.miss(sent.at, sent.size, is_message);
            state.record.explain(sent.at, is_excused);
        }
        let has_failed =
            steering.current == Some(sent.path) && state.record.is_failing() && !was_failing;
        if has_failed && steering.search.stage == 1 {
            steering.search.next_at = cx.now.mono;
        }
        steering.trials.fail(sent.path, cx.now.mono);
        if !is_expected {
            steering.note_news(
                has_failed || steering.search.stage == 2 && steering.current == Some(sent.path),
            );
        }
        // Nor does a peer that is away.
        if is_excused || steering.search.stage > 2 || steering.away.contains(&sent.at) {
            return;
        }
        let route = &cx.routes.all[self.route];
        let named = state.links.iter().copied().filter(|&id| route.is_explained_by(id, &cx.links));
        let named = SmallVec::<[PartId; 2]>::from_iter(named);
        let parts = if named.is_empty() { &state.parts[..] } else { &named };
        if estimate.blame(sent.path, parts, sent.at, sent.size) {
            let wholes = parts.iter().filter(|&&id| !matches!(cx.links[id].name, Name::Link(_)));
            wholes.for_each(|&id| estimate.fails_whole(id));
            state.record.count_loss(sent.at);
        }
        if let Cargo::Lead(Piece { is_ask: true, message, .. }) = sent.cargo
            && named.is_empty()
            && cx.messages.get(message).is_some_and(|it| it.lacks_reply)
        {
            state.record.lost_reply_at = Some(sent.at);
        }
        if is_message {
            let avoidable = parts.iter().copied().filter(|id| !route.unavoidable.contains(id));
            steering.suspects.add(avoidable, sent.at, estimate);
        }
    }
}
