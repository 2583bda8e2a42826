//! A gateway that has a seat in a [group](crate::group). [`relay`](crate::settle::relay) has the rules.
//!
//! ```text
//! client ─▶ relay ─┐             ┌─▶ the lead's gateway ─▶ send ══▶ peer
//!                  ├─ session ───┤
//! peer ═══▶ hold ──┘             └─▶ held
//!            └─▶ application
//! ```
//!
//! The leader's own seat has a session like the others, so there is one way for each request.

mod held;
mod hold;
mod lead;
mod relay;
mod silence;
pub(super) mod status;
mod wire;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tessa_endpoint::HostError;
use tessa_ops::Snapshot;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

pub(super) use self::held::HeldCalls;
use self::hold::Holding;
use self::lead::Arrival;
use self::relay::Relay;
pub(super) use self::silence::Silence;
use self::wire::{Body, Frame, Session};
use super::{Front, Gateway};
use crate::group::{Ended, Group, Guest, SEATS, View};
use crate::log::Log;
use crate::settle::Origin;
use crate::settle::receiver::ToHolder;

/// Between two looks at what waits for a session.
const PAUSE: Duration = Duration::from_millis(20);
/// From a connection that has failed or was refused to the next.
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// The most frames, words or events that are taken at one go.
const AT_ONCE: usize = 256;

pub(super) struct Seated {
    front: Arc<Front>,
    pub group: Group,
    view: watch::Receiver<View>,
    relay: Relay,
    holding: Arc<Holding>,
    /// Its last session ends before its next begins.
    has_session: Mutex<()>,
    /// That of its present lead.
    gateway: watch::Sender<Option<Arc<Gateway>>>,
    /// Its own requests for a session, of which it makes one at a time.
    own_arrivals: (mpsc::Sender<Arrival>, Mutex<mpsc::Receiver<Arrival>>),
    /// Why it could make no gateway on a lead. It then leaves the lead to others, until a restart.
    failure: OnceLock<String>,
}

impl Seated {
    pub fn new(front: &Arc<Front>, group: Group) -> Seated {
        let (run, (arrive, arrivals)) = (group.run(), mpsc::channel(1));
        Seated {
            front: Arc::clone(front),
            view: group.view(),
            relay: Relay::new(run, front.clock.mono()),
            holding: Holding::new(front, group.view()).into(),
            has_session: Mutex::default(),
            gateway: watch::Sender::new(None),
            own_arrivals: (arrive, arrivals.into()),
            failure: OnceLock::new(),
            group,
        }
    }

    /// The tasks that keep it going.
    pub fn start(self: &Arc<Self>) -> JoinSet<()> {
        let (mut tasks, first) = (JoinSet::new(), self.front.threads.pick(0).1);
        tasks.spawn_on(Arc::clone(self).lead(), first);
        for seat in 0..SEATS {
            tasks.spawn_on(Arc::clone(self).follow(seat), first);
        }
        self.holding.start(self.group.run(), &mut tasks);
        let it = Arc::clone(self);
        let polling = async move {
            loop {
                sleep(PAUSE).await;
                let outlook = it.view.borrow().status.outlook;
                it.relay.poll(outlook, it.front.clock.mono());
                it.holding.poll(outlook);
            }
        };
        tasks.spawn_on(polling, first);
        tasks
    }

    /// As in [`Holding::all`].
    pub fn deliveries(&self) -> impl Future<Output = Result<(), HostError>> + use<> {
        Arc::clone(&self.holding).all()
    }

    /// Waits until its seat has stopped by itself.
    pub async fn ended(&self) -> Arc<Ended> {
        let ended =
            self.group.view().wait_for(|it| it.ended.is_some()).await.map(|it| it.ended.clone());
        ended.ok().flatten().unwrap_or_else(|| Ended::Panicked.into())
    }

    /// Waits until a stop would cut no try short. That is at once if another seat has taken over.
    pub async fn quiet(&self) {
        let mut present = self.gateway.subscribe();
        let Some(gateway) = present.borrow_and_update().clone() else { return };
        super::send::stop(&gateway);
        tokio::select! {
            () = gateway.quiet() => {}
            _ = present.changed() => {}
        }
    }

