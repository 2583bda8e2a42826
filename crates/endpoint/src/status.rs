//! What a host tells its operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_path::Link;
use tessa_wire::IsdAs;

/// A host at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Counts since the host started.
    pub stats: Stats,
    /// The threads that carry its messages.
    pub threads: usize,
    /// Sessions on which it receives.
    pub sessions_in: usize,
    /// Sessions on which it sends.
    pub sessions_out: usize,
    /// Bytes of received messages that are unfinished, or wait for their application's answer.
    pub inbox_bytes: usize,
    /// What the replies count for that it keeps, in case their callers ask again.
    pub reply_bytes: usize,
    /// The networks that it sends to. One appears once for each policy in use.
    pub routes: Vec<RouteStatus>,
    /// The links that its messages keep off.
    pub avoided: Vec<AvoidedLink>,
    /// What its operator must mend: a folder that it refuses, replicas that it cannot follow, or lost trust.
    pub alarms: Vec<String>,
    /// Whether a replica has lately told a time that agrees with its wall clock.
    pub is_clock_confirmed: bool,
}

impl Status {
    /// Adds the status of another of the host's threads, which opens the sessions with some members.
    pub(crate) fn absorb(&mut self, other: Status) {
        self.stats.absorb(other.stats);
        self.threads += other.threads;
        self.sessions_in += other.sessions_in;
        self.sessions_out += other.sessions_out;
        self.inbox_bytes += other.inbox_bytes;
        self.reply_bytes += other.reply_bytes;
        let theirs = BTreeSet::from_iter(other.routes.iter().map(|it| it.dst));
        self.routes.retain(|old| !theirs.contains(&old.dst));
        self.routes.extend(other.routes);
        for new in other.avoided {
            match self.avoided.iter_mut().find(|old| old.link == new.link) {
                Some(old) => old.avoided_for = old.avoided_for.max(new.avoided_for),
                None => self.avoided.push(new),
            }
        }
    }
}

/// A host's paths to one network under one policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteStatus {
    /// The network.
    pub dst: IsdAs,
    /// Its cached paths.
    pub paths: usize,
    /// Those that cross no link which it avoids.
    pub usable: usize,
    /// The usable ones that the worst cut of one link would leave.
    pub spares: usize,
}

impl RouteStatus {
    /// Of so many `paths`, given the links of each usable one.
    pub(crate) fn of<L: Ord>(
        dst: IsdAs,
        paths: usize,
        usable_paths: impl Iterator<Item = impl IntoIterator<Item = L>>,
    ) -> RouteStatus {
        let (mut usable, mut crossings) = (0usize, BTreeMap::<L, usize>::new());
        for links in usable_paths {
            usable += 1;
            links.into_iter().for_each(|link| *crossings.entry(link).or_default() += 1);
        }
        let worst_cut = crossings.into_values().max().unwrap_or(0);
        RouteStatus { dst, paths, usable, spares: usable.saturating_sub(worst_cut) }
    }
}

/// A link that a host's messages keep off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AvoidedLink {
    /// Its two ends.
    pub link: Link,
    /// How long it has been avoided without a break.
    pub avoided_for: Duration,
    /// Whether an owner has signed that it is down. If not, this host suspects it.
    pub declared_down: bool,
}

/// Counts since the host started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// SCION packets sent.
    pub packets_sent: u64,
    /// Their bytes.
    pub bytes_sent: u64,
    /// Packets that only tested a path.
    pub probes: u64,
    /// Packets whose receipt did not come in time.
    pub timeouts: u64,
    /// Timeouts whose receipt came after all.
    pub false_alarms: u64,
    /// Entries that it has looked through: unanswered packets, backlogs and sessions.
    pub scanned: u64,
    /// Parts of messages sent again early, because a link under them had failed.
    pub rescued: u64,
    /// SCMP notices that were taken as hints.
    pub hints: u64,
    /// Routers' notices of a queue that were taken.
    pub busy_notices: u64,
    /// Notices of either kind that matched nothing that this host sent.
    pub hints_ignored: u64,
    /// Packets that were malformed, damaged or forged.
    pub rejected: u64,
    /// Packets of messages that had already arrived.
    pub duplicates: u64,
    /// Sessions opened by this host.
    pub sessions_opened: u64,
    /// Messages that were passed to the application's queue.
    pub delivered: u64,
    /// Messages that went back to their senders unseen: too late, displaced, or after a close.
    pub returned: u64,
    /// Packets whose contents found no room.
    pub no_room: u64,
    /// Packets from peers that speak another version of the message protocol.
    pub other_version: u64,
}

impl Stats {
    fn absorb(&mut self, other: Stats) {
        *self = Stats {
            packets_sent: self.packets_sent + other.packets_sent,
            bytes_sent: self.bytes_sent + other.bytes_sent,
            probes: self.probes + other.probes,
            timeouts: self.timeouts + other.timeouts,
            false_alarms: self.false_alarms + other.false_alarms,
            scanned: self.scanned + other.scanned,
            rescued: self.rescued + other.rescued,
            hints: self.hints + other.hints,
            busy_notices: self.busy_notices + other.busy_notices,
            hints_ignored: self.hints_ignored + other.hints_ignored,
            rejected: self.rejected + other.rejected,
            duplicates: self.duplicates + other.duplicates,
            sessions_opened: self.sessions_opened + other.sessions_opened,
            delivered: self.delivered + other.delivered,
            returned: self.returned + other.returned,
            no_room: self.no_room + other.no_room,
            other_version: self.other_version + other.other_version,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_are_the_paths_that_the_worst_cut_leaves() {
        let spares = |paths: &[&str]| {
            RouteStatus::of(IsdAs(1), paths.len(), paths.iter().map(|it| it.chars())).spares
        };
        assert_eq!([spares(&[]), spares(&["ab"]), spares(&["ab", "cd"])], [0, 0, 1]);
        assert_eq!(spares(&["az", "bz", "cz"]), 0);
        assert_eq!(spares(&["ay", "by", "cy", "dz"]), 1);
        assert_eq!(spares(&["ay", "az", "by", "bz"]), 2);
    }
}
