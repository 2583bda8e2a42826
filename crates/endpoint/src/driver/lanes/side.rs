//! A lane beside the first. It sends and hears its first routers by itself, and gets all else in parcels.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use nix::poll::{PollFd, PollFlags};
use tessa_clock::{Clock, Mono, Now};
use tessa_config::Settings;
use tessa_trust::{Signer, TrustStore};
use tessa_underlay::{Backlog, Batch, HostSocket, Pacer, Poller};
use tessa_wire::notice::Load;

use super::parcel::{Charter, Feed, News, Notices, Parcel, Plea, Pleas, Standing};
use super::{Lane, LaneId};
use crate::driver::SHED_EVERY;
use crate::driver::paths::STALL;
use crate::driver::turn::PACKETS_PER_TURN;
use crate::engine::Envelope;
use crate::{Engine, Event, Request, RouteKey, Status, Submission, Waker};

pub(crate) struct SideLane {
    engine: Engine,
    /// Routers agree on bundles by port, and share ports out among their own threads. The packets in
    /// those bundles bear the host's one address.
    socket: HostSocket,
    clock: Clock,
    pacer: Pacer,
    tether: Tether,
    parcels: VecDeque<Parcel>,
    /// The time of its latest [`Plea::Look`].
    asked: Mono,
    routes: BTreeSet<RouteKey>,
    notices: Notices,
    /// How long packets wait, in the host's socket and in parcels.
    backlog: Backlog,
    poller: Poller,
    /// When this round of work began, and what it has moved.
    round: (Mono, Batch),
    advanced: Mono,
    shed_at: Mono,
    /// It has taken a wake-up or parcels outside a turn, so the next must not sleep.
    is_roused: bool,
    is_orphaned: bool,
}

/// What ties a side lane to the first, and what it has last heard from there.
pub(super) struct Tether {
    pub id: LaneId,
    pub waker: Waker,
    pub feed: Arc<Feed>,
    pub pleas: Arc<Pleas>,
    pub charter: Arc<Charter>,
    pub standing: Standing,
}

impl Tether {
    fn plead(&self, plea: Plea) {
        self.pleas.post((self.id, plea));
    }
}

impl SideLane {
    pub(super) fn new(
        mut engine: Engine,
        socket: HostSocket,
        clock: Clock,
        settings: &Settings,
        tether: Tether,
    ) -> SideLane {
        engine.set_routers(tether.charter.routers.iter().copied());
        engine.set_router_delay(settings.router_delay());
        let (parcels, asked, routes, notices, backlog, poller, shed_at) = Default::default();
        SideLane {
            round: (clock.mono(), Batch::default()),
            engine,
            socket,
            clock,
            pacer: Pacer::new(settings.batch_wait(), settings.longest_batch_wait()),
            advanced: Mono(0),
            tether,
            parcels,
            asked,
            routes,
            notices,
            backlog,
            poller,
            shed_at,
            is_roused: false,
            is_orphaned: false,
        }
    }

    /// Asks for a parcel that follows all that has come by `now`, unless one is on its way.
    fn ask_for_look(&mut self, now: Mono) {
        if self.asked <= self.tether.standing.advanced {
            self.asked = now;
            self.tether.plead(Plea::Look(now));
        }
    }

    /// Returns the time, once its paths and trust are as fresh as the first lane's must be before it sends.
    #[inline]
    fn catch_up(&mut self, mut now: Now) -> Now {
        while now.mono - self.tether.standing.informed > STALL && !self.is_orphaned {
            self.ask_for_look(now.mono);
            self.is_orphaned |= self.wait(Mono::NEVER).is_err();
            self.is_roused = true;
            self.read();
            now = self.clock.now();
        }
        now
    }

    /// Sleeps until `due`, a parcel or a wake-up.
    fn wait(&mut self, due: Mono) -> io::Result<()> {
        let Tether { feed, waker, .. } = &self.tether;
        let is_idle = self.parcels.is_empty() && !feed.parcels.take_or_doze(&mut self.parcels);
        let due = if is_idle { due } else { Mono(0) };
        let fds = [self.socket.as_fd(), waker.0.as_fd()];
        let mut fds = fds.map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        self.poller.wait(&mut fds, (due != Mono::NEVER).then(|| due - self.clock.mono()))?;
        let [is_readable, is_woken] = fds.map(|fd| fd.any() == Some(true));
        if is_woken {
            waker.0.read()?;
        }
        if is_readable {
            // A first router sends its notices to the port that a packet came from. Peers use the host's.
            let (engine, trust) = (&mut self.engine, &self.tether.charter.trust);
            self.socket.receive(|via, packet| {
                if matches!(Envelope::of(packet), Some(Envelope::Router(_))) {
                    engine.receive_all(via, &[packet], trust, self.clock.now());
                }
            })?;
        }
        if is_idle {
            feed.parcels.take(&mut self.parcels);
        }
        Ok(())
    }

    /// Opens a turn's worth of parcels.
    fn read(&mut self) {
        let mut packets = 0;
        while packets < PACKETS_PER_TURN
            && let Some(mut parcel) = self.parcels.pop_front()
        {
            let now = self.clock.now();
            parcel.news.drain(..).for_each(|news| self.learn(news, now));
            self.tether.standing = parcel.standing;
            let trust = &self.tether.charter.trust;
            self.engine.note_forgetting(parcel.standing.forgot_at);
            self.engine.admit_handshakes(parcel.standing.admits_handshakes, trust, now);
            self.receive(&parcel, now);
            packets += parcel.lengths.len();
        }
        self.round.1.more = !self.parcels.is_empty();
    }