    pub fn gateway(&self) -> Option<Arc<Gateway>> {
        self.gateway.borrow().clone()
    }

    /// Its own copy.
    pub fn log(&self) -> Option<Log> {
        self.view.borrow().log.clone()
    }

    pub fn has_leader(&self) -> bool {
        self.relay.has_session()
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        self.group.report(snapshot);
        if let Some(why) = self.failure.get() {
            snapshot.alarm(format!("this seat cannot lead until it is restarted: {why}"));
        }
    }

    fn fail(&self, why: String) {
        tracing::error!(why, "this seat cannot lead");
        self.failure.get_or_init(|| why);
        self.group.set_willing(false);
    }

    /// Keeps a connection to that seat, which becomes its session as soon as that leads. Dialling only then would
    /// take four round trips, for which the tries that a new leader finds open do not wait.
    async fn follow(self: Arc<Self>, seat: usize) {
        let mut view = self.group.view();
        let term = |view: &View| {
            (view.leader() == Some(seat) && !view.status.outlook.is_stranded)
                .then_some(view.status.term)
        };
        loop {
            let Some(session) = self.welcomed_by(seat).await else {
                sleep(REDIAL_PAUSE).await;
                continue;
            };
            let its = tokio::select! {
                Ok(found) = view.wait_for(|it| term(it).is_some()) => term(&found),
                () = session.out.closed() => continue,
            };
            let _only = self.has_session.lock().await;
            tokio::select! {
                biased;
                _ = view.wait_for(|it| term(it) != its) => {}
                _ = self.converse(seat, session) => {}
            }
            self.relay.disconnect(self.front.clock.mono());
            self.holding.set_session(None);
        }
    }

    /// Waits for the first word of a lead at that seat.
    async fn welcomed_by(&self, leader: usize) -> Option<Session> {
        let (seat, run) = (self.group.seat(), self.group.run());
        let mut own = if leader == seat {
            let [own, session] = Session::pair();
            self.own_arrivals.0.send(Arrival { seat, run, session }).await.ok()?;
            own
        } else {
            Session::over(self.group.dial(leader).await.ok()?, self.carrier())
        };
        matches!(own.received.recv().await?.body, Some(Body::Welcome(()))).then_some(own)
    }

    /// Returns once the session has ended.
    async fn converse(&self, leader: usize, Session { out, mut received }: Session) -> Option<()> {
        let (seat, run) = (self.group.seat(), self.group.run());
        self.relay.connect(out.clone(), self.front.clock.mono());
        self.holding.set_session(Some(&out));
        let (mut frames, mut probes) = (Vec::new(), JoinSet::new());
        while received.recv_many(&mut frames, AT_ONCE).await > 0 {
            for Frame { number, body } in frames.drain(..) {
                match body {
                    Some(Body::Reply(reply)) => self.relay.answer(Origin { run, number }, reply),
                    Some(Body::Held(words)) => {
                        for bytes in words.all {
                            self.holding.receive(ToHolder::parse(&bytes)?);
                        }
                    }
                    // The leader has tried it itself. A seat makes one at a time.
                    Some(Body::Probe(peer)) if leader != seat => {
                        probes.abort_all();
                        while probes.try_join_next().is_some() {}
                        probes.spawn(silence::probe_for(
                            Arc::clone(&self.front),
                            peer,
                            out.clone(),
                        ));
                    }
                    _ => {}
                }
            }
        }
        None
    }

    /// The next seat that asks this one for a session.
    async fn arrival(&self) -> Arrival {
        tokio::select! {
            Some(own) = async { self.own_arrivals.1.lock().await.recv().await } => own,
            Some(Guest { seat, run, connection }) = self.group.guest() => {
                Arrival { seat, run, session: Session::over(connection, self.carrier()) }
            }
        }
    }

    /// Where sessions' bytes are read and written. The first thread has their frames.
    fn carrier(&self) -> &Handle {
        let threads = &self.front.threads;
        threads.pick(threads.count() as u64 - 1).1
    }
}
