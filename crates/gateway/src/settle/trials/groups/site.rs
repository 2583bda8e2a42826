//! A group's machines, and the sessions between each seat and the lead that it knows of.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::Address;

use super::Trial;
use crate::group::trials::cluster::Cluster;
use crate::group::trials::faults::{Faults, Losses};
use crate::group::{Outlook, SEATS};
use crate::log::Log;

pub(crate) struct Site<S: Side> {
    pub cluster: Cluster,
    pub faults: Faults,
    pub addresses: [Address; SEATS],
    pub hosts: [Option<Host<S>>; SEATS],
    last_session: u64,
}

/// What runs on a machine beside its seat.
pub(crate) struct Host<S: Side> {
    start: u32,
    pub seat: S,
    pub lead: Option<(S::Lead, u64)>,
    /// Its own session, and each seat's with its lead.
    session: Option<Session>,
    guests: [Option<Session>; SEATS],
    /// Nothing overtakes what it has sent to each machine by then.
    sent_until: [Mono; SEATS],
    dials_at: Mono,
}

#[derive(Clone, Copy, PartialEq)]
struct Session {
    id: u64,
    peer: usize,
    term: u64,
}

/// The paying or the receiving side of a gateway, as one seat has it.
pub(crate) trait Side: Sized + 'static {
    type Lead;

    fn site(trial: &mut Trial) -> &mut Site<Self>;
    fn new(run: u64, now: Mono) -> Self;
    fn lead(trial: &mut Trial, at: usize, log: Log) -> Self::Lead;
    fn connect(trial: &mut Trial, at: usize);
    fn disconnect(&mut self, now: Mono);
    fn expect(&mut self, outlook: Outlook);
    fn lose_guest(lead: &mut Self::Lead, session: u64, now: tessa_clock::Now);
    /// Polls its machines, and carries out their actions.
    fn act(trial: &mut Trial, at: usize);
}

impl<S: Side> Site<S> {
    pub fn new(seed: u64, addresses: [&str; SEATS], losses: Losses) -> Site<S> {
        let mut cluster = Cluster::new(seed, Duration::from_secs(86_400));
        drop(Log::open_shared(cluster.disk(0), cluster.setup(0)).unwrap());
        cluster.found().unwrap();
        cluster.mend().unwrap();
        let (addresses, hosts) = (addresses.map(|it| it.parse().unwrap()), Default::default());
        Site { cluster, faults: Faults::new(losses), addresses, hosts, last_session: 0 }
    }

    pub fn host(&mut self, at: usize) -> &mut Host<S> {
        self.hosts[at].as_mut().unwrap()
    }

    pub fn lead(&mut self, at: usize) -> Option<&mut S::Lead> {
        self.hosts[at].as_mut()?.lead.as_mut().map(|it| &mut it.0)
    }
}

impl Trial {
    /// Has a machine's process take an event, unless that ends first. A paused one takes it when it goes on.
    pub fn at<S: Side>(
        &mut self,
        time: Duration,
        at: usize,
        event: impl FnOnce(&mut Trial) + 'static,
    ) {
        let start = S::site(self).cluster.machines[at].starts;
        self.after(time, move |trial| trial.run_at::<S>(at, start, Box::new(event)));
    }

    fn run_at<S: Side>(&mut self, at: usize, start: u32, event: super::Event) {
        let (now, machine) = (self.now, &S::site(self).cluster.machines[at]);
        if machine.starts != start || machine.process.is_none() {
        } else if now <= machine.paused_until {
            let time = machine.paused_until - now + Duration::from_nanos(1);
            self.after(time, move |trial| trial.run_at::<S>(at, start, event));
        } else {
            self.mind::<S>(at);
            event(self);
            self.go_on::<S>(at);
        }
    }

    /// The same for an event that is lost with the machine's lead.
    pub fn at_lead<S: Side>(
        &mut self,
        time: Duration,
        at: usize,
        event: impl FnOnce(&mut Trial) + 'static,
    ) {
        let epoch = move |trial: &mut Trial| S::site(trial).host(at).lead.as_ref().map(|it| it.1);
        let own = epoch(self);
        self.at::<S>(time, at, move |trial| {
            if epoch(trial) == own {
                event(trial);
            }
        });
    }