    fn receive(&mut self, Parcel { trains, lengths, bytes, .. }: &Parcel, now: Now) {
        let mut rest = &bytes[..];
        let mut all = lengths.iter().map(|&len| rest.split_off(..len).expect("each has its bytes"));
        let mut packets = Vec::with_capacity(lengths.len());
        for train in trains {
            // Every lane gets the routers' notices, which do not say whose session they are about.
            let is_own = |packet: &&[u8]| {
                !train.is_for_all || Envelope::of(packet).is_some_and(|it| self.engine.owns(&it))
            };
            packets.clear();
            packets.extend(all.by_ref().take(train.packets).filter(is_own));
            self.engine.set_backlog(self.backlog.take(now.mono, train.came));
            self.engine.receive_all(train.via, &packets, &self.tether.charter.trust, now);
        }
        self.round.1 += Batch { packets: lengths.len(), bytes: bytes.len(), more: false };
        self.tether.feed.unread.fetch_sub(bytes.len(), Relaxed);
    }

    fn learn(&mut self, news: News, now: Now) {
        let engine = &mut self.engine;
        match news {
            News::Paths(route, found) => engine.set_paths(route, found, now),
            News::Link { isd_as, ifid, down } => engine.set_link(isd_as, ifid, down, now),
            News::Notice(notice) => _ = self.notices.take(notice, engine, now),
            News::Charter(charter) => {
                engine.set_routers(charter.routers.iter().copied());
                engine.follow_trust(&charter.trust, now);
                engine.set_signer(charter.signer.clone(), now);
                self.tether.charter = charter;
                for &route in &self.routes {
                    self.tether.plead(Plea::Used(route, engine.last_use(route)));
                }
            }
            News::End => self.is_orphaned = true,
        }
    }

    /// Sends what is queued. Returns when its inquiries are next due.
    fn send(&mut self) -> Mono {
        let now = self.catch_up(self.clock.now());
        if self.is_orphaned {
            return Mono(0);
        }
        let inquiry_due = self.engine.inquire(now);
        let socket = &mut self.socket;
        socket.flush_with(self.engine.flush_in_place(now));
        if now.mono >= self.shed_at {
            self.shed_at = now.mono + SHED_EVERY;
            socket.shed();
            self.engine.shed();
        }
        while let Some(request) = self.engine.next_request() {
            match request {
                Request::Want { route, .. } => _ = self.routes.insert(route),
                Request::Release(route) => _ = self.routes.remove(&route),
                Request::More { .. } => {}
            }
            self.tether.plead(Plea::Request(request));
        }
        inquiry_due
    }
}

impl Lane for SideLane {
    fn turn(&mut self, until: Mono) -> io::Result<()> {
        let mut due = until.min(self.send());
        if let Some(next) = self.pacer.next_round(self.round.0, self.round.1) {
            self.backlog.rest(next);
            self.pacer.nap(next, &self.clock);
        }
        self.engine.set_extra_wait(self.pacer.extra_wait());
        // Timers are judged as of a moment at which everything earlier had been read, and only the first
        // lane knows of such moments.
        match (self.engine.deadline(), self.clock.mono()) {
            (deadline, now) if deadline <= now => self.ask_for_look(now),
            (deadline, _) => due = due.min(deadline),
        }
        let has_work = std::mem::take(&mut self.is_roused) || self.engine.has_events();
        self.wait(if has_work { Mono(0) } else { due })?;

        let now = self.clock.now();
        self.round = (now.mono, Batch::default());
        self.trusting_engine(now);
        self.read();
        if self.parcels.is_empty() && self.tether.standing.is_drained {
            self.engine.set_backlog(Load::IDLE);
        }
        while let Some(state) = self.engine.next_link_state() {
            self.tether.plead(Plea::LinkState(state));
        }
        for notice in self.notices.fresh(&self.engine) {
            self.tether.plead(Plea::Notice(notice));
        }
        let mono = self.tether.standing.advanced;
        if std::mem::replace(&mut self.advanced, mono) < mono {
            self.engine.advance(Now { mono, wall: now.wall - (now.mono - mono) });
        }
        if self.is_orphaned { Err(io::Error::other("the first thread has ended")) } else { Ok(()) }
    }

    fn flush(&mut self) {
        self.send();
    }

    fn submit_at(&mut self, submission: Submission, now: Now) {
        let deadline = now.mono + submission.timeout;
        let now = self.catch_up(now);
        self.round.1 += Batch { packets: 1, bytes: submission.body.len(), more: false };
        self.trusting_engine(now).submit_until(submission, deadline, now);
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    fn trusting_engine(&mut self, now: Now) -> &mut Engine {
        self.engine.follow_trust(&self.tether.charter.trust, now);
        &mut self.engine
    }

    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn next_event_at(&mut self, now: Mono) -> Option<Event> {
        self.engine.next_event(now)
    }

    fn status(&self) -> Status {
        self.engine.status(self.clock.now())
    }

    fn trust(&self, _: Now) -> (Signer, &TrustStore) {
        (self.tether.charter.signer.clone(), &self.tether.charter.trust)
    }
}
