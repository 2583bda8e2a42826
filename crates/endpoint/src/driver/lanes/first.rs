//! The first lane: a driver that also serves the side lanes, and hands members to them when it is strained.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use nix::time::ClockId;
use tessa_clock::{Clock, Mono, Now};
use tessa_trust::{Signer, TrustStore};
use tessa_underlay::HostSocket;

use super::assignment::{Assignment, Tally};
use super::parcel::{Charter, Feed, News, Notices, Plea, Pleas, Standing};
use super::side::{SideLane, Tether};
use super::strain::Strain;
use super::{FIRST, Lane, LaneId};
use crate::driver::{Mailbox, socket};
use crate::engine::Recalled;
use crate::{Address, Driver, EndpointId, Engine, Event, Status, Submission, Waker};

/// Each move costs its sessions a handshake, so one review moves only one part in so many of the work.
const STEPS: u64 = 8;
/// So many senders are asked for a new session at each review. That is half of the handshakes that even a
/// single lane takes, and leaves the rest to newcomers.
const RENEWALS_PER_REVIEW: usize = 100;

pub(crate) struct FirstLane {
    pub driver: Driver,
    /// The most lanes that the host may have.
    most: usize,
    needs_help: bool,
    strain: Strain,
    /// The messages since the last turn.
    submitted: usize,
    pleas: Arc<Pleas>,
    heard: VecDeque<(LaneId, Plea)>,
    notices: Notices,
    /// Tells whether the charter has changed since the side lanes got it.
    edition: [u64; 3],
    /// By lane, the incoming sessions of members that have moved there, whose senders have yet to be told.
    leaving: Vec<Vec<u64>>,
}

impl FirstLane {
    pub fn new(driver: Driver, most: usize) -> FirstLane {
        let (pleas, leaving) = (Arc::new(Mailbox::new(driver.waker())), vec![Vec::new(); most]);
        let (needs_help, strain, submitted, heard, notices, edition) = Default::default();
        FirstLane {
            driver,
            most,
            needs_help,
            strain,
            submitted,
            pleas,
            heard,
            notices,
            edition,
            leaving,
        }
    }

    pub fn assignment(&self) -> Arc<Assignment> {
        Arc::clone(&self.driver.relay.assignment)
    }

    pub fn address(&self, endpoint: EndpointId) -> Address {
        let Driver { membership, address, .. } = &self.driver;
        Address { isd_as: membership.member.topology.isd_as, host: *address, endpoint }
    }

    /// Whether it has work for side lanes, which have yet to be started.
    pub fn needs_help(&self) -> bool {
        self.needs_help
    }

    /// Makes the next side lane, and has `start` give it a thread. After a failure it asks for no more.
    pub fn add_lane<T>(
        &mut self,
        (waker, recalled): (Waker, Recalled),
        start: impl FnOnce(SideLane) -> io::Result<T>,
    ) -> io::Result<T> {
        let id = self.driver.relay.lanes();
        let most = std::mem::replace(&mut self.most, id);
        self.needs_help = false;
        let Driver { engine, membership, socket, clock, down, .. } = &self.driver;
        let settings = &membership.member.settings;
        let any_port = SocketAddr::new(socket.local_addr().ip(), 0);
        let socket = HostSocket::bind(any_port, socket::bundling(settings))?;
        let feed = Arc::new(Feed { parcels: Mailbox::new(waker.clone()), unread: 0.into() });
        // With no standing, it sends nothing before it has read its first parcel.
        let (pleas, charter, standing) = (self.pleas.clone(), self.charter(), Standing::default());
        let tether = Tether { id, waker, feed: Arc::clone(&feed), pleas, charter, standing };
        let fork = engine.fork(recalled, fastrand::u64(..), clock.now());
        let started = start(SideLane::new(fork, socket, clock.clone(), settings, tether))?;
        let links = down.iter().map(|&(isd_as, ifid)| News::Link { isd_as, ifid, down: true });
        let news = links.chain(engine.link_notices().map(News::Notice)).collect();
        self.driver.relay.add_lane(feed, news);
        self.most = most;
        Ok(started)
    }

    /// Shares out all members, as if each had as much traffic.
    pub fn spread(&mut self) {
        let relay = &self.driver.relay;
        self.hand_over(&relay.assignment.plan(&Tally::new(1), relay.lanes(), u64::MAX));
    }

    fn charter(&self) -> Arc<Charter> {
        let (signer, trust) = self.trust(self.clock().now());
        let routers = self.driver.membership.routers().collect();
        Arc::new(Charter { trust: trust.clone(), signer, routers })
    }

