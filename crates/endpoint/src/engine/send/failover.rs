//! Host-wide reactions to a failure: move what is in flight, and probe what is in doubt.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::Sender;
use crate::paths::{LaneKey, PartId};

/// The gap between probes of a part that may well be sound, and of one that keeps failing or that a
/// single probe would clear. Probes go singly, since those that leave together are lost together.
const EAGER_GAP: Duration = Duration::from_millis(8);
const WARY_GAP: Duration = Duration::from_millis(125);
/// How long probes wait when their budget is spent.
const BUDGET_PAUSE: Duration = Duration::from_millis(20);
/// A part that no message has had to avoid for this long is no longer probed.
const MISSED_WITHIN: Duration = Duration::from_secs(10);
/// For this long after a false alarm, what is in flight over a part waits for its timeouts. A full
/// line looks dead again and again, and sending everything twice each time would keep it full.
const CRIED_WOLF: Duration = Duration::from_secs(3);

impl Sender {
    /// Takes a signed link state.
    pub fn set_link(&mut self, isd_as: IsdAs, interface: IfId, down: bool) {
        let Some(link) = self.cx.paths.set_down((isd_as, interface), down) else { return };
        if down {
            self.cx.failed.push(link);
        } else {
            self.cx.probe_at = self.cx.now.mono;
            let waiting = self.sessions.iter().filter(|(_, session)| session.messages.span() > 0);
            self.cx.to_pump.extend(waiting.map(|(key, _)| key));
        }
    }

    /// Takes a router's unsigned word that a link is down. Traffic leaves the link if it can, and
    /// returns after one answered probe.
    pub fn hint(&mut self, isd_as: IsdAs, interface: IfId) {
        if let Some(link) = self.cx.paths.notice((isd_as, interface), self.cx.now.mono) {
            self.cx.failed.push(link);
            self.cx.probe_at = self.cx.now.mono;
        }
    }

    /// Sends again whatever is in flight over the parts that have just failed.
    pub(super) fn rescue(&mut self) {
        let mut failed = std::mem::take(&mut self.cx.failed);
        let (now, parts) = (self.cx.now.mono, &self.cx.paths.parts);
        let cried_wolf =
            |id: PartId| parts[id].acquitted_at.is_some_and(|at| now - at < CRIED_WOLF);
        failed.retain(|&id| parts[id].down || !cried_wolf(id));
        if failed.is_empty() {
            return;
        }
        for (key, number) in self.cx.timers.awaited() {
            let Some(session) = self.sessions.get_mut(key) else { continue };
            if session.rescue(number, &failed, &mut self.cx) {
                self.cx.to_pump.push(key);
            }
        }
    }

    /// Probes the parts in doubt whose turn it is.
    pub(super) fn probe_doubts(&mut self) {
        let now = self.cx.now.mono;
        let doubted = self.cx.paths.parts.review();
        let parts = &self.cx.paths.parts;
        let missed = doubted.iter().filter(|&&id| now - parts[id].missed_at < MISSED_WITHIN);
        let mut turns: Vec<_> = missed.map(|&id| (parts[id].probe_at, id)).collect();
        turns.sort_unstable();
        self.cx.probe_at = Mono::NEVER;
        let mut probed = Vec::new();
        for (mut at, id) in turns {
            // A part that finds the budget spent keeps its place in the queue.
            if at <= now && self.cx.may_probe() {
                at = self.probe(id, &mut probed);
                self.cx.paths.parts[id].probe_at = at;
            }
            self.cx.probe_at = self.cx.probe_at.min(if at > now { at } else { now + BUDGET_PAUSE });
        }
    }

    /// Sends a probe across a part, unless one of those just `probed` will do. Returns the time of the next.
    fn probe(&mut self, id: PartId, probed: &mut Vec<(LaneKey, u16)>) -> Mono {
        let cx = &mut self.cx;
        let witness = cx.paths.parts[id].witness.and_then(|key| self.sessions.get_mut(key));
        let found = witness.filter(|session| session.is_open()).and_then(|session| {
            Some((cx.paths.best_across(session.chooser(), id, cx.now)?, session))
        });
        let Some((lane, session)) = found else {
            cx.paths.parts[id].witness = None;
            return cx.now.mono + WARY_GAP;
        };
        // Where messages have no other way, they test the part too.
        let record = cx.paths.lanes[lane].record;
        let wary = cx.paths.is_failing(&cx.paths.lanes[lane])
            || cx.paths.parts[id].doubt.is_noticed()
            || cx.paths.parts[id].doubt.is_still_losing(cx.now.mono)
            || record.has_just_lost()
            || session.favourite.is_some_and(|it| it.key == lane) && cx.paths.noise.is_high();
        let size = cx.paths.parts[id].doubt.size();
        if !probed.contains(&(lane, size)) {
            probed.push((lane, size));
            session.probe(lane, size, cx);
        }
        if session.is_peer_at_fault() {
            cx.paths.parts[id].witness = None;
        }
        cx.now.mono + if wary { WARY_GAP } else { EAGER_GAP }
    }
}
