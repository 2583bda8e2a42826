//! Asking this member's routers which links are up.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::{Mono, TICK};
use tessa_wire::IfId;
use tessa_wire::status::{InterfaceState, LAG, LAGGING, Status, StatusKey};

use crate::context::{Action, Cx};

/// With the heartbeats.
const ASK_EVERY: Duration = TICK.saturating_mul(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Unanswered asks after which a router is silent. We count asks and not time, so that a stall of
/// our own is not held against the router. There is no hurry: meanwhile we vouch for nothing, and
/// the far ends revoke the links if the router is really dead.
const MISSES_TO_SILENCE: usize = 12;
/// Unanswered asks after which its links are probed. Probes add load to a router that may merely
/// be slow, so one that has answered before gets longer.
const MISSES_TO_DOUBT: usize = 8;
const MISSES_TO_DOUBT_A_STRANGER: usize = 3;
/// Unanswered asks after which the siblings are asked whether they hear it.
const MISSES_TO_TELL: usize = 3;
/// An ask that we send this late shows the machine to be overloaded, and is not counted.
const LATE: Duration = Duration::from_millis(125);
/// We are in contact while something that we sent this recently has been answered.
const CONTACT_FOR: Duration = Duration::from_millis(1_400);

/// One replica's view of the routers.
pub(super) struct Routers {
    key: StatusKey,
    routers: Vec<Router>,
    next_round: Mono,
    /// When the newest question that anything answered was sent.
    contact: Option<Mono>,
}

#[derive(Default)]
pub(super) struct Router {
    /// The latest asks, by nonce and time.
    asks: VecDeque<(u64, Mono)>,
    misses: usize,
    /// It has missed several asks since its last report.
    doubted: bool,
    /// The same for fewer asks.
    missed: bool,
    /// The ask and the sequence number of the newest report.
    heard: Option<(Mono, u64)>,
    interfaces: Vec<(IfId, InterfaceState)>,
}

impl Router {
    pub fn is_silent(&self) -> bool {
        self.misses > MISSES_TO_SILENCE
    }

    /// Whether it is time to find out by other means whether its links work.
    pub fn is_doubted(&self) -> bool {
        self.doubted
    }

    /// Whether it is time to find out if the siblings hear it.
    pub fn is_missed(&self) -> bool {
        self.missed
    }

    /// What it last said of `interface`, and a time at which that was so.
    pub fn state(&self, interface: IfId) -> Option<(InterfaceState, Mono)> {
        let listed = self.interfaces.iter().find(|&&(id, _)| id == interface);
        Some((listed.map_or(InterfaceState::Unknown, |&(_, state)| state), self.heard?.0))
    }

    /// How much earlier than that its links are proven to have worked.
    pub fn lag(&self) -> Duration {
        LAG * u32::from(self.interfaces.contains(&LAGGING))
    }

    fn ask_again_at(&self) -> Mono {
        let last = self.asks.back().filter(|_| self.misses > 0 && !self.is_silent());
        last.map_or(Mono::NEVER, |&(_, at)| at + ASK_AGAIN_AFTER)
    }
}

impl Routers {
    pub fn new(cx: &Cx) -> Routers {
        Routers {
            key: StatusKey::new(cx.internal_key.as_bytes()),
            routers: cx.member.topology.routers.iter().map(|_| Router::default()).collect(),
            next_round: cx.now.mono,
            contact: None,
        }
    }

    /// In the topology's order.
    pub fn iter(&self) -> impl Iterator<Item = &Router> {
        self.routers.iter()
    }

    /// Without contact we cannot tell dead routers from our own isolation, and must say nothing.
    pub fn in_contact(&self, now: Mono) -> bool {
        self.contact.is_some_and(|contact| now < contact + CONTACT_FOR)
    }

    /// What they have said is older by `length`, and so is what they will say to the open asks.
    pub fn on_stopped(&mut self, length: Duration) {
        for router in &mut self.routers {
            let asked = router.asks.iter_mut().map(|it| &mut it.1);
            asked
                .chain(router.heard.iter_mut().map(|it| &mut it.0))
                .for_each(|at| at.backdate(length));
        }
        self.contact = self.contact.map(|at| at - length);
        self.next_round.backdate(length);
    }

    /// Something sent at `asked_at` has been answered.
    pub fn on_contact(&mut self, asked_at: Mono, now: Mono) {
        if !self.in_contact(now) {
            // The silence may have been our own, so every router gets its full time again.
            self.routers.iter_mut().for_each(|router| router.misses = router.misses.min(1));
        }
        self.contact = self.contact.max(Some(asked_at));
    }

    /// If the datagram is an authentic, new report, returns how many asks before it went unanswered.
    pub fn on_datagram(&mut self, index: usize, datagram: &[u8], now: Mono) -> Option<usize> {
        let Ok(Status::Report { nonce, sequence, interfaces }) = self.key.open(datagram) else {
            return None;
        };
        let router = self.routers.get_mut(index)?;
        let &(_, asked_at) = router.asks.iter().find(|&&(asked, _)| asked == nonce)?;
        if router.heard >= Some((asked_at, sequence)) {
            return None;
        }
        let is_lost = |at: Mono| at < asked_at && router.heard.is_some_and(|it| it.0 < at);
        let lost = router.asks.iter().filter(|&&(_, at)| is_lost(at)).count();
        (router.heard, router.interfaces) = (Some((asked_at, sequence)), interfaces);
        router.misses = router.asks.iter().filter(|&&(_, at)| at > asked_at).count().min(1);
        (router.doubted, router.missed) = (false, false);
        self.on_contact(asked_at, now);
        Some(lost)
    }

    /// Asks those that are due, half as often if nothing is `at_stake`. Returns whether there were
    /// any, and when the next is.
    pub fn poll(&mut self, cx: &mut Cx, at_stake: bool) -> (bool, Mono) {
        let now = cx.now.mono;
        let round = now >= self.next_round;
        if round {
            self.next_round =
                cx.domain_time().next_multiple(ASK_EVERY * if at_stake { 1 } else { 2 });
        }
        let mut asked = round;
        for (index, router) in self.routers.iter_mut().enumerate() {
            if now >= router.ask_again_at() || round && router.ask_again_at() == Mono::NEVER {
                let is_late = now - router.ask_again_at() > LATE;
                let nonce = cx.rng.u64(..);
                if router.asks.len() > MISSES_TO_SILENCE {
                    router.asks.pop_front();
                }
                router.asks.push_back((nonce, now));
                router.misses += usize::from(!is_late);
                let patience = if router.heard.is_some() {
                    MISSES_TO_DOUBT
                } else {
                    MISSES_TO_DOUBT_A_STRANGER
                };
                router.doubted |= router.misses > patience;
                router.missed |= router.misses > MISSES_TO_TELL;
                cx.act(Action::ToRouter(index, self.key.seal(&Status::Ask { nonce })));
                asked = true;
            }
        }
        (asked, self.routers.iter().map(Router::ask_again_at).fold(self.next_round, Mono::min))
    }
}