    /// Does all that a machine can do now.
    pub fn go_on<S: Side>(&mut self, at: usize) {
        self.mind::<S>(at);
        if S::site(self).hosts[at].is_some() {
            S::act(self, at);
            S::site(self).cluster.poll(at);
            self.mind::<S>(at);
        }
    }

    /// Gives a machine the state that goes with its process, its lead and its leader.
    fn mind<S: Side>(&mut self, at: usize) {
        let (now, site) = (self.now, S::site(self));
        let (start, round_trip) = (site.cluster.machines[at].starts, site.cluster.round_trip);
        let Some(seat) = site.cluster.seat(at) else { return self.end_process::<S>(at) };
        let (run, lead) =
            (seat.runs()[at].random, seat.lead().map(|(log, epoch)| (log.clone(), epoch)));
        let missed = [0, 1, 2].map(|it| seat.misses(it));
        let outlook = seat.outlook();
        let leader = seat.leader().filter(|_| !outlook.is_stranded).map(|it| (it, seat.term()));
        if site.hosts[at].as_ref().is_none_or(|it| it.start != start) {
            self.end_process::<S>(at);
            let (lead, session, guests, sent_until, dials_at) = Default::default();
            S::site(self).hosts[at] = Some(Host {
                start,
                seat: S::new(run, now),
                lead,
                session,
                guests,
                sent_until,
                dials_at,
            });
        }
        if S::site(self).host(at).lead.as_ref().map(|it| it.1) != lead.as_ref().map(|it| it.1) {
            (0..SEATS).for_each(|guest| self.end_guest::<S>(at, guest));
            S::site(self).host(at).lead = lead.map(|(log, epoch)| (S::lead(self, at, log), epoch));
        }
        (0..SEATS).filter(|&it| missed[it]).for_each(|guest| self.end_guest::<S>(at, guest));
        if S::site(self).host(at).session.is_some_and(|it| leader != Some((it.peer, it.term))) {
            self.end_session::<S>(at);
        }
        let host = S::site(self).host(at);
        host.seat.expect(outlook);
        if let Some((peer, term)) =
            leader.filter(|_| host.session.is_none() && host.dials_at <= now)
        {
            host.dials_at = now + Duration::from_millis(20) + round_trip;
            self.dial::<S>(at, peer, term);
        }
    }

    /// A session begins once the lead has said so. One whose first words are lost never does.
    fn dial<S: Side>(&mut self, at: usize, peer: usize, term: u64) {
        let site = S::site(self);
        site.last_session += 1;
        let (id, start) = (site.last_session, site.cluster.machines[at].starts);
        self.carry::<S>(at, peer, move |trial| {
            let is_missed = S::site(trial).cluster.seat(peer).unwrap().misses(at);
            let host = S::site(trial).host(peer);
            if is_missed || host.lead.is_none() || host.guests[at].is_some_and(|it| it.id > id) {
                return;
            }
            trial.end_guest::<S>(peer, at);
            S::site(trial).host(peer).guests[at] = Some(Session { id, peer: at, term });
            trial.carry::<S>(peer, at, move |trial| {
                if S::site(trial).host(at).start == start {
                    trial.end_session::<S>(at);
                    S::site(trial).host(at).session = Some(Session { id, peer, term });
                    S::connect(trial, at);
                }
            });
        });
    }