    fn hear_pleas(&mut self) {
        let (now, driver) = (self.driver.clock.now(), &mut self.driver);
        for (lane, plea) in self.heard.drain(..) {
            match plea {
                Plea::Look(by) => driver.relay.owe(lane, by),
                Plea::Request(request) => driver.ask(lane, request, now),
                Plea::Used(route, at) => {
                    driver.note_use((lane, route), at, now);
                    driver.directory_due = now.mono;
                }
                Plea::LinkState(state) => driver.directory().on_peers_link_state(&state, now),
                Plea::Notice(notice) => {
                    if self.notices.take(notice, &mut driver.engine, now) {
                        driver.relay.tell_all(News::Notice(notice));
                    }
                }
            }
        }
    }

    /// Passes on all that the driver has read and learned.
    fn dispatch(&mut self) {
        let trust = self.driver.directory.trust();
        let edition = [self.driver.membership.revision, trust.generation(), trust.losses()];
        if std::mem::replace(&mut self.edition, edition) != edition {
            let charter = self.charter();
            self.driver.relay.tell_all(News::Charter(charter));
        }
        let Driver { engine, relay, directory, clock, round, advanced, .. } = &mut self.driver;
        self.notices.fresh(engine).into_iter().for_each(|it| relay.tell_all(News::Notice(it)));
        relay.dispatch(Standing {
            informed: round.0,
            advanced: *advanced,
            is_drained: !round.1.more,
            forgot_at: engine.forgot_at(),
            admits_handshakes: engine.admits_handshakes(),
        });
        if relay.has_held && directory.catch_up(clock.now()) {
            self.driver.directory_due = Mono(0);
        }
    }

    fn review(&mut self, is_strained: bool) {
        let relay = &mut self.driver.relay;
        let tally = std::mem::replace(&mut relay.tally, is_strained.then(|| Tally::new(0)));
        if let Some(tally) = tally.filter(|_| is_strained) {
            let moves = relay.assignment.plan(&tally, self.most, tally.total() / STEPS);
            if relay.lanes() < self.most {
                self.needs_help = !moves.is_empty();
            } else if !moves.is_empty() {
                self.hand_over(&moves);
            }
        }
        for sessions in &mut self.leaving {
            let next = sessions.drain(sessions.len().saturating_sub(RENEWALS_PER_REVIEW)..);
            next.for_each(|session| self.driver.engine.ask_to_renew(session));
        }
    }

    /// New sends go to their new lanes at once. Senders follow with their next sessions.
    fn hand_over(&mut self, moves: &[(usize, LaneId)]) {
        let Driver { engine, relay, .. } = &mut self.driver;
        let lane_of = |member| relay.assignment.lane_of(member);
        let here = Vec::from_iter(engine.incoming().filter(|it| lane_of(it.1) == FIRST));
        relay.assignment.carry_out(moves);
        engine.drop_handshakes();
        for (session, member) in here.into_iter().filter(|it| lane_of(it.1) != FIRST) {
            self.leaving[lane_of(member)].push(session);
        }
    }
}

impl Lane for FirstLane {
    fn turn(&mut self, mut until: Mono) -> io::Result<()> {
        let has_sides = self.driver.relay.lanes() > 1;
        if has_sides {
            if self.pleas.take_or_doze(&mut self.heard) {
                self.hear_pleas();
                until = Mono(0);
            } else if self.leaving.iter().any(|sessions| !sessions.is_empty()) {
                until = until.min(self.strain.next_review());
            }
        }
        let submitted = std::mem::take(&mut self.submitted);
        self.driver.turn(until)?;
        if has_sides {
            self.pleas.wake_up();
            self.dispatch();
        }
        let (began, batch) = self.driver.round;
        let spent = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().ok().map(Into::into);
        if self.most > 1
            && let Some(is_strained) = self.strain.note(submitted + batch.packets, began, spent)
        {
            self.review(is_strained);
        }
        Ok(())
    }

    fn flush(&mut self) {
        self.driver.flush();
    }

    fn submit_at(&mut self, submission: Submission, now: Now) {
        self.submitted += 1;
        self.driver.submit_at(submission, now);
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.driver.engine
    }

    fn trusting_engine(&mut self, now: Now) -> &mut Engine {
        self.driver.engine.follow_trust(self.driver.directory.trust(), now);
        self.engine()
    }

    fn clock(&self) -> &Clock {
        self.driver.clock()
    }

    fn next_event_at(&mut self, now: Mono) -> Option<Event> {
        self.driver.next_event_at(now)
    }

    fn status(&self) -> Status {
        self.driver.status()
    }

    fn trust(&self, now: Now) -> (Signer, &TrustStore) {
        let trust = self.driver.directory.trust();
        (self.driver.membership.signer(trust, now), trust)
    }
}
