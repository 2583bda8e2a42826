//! Leases, by which a replica knows without asking that it holds all that is saved.
//!
//! A sibling that grants one has saved nothing that the holder lacks, and saves nothing more until the
//! holder has it or the lease has ended. Only the replica that puts a record calls it saved, so a lease from
//! every sibling does for a [`Store::sync`]. Leases travel in heartbeats, and cost no message but the first.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::store::{Lease, lease};

use crate::group::State;
use crate::store::Store;

/// It outlasts the gap between two heartbeats. A holder that falls silent holds up saves for so long, once.
pub(crate) const LEASE: Duration = Duration::from_millis(2_450);
/// A holder takes it to end this much sooner, since its clock may run slower than the grantor's.
const DRIFT: Duration = Duration::from_millis(50);
/// A request counts for so long, which is until the holder's next heartbeat is overdue.
const REQUEST_LASTS: Duration = LEASE;
/// A replica asks for leases until it has had no reader for this long.
const WANTED_FOR: Duration = Duration::from_secs(60);
/// A wall clock that is set forward by this much may have been stopped with its machine, and the monotonic one too.
const STEP: Duration = DRIFT;

pub(crate) struct Leases {
    /// By replica; our own stays unused.
    siblings: Vec<Sibling>,
    wanted_until: Mono,
    /// This replica or a sibling has begun to want leases.
    has_news: bool,
    /// The last reading of both clocks, and until when leases may rest on tokens from before a stop.
    clocks: Now,
    doubted_until: Mono,
}

#[derive(Clone, Default)]
struct Sibling {
    /// When the lease that we hold from it ends.
    held_until: Mono,
    /// The same for ours to it.
    granted_until: Mono,
    /// Its last request, and when that came.
    request: Option<(lease::Request, Mono)>,
    /// It may lack what we have saved, unless it has read our changes up to this one.
    must_read: u64,
}

impl Leases {
    /// An earlier run may have granted some a moment ago.
    pub fn new(replicas: usize, now: Now) -> Leases {
        let sibling = Sibling { granted_until: now.mono + LEASE, ..Sibling::default() };
        let siblings = vec![sibling; replicas];
        Leases {
            siblings,
            wanted_until: Mono(0),
            has_news: false,
            clocks: now,
            doubted_until: Mono(0),
        }
    }

    /// Notices a stop that only the wall clock shows.
    fn read_clocks(&mut self, now: Now) -> Mono {
        let [forward, _] = now.set_since(std::mem::replace(&mut self.clocks, now));
        if forward > STEP {
            self.doubted_until = now.mono + REQUEST_LASTS + LEASE;
        }
        now.mono
    }

    pub fn granted_until(&self, sibling: u8) -> Mono {
        self.siblings[usize::from(sibling)].granted_until
    }

    /// `sibling` gets no lease until it has read our changes up to this one.
    pub fn must_read(&mut self, sibling: u8, change: u64) {
        let must_read = &mut self.siblings[usize::from(sibling)].must_read;
        *must_read = change.max(*must_read);
    }

    /// What an earlier incarnation has granted or asked is void.
    pub fn on_restarted(&mut self, sibling: u8, changes: u64) {
        self.must_read(sibling, changes);
        let sibling = &mut self.siblings[usize::from(sibling)];
        (sibling.held_until, sibling.request) = (Mono(0), None);
    }
}

impl Store {
    /// Whether everything that is saved can be read here now, with no [`Store::sync`]. Asking makes it
    /// likely for the next minute.
    pub fn is_current(&mut self, now: Now) -> bool {
        let now = self.leases.read_clocks(now);
        self.leases.has_news |= self.leases.wanted_until <= now;
        self.leases.wanted_until = now + WANTED_FOR;
        let Leases { siblings, doubted_until, .. } = &self.leases;
        let is_held =
            |it: u8| (*doubted_until..siblings[usize::from(it)].held_until).contains(&now);
        self.state() == State::Ready && self.group.siblings().all(is_held)
    }

    /// Whether a heartbeat should go now. Until the first leases are granted, each lookup costs a sync.
    pub fn take_lease_news(&mut self) -> bool {
        std::mem::take(&mut self.leases.has_news)
    }

    /// What the next heartbeat to `sibling` asks and grants.
    pub fn lease_for(&mut self, sibling: u8, now: Now) -> Option<Lease> {
        let now = self.leases.read_clocks(now);
        if !self.group.is_sibling(sibling) || self.state() != State::Ready {
            return None;
        }
        let request = (now < self.leases.wanted_until)
            .then(|| lease::Request { token: now.0, read_upto: self.pulls.cursor(sibling) });
        let theirs = &mut self.leases.siblings[usize::from(sibling)];
        // A lease that went on and on would hold up a put for as long.
        let granted = theirs.request.filter(|&(request, at)| {
            now < at + REQUEST_LASTS
                && request.read_upto >= theirs.must_read
                && !self.writes.awaits(sibling)
        });
        let grant = granted.map(|(request, at)| {
            theirs.granted_until = now + LEASE;
            lease::Grant { until: (Mono(request.token) + (theirs.granted_until - at)).0 }
        });
        let [from, to] = [self.group.me, sibling].map(|it| self.group.incarnation(it));
        (request.is_some() || grant.is_some()).then_some(Lease { from, to, request, grant })
    }

    /// A sibling's heartbeat has brought this.
    pub fn on_lease(&mut self, sibling: u8, lease: &Lease, now: Mono) {
        if self.group.is_sibling(sibling)
            && [lease.from, lease.to]
                == [sibling, self.group.me].map(|it| self.group.incarnation(it))
        {
            let theirs = &mut self.leases.siblings[usize::from(sibling)];
            self.leases.has_news |= theirs.request.is_none() && lease.request.is_some();
            theirs.request = lease.request.map(|request| (request, now));
            if let Some(grant) = lease.grant {
                theirs.held_until = Mono(grant.until).min(now + LEASE) - DRIFT;
            }
        }
    }
}