    /// Returns whether the network has taken it.
    fn carry<S: Side>(
        &mut self,
        from: usize,
        to: usize,
        event: impl FnOnce(&mut Trial) + 'static,
    ) -> bool {
        let (now, site) = (self.now, S::site(self));
        if site.cluster.cuts[from][to] && from != to {
            return false;
        }
        let time = if from != to && site.cluster.is_faulty() {
            site.cluster.delay(500)
        } else {
            site.cluster.delay(2)
        };
        let time = time + site.cluster.round_trip / 2 * u32::from(from != to);
        let paused_until = site.cluster.machines[to].paused_until + Duration::from_nanos(1);
        let mut arrives = (now + time).max(site.cluster.holds[from][to]).max(paused_until);
        if let Some(host) = &mut site.hosts[from] {
            arrives = arrives.max(host.sent_until[to]);
            host.sent_until[to] = arrives;
        }
        let start = site.cluster.machines[to].starts;
        self.after(arrives - now, move |trial| trial.enqueue::<S>(to, start, Box::new(event)));
        true
    }

    /// What comes during a pause waits in its order.
    fn enqueue<S: Side>(&mut self, to: usize, start: u32, event: super::Event) {
        let queue = (std::any::TypeId::of::<S>(), to, start);
        self.inboxes.entry(queue).or_default().push_back(event);
        let next = move |trial: &mut Trial| {
            trial.inboxes.get_mut(&queue).unwrap().pop_front().unwrap()(trial)
        };
        self.run_at::<S>(to, start, Box::new(next));
    }

    /// Sends in a machine's own session. The event gets the leader's machine and the session's id.
    pub fn send_to_lead<S: Side>(
        &mut self,
        at: usize,
        event: impl FnOnce(&mut Trial, usize, u64) + 'static,
    ) {
        let Some(Session { id, peer, .. }) = S::site(self).host(at).session else { return };
        let deliver = move |trial: &mut Trial| match S::site(trial).host(peer).guests[at] {
            Some(session) if session.id == id => event(trial, peer, id),
            _ => trial.reset::<S>(peer, at, id),
        };
        if !self.carry::<S>(at, peer, deliver) {
            self.end_session::<S>(at);
        }
    }

    /// Sends in a session of a machine's lead. The event gets the seat at its other end.
    pub fn send_to_guest<S: Side>(
        &mut self,
        at: usize,
        id: u64,
        event: impl FnOnce(&mut Trial, usize) + 'static,
    ) {
        let guests = S::site(self).host(at).guests;
        let Some(Session { peer, .. }) = guests.into_iter().flatten().find(|it| it.id == id) else {
            return;
        };
        let deliver = move |trial: &mut Trial| match S::site(trial).host(peer).session {
            Some(session) if session.id == id => event(trial, peer),
            _ => trial.reset::<S>(peer, at, id),
        };
        if !self.carry::<S>(at, peer, deliver) {
            self.end_guest::<S>(at, peer);
        }
    }

    /// Tells a machine that a session has ended. It learns that also across a cut, if only by a timeout.
    fn reset<S: Side>(&mut self, from: usize, to: usize, id: u64) {
        let end = move |trial: &mut Trial| {
            if S::site(trial).host(to).session.is_some_and(|it| it.id == id) {
                trial.end_session::<S>(to);
            }
            if S::site(trial).host(to).guests[from].is_some_and(|it| it.id == id) {
                trial.end_guest::<S>(to, from);
            }
        };
        if !self.carry::<S>(from, to, end) {
            self.at::<S>(Duration::from_millis(500), to, end);
        }
    }

    fn end_session<S: Side>(&mut self, at: usize) {
        let (now, host) = (self.now, S::site(self).host(at));
        if let Some(session) = host.session.take() {
            host.seat.disconnect(now);
            self.reset::<S>(at, session.peer, session.id);
        }
    }

    fn end_guest<S: Side>(&mut self, at: usize, guest: usize) {
        let site = S::site(self);
        let (now, host) = (site.cluster.clock(at), site.host(at));
        if let Some(session) = host.guests[guest].take() {
            host.lead.iter_mut().for_each(|(lead, _)| S::lose_guest(lead, session.id, now));
            self.reset::<S>(at, guest, session.id);
        }
    }

    fn end_process<S: Side>(&mut self, at: usize) {
        let Some(host) = S::site(self).hosts[at].take() else { return };
        for session in
            host.guests.into_iter().chain([host.session]).flatten().filter(|it| it.peer != at)
        {
            self.reset::<S>(at, session.peer, session.id);
        }
    }
}
