//! Calls whose answers take only paths that both ends allow.
//!
//! A reply returns on its call's path, which the answerer cannot judge. So an answer travels as a message
//! of its own, between two further endpoints, the **carriers**, which both ends' policies bind. The call
//! stays open meanwhile, and its reply says why if the answer did not get through.
//!
//! ```text
//! caller's endpoint ── call, with a ticket ──▶ answerer's endpoint
//! caller's carrier ◀── reply and answer ────── answerer's carrier
//! caller's endpoint ◀─ reply, or why not ───── answerer's endpoint
//! ```

mod answer;
mod callers;
mod calls;
mod desk;
mod giving;
mod wire;

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::timeout;

pub use self::answer::{Answer, MAX_ANSWER, Missing};
use self::callers::Callers;
use self::calls::Calls;
use self::desk::Desk;
use self::giving::{Giving, RETRY_PAUSE, undelivered};
pub(crate) use self::wire::Ticket;
use self::wire::twin;
use crate::policies::{Mark, OpenError, Policies, TELLING};
use crate::protocol::SAFE_MTU;
use crate::{
    Address, Deadline, Endpoint, EndpointOptions, Host, HostError, Pending, Policy, PolicyError,
    Priority, Reply, Report, SendError, Terms,
};

/// The longest reply that an answer goes with. The rest of a reply's room is for why that is missing.
pub const MAX_ANSWERED_REPLY: usize = 248;
/// The longest that a reply waits for its answer to get through: one try to state a policy, and a failover.
const MAX_HOLD: Duration = Duration::from_secs(3);

/// Makes and takes an endpoint's calls, so that each can have an [`Answer`] of up to 16 KiB.
///
/// ```no_run
/// # use tessa_endpoint::{Courier, Reply, Terms, courier::Answer};
/// # async fn both(alice: Courier, bob: Courier, terms: Terms) -> Result<(), Box<dyn std::error::Error>> {
/// let pending = bob.recv().await?;
/// bob.answer(pending, Reply::default(), &Answer::new("application/xml", "<Document/>")).await;
///
/// match alice.call(bob.endpoint().address(), "pay 100", terms).await?.answer {
///     Some(Answer::Given { body, .. }) => println!("{body:?}"),
///     Some(Answer::Missing(_, why)) => println!("acknowledged, but {why}"),
///     None => println!("acknowledged"),
/// }
/// # Ok(()) }
/// ```
pub struct Courier {
    shared: Arc<Shared>,
    desk: AbortHandle,
}

/// The end of a call that was acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answered {
    /// It comes whatever the answerer's policy is.
    pub reply: Reply,
    /// `None` if the application gave none.
    pub answer: Option<Answer>,
}

/// No lock is held while `policies` is asked, since that takes them under its own.
struct Shared {
    endpoint: Arc<Endpoint>,
    carrier: Arc<Endpoint>,
    policies: Policies,
    calls: Mutex<Calls>,
    giving: Mutex<Giving>,
    callers: Mutex<Callers>,
}

/// A call's place among those that wait.
struct Waiting<'a> {
    calls: &'a Mutex<Calls>,
    to: Address,
    number: u64,
}

impl Courier {
    /// Opens an endpoint of `host` that answers calls, with its courier.
    pub async fn open(host: &Host, options: EndpointOptions) -> Result<Courier, OpenError> {
        let options = EndpointOptions { answers_calls: true, ..options };
        Courier::of(host, Arc::new(host.endpoint(options.clone()).await?), options).await
    }

    /// The courier of an `endpoint` that `host` has opened with `options`. It takes two more endpoints: that
    /// with the number 65,535 less the first's, and any other.
    pub async fn of(
        host: &Host,
        endpoint: Arc<Endpoint>,
        mut options: EndpointOptions,
    ) -> Result<Courier, OpenError> {
        // Whoever is called may answer.
        let allow = std::mem::take(&mut options.allow);
        (options.number, options.answers_calls) = (Some(twin(endpoint.address()).endpoint), true);
        let carrier = Arc::new(host.endpoint(options.clone()).await?);
        let policies =
            Policies::open(host, Arc::clone(&carrier), &options, wire::STATEMENT).await?;
        let (calls, (giving, callers)) = (Calls::new().into(), Default::default());
        let shared = Arc::new(Shared { endpoint, carrier, policies, calls, giving, callers });
        let desk = tokio::spawn(Desk::new(Arc::clone(&shared), allow).run()).abort_handle();
        Ok(Courier { shared, desk })
    }

    /// The endpoint that others call. [Close](Endpoint::close) it for a planned stop.
    pub fn endpoint(&self) -> &Endpoint {
        &self.shared.endpoint
    }

    /// Like [`Endpoint::call`], with the answer. The label has room for 32 bytes less.
    ///
    /// Dropping the future withdraws the call: from the host's next turn on, no more of it is sent. What has
    /// left may still be handed over until its deadline.
    ///
    /// Once a peer has called or answered, calls to it keep to the paths that it allows, for as long as one works.
    pub async fn call(
        &self,
        to: Address,
        body: impl Into<Bytes>,
        terms: Terms,
    ) -> Result<Answered, SendError> {
        self.call_until(to, body, terms, std::future::pending()).await
    }

