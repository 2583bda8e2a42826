//! A core hands link states down to the members that report to it.
//!
//! Nothing here is urgent: endpoints have left a dead link long before it is signed, and a server
//! with lookups to answer fetches what it lacks. So each member waits for a turn of its own, and
//! then gets all records of an incident in one message, from one core.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::Report;
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::flood;
use crate::context::Cx;
use crate::link_questions::compare;

/// The turns are spread over this much time for each follower, up to a limit.
const SPREAD_PER_FOLLOWER: Duration = Duration::from_millis(100);
const LONGEST_SPREAD: Duration = Duration::from_millis(2_500);
/// A spare core waits this much longer, for a report which shows that the first has done the work.
const SPARE_WAITS: Duration = Duration::from_secs(2);
/// Further records wait for the next turn, so that a storm takes longer and not more cores.
const STATES_PER_TURN: usize = 24;
/// A member that has not reported for this long has moved to other cores.
const LEFT_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Followers {
    each: BTreeMap<Peer, Follower>,
    /// The latest change of each member's link state, by number.
    changes: BTreeMap<IsdAs, u64>,
    last_change: u64,
    next_turn: Mono,
}

struct Follower {
    /// It has every change up to this one.
    told: u64,
    turn: Mono,
    spare: bool,
    reported_at: Mono,
}

impl Followers {
    pub fn on_report(&mut self, cx: &mut Cx, peer: Peer, report: &Report) {
        let now = cx.now.mono;
        let earlier = self.each.remove(&peer).filter(|it| now < it.reported_at + LEFT_AFTER);
        let is_behind = || report.digest != Some(cx.store.link_states().digest());
        let (told, turn) = match earlier {
            Some(it) if it.told < self.last_change && is_behind() => (it.told, it.turn),
            None if is_behind() => {
                compare(cx, peer);
                (self.last_change, Mono::NEVER)
            }
            _ => (self.last_change, Mono::NEVER),
        };
        self.each.insert(peer, Follower { told, turn, spare: report.spare, reported_at: now });
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.each.remove(&peer);
    }

    pub fn on_changed(&mut self, member: IsdAs) {
        if !self.each.is_empty() {
            self.last_change += 1;
            self.changes.insert(member, self.last_change);
            self.next_turn = Mono(0);
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if now < self.next_turn {
            return self.next_turn;
        }
        self.each.retain(|_, follower| now < follower.reported_at + LEFT_AFTER);
        let spread = (SPREAD_PER_FOLLOWER * self.each.len() as u32).min(LONGEST_SPREAD);
        for (&peer, follower) in &mut self.each {
            if follower.turn <= now {
                let untold = self.changes.iter().filter(|&(_, &change)| change > follower.told);
                let mut untold: Vec<_> =
                    untold.map(|(&member, &change)| (change, member)).collect();
                untold.sort_unstable();
                untold.truncate(STATES_PER_TURN);
                follower.told = untold.last().map_or(self.last_change, |&(change, _)| change);
                follower.turn = Mono::NEVER;
                flood::send_those(cx, peer, untold.into_iter().map(|(_, member)| member));
            }
            if follower.turn == Mono::NEVER && follower.told < self.last_change {
                // The first fifth is left for the incident's other records to arrive.
                let wait = spread.mul_f64(0.2 + 0.8 * cx.rng.f64());
                follower.turn =
                    now + if follower.spare { spread + SPARE_WAITS + wait } else { wait };
            }
        }
        self.next_turn = self.each.values().map(|it| it.turn).min().unwrap_or(Mono::NEVER);
        self.next_turn
    }
}