    /// Like [`call`](Self::call), but it ends as [`Endpoint::send_until`] does.
    pub async fn call_until(
        &self,
        to: Address,
        body: impl Into<Bytes>,
        mut terms: Terms,
        astray: impl Future<Output = ()>,
    ) -> Result<Answered, SendError> {
        // This may be the answer to a call of theirs.
        let unlearned = lock(&self.shared.callers).unlearned(to);
        if let Some(mark) = unlearned {
            let time = (terms.leave_by.left() / 3).min(TELLING);
            Box::pin(self.shared.learn(to, mark, time)).await;
        }
        let (shared, body, (waiter, mut answer)) = (&*self.shared, body.into(), oneshot::channel());
        let number = lock(&shared.calls).begin(to, waiter);
        let _waiting = Waiting { calls: &shared.calls, to, number };
        // Only now: a later policy than this is told to all that are being called.
        let marks = shared.policies.marks(twin(to));
        let marks = marks.unwrap_or_else(|| [shared.policies.mark(), Mark::NO_POLICY]);
        let (protected, yields) = (terms.protected, terms.priority.yields());
        let is_narrow = lock(&shared.calls).narrow.contains(&to.isd_as);
        terms.label = Ticket { number, marks, protected, yields, is_narrow }.after(&terms.label);
        let is_bulk = terms.priority == Priority::Bulk;
        let calling = shared.endpoint.call_until_dropped(to, body, terms, astray);
        tokio::select! {
            biased;
            // Bulk calls are paced by how the earlier ones ended.
            Ok(answered) = &mut answer, if !is_bulk => Ok(answered),
            report = calling => {
                if report.paths.iter().any(|path| path.mtu() < SAFE_MTU) {
                    lock(&shared.calls).narrow.insert(to.isd_as);
                }
                answer.try_recv().or_else(|_| Answered::by(report))
            }
        }
    }

    /// Like [`Endpoint::recv`]. What needs no answer is acknowledged or declined as usual.
    pub async fn recv(&self) -> Result<Pending, HostError> {
        let mut pending = self.shared.endpoint.recv().await?;
        if pending.is_call() {
            pending.ticket = Ticket::take(&mut pending.message.label);
            pending.is_outdated = pending.ticket.map(|Ticket { marks: [mark, _], .. }| {
                let from = pending.message.from;
                let is_held = self.shared.policies.holds(twin(from), mark);
                lock(&self.shared.callers).note(from, mark, is_held)
            });
        }
        Ok(pending)
    }

    /// Acknowledges a call with a `reply` and an `answer`. A sender with no courier gets no answer.
    ///
    /// The answer has two thirds of the call's remaining time, and 3 s at most. If it does not get
    /// through, or none to its caller has for a second, the reply still does, and says why. Run each as a task of its own: it takes a round trip,
    /// and if it is dropped the call may end unknown.
    ///
    /// # Panics
    ///
    /// If `reply` is longer than [`MAX_ANSWERED_REPLY`].
    pub async fn answer(&self, pending: Pending, reply: Reply, answer: &Answer) {
        assert!(reply.len() <= MAX_ANSWERED_REPLY, "the reply leaves no room for its answer");
        let Some(ticket) = pending.ticket else { return drop(pending.reply(reply)) };
        // The call's own path will do if this end forbids none, and it has room.
        let will_do = !self.shared.policies.restricts() && !ticket.is_narrow;
        if (matches!(answer, Answer::Missing(..)) || will_do)
            && let Some(both) = wire::enclose(&reply, answer)
        {
            return drop(pending.reply(both));
        }
        let time = (pending.permit().answer_by.left() * 2 / 3).min(MAX_HOLD);
        let (peer, message) =
            (twin(pending.message.from), wire::message(ticket.number, &reply, answer));
        let is_outdated = pending.is_outdated.as_ref().is_some_and(|it| it.load(Relaxed))
            || !pending.is_awaited().await;
        let mut giving =
            pin!(self.shared.give(peer, ticket, is_outdated, message, Deadline::after(time)));
        let given = tokio::select! {
            biased;
            given = timeout(time + 2 * RETRY_PAUSE, &mut giving) => {
                given.map_err(|_| undelivered("the two ends have not exchanged their policies yet"))
            }
            missing = self.shared.silence(peer) => Err(missing),
        };
        let is_unfinished = given.is_err();
        let missing = match given {
            // The caller has taken the answer, and so no longer waits for this.
            Ok(Ok(())) => undelivered("no call waited for it"),
            Ok(Err(missing)) | Err(missing) => missing,
        };
        pending.reply(wire::enclose(&reply, &missing).expect("there is room for any reason"));
        if is_unfinished {
            // Otherwise short calls would each begin the exchange anew.
            _ = giving.await;
        }
    }

    /// Replaces the policy, as [`Endpoint::set_policy`] does, unless it cannot be stated. It binds the
    /// answers to later calls, and those to calls under way once their answerers have been told.
    pub fn set_policy(&self, policy: Policy) -> Result<(), PolicyError> {
        self.shared.policies.replace(&policy)?;
        self.shared.endpoint.set_policy(policy);
        Ok(())
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.desk.abort();
    }
}

impl Answered {
    fn by(Report { result, .. }: Report<Reply>) -> Result<Answered, SendError> {
        let whole = result?;
        let Some((reply, answer)) = wire::enclosed(&whole) else {
            return Ok(Answered { reply: whole, answer: None });
        };
        let networks =
            whole.came_by.iter().flat_map(|path| path.hops().iter().rev()).map(|hop| hop.isd_as);
        Ok(Answered { reply, answer: Some(answer.by_way_of(networks)) })
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(self.calls).end(self.to, self.number);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds a courier's state")
}
