//! When a client's batch is begun.
//!
//! **No batch is begun while [`MOST_QUEUED`] payments of others stand in a queue.** It waits, and once many
//! wait it is refused unread. So an excess costs next to nothing, and what is begun ends whole and soon.
//!
//! The payments that a member's distance explains stand in no queue (Little's law). And a member counts for no more
//! than it has just decided, so one that is down or slow holds up no other. `journal/payments-in-batches.md` has the figures.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use tessa_endpoint::IsdAs;
use tokio::time::{Instant, sleep, timeout};

use super::reply::Refusal;

/// Four times what a receiver hands over at once, so that no thread at either end runs dry.
const MOST_QUEUED: f64 = 4096.0;
/// Verdicts fade over so long. So it takes 16,000 a second to hold a batch up, below which an excess is cheap.
const OF_LATE: Duration = Duration::from_millis(250);
/// The payments of the batches that wait: a third of a second's at 50,000 a second.
const MOST_WAITING: u64 = 16_384;
/// It leaves a payment most of the usual timeout.
const MOST_WAIT: Duration = Duration::from_secs(1);
/// The queue is taken to shorten no sooner than this for each payment, which spares those far back in line most looks.
const LEAST_GAP: Duration = Duration::from_micros(4);

#[derive(Default)]
pub(super) struct Backlog {
    /// For the members that have payments under way, or have just had.
    flows: Mutex<HashMap<IsdAs, Flow>>,
    /// How many payments have ever joined the line, and have left it. Each batch finds its own place from these. If it
    /// had to be woken by the one before, the line would move by one batch for each turn of a busy thread.
    joined: AtomicU64,
    left: AtomicU64,
}

struct Flow {
    under_way: usize,
    /// Its verdicts [of late](OF_LATE), as of then.
    decided: (f64, Instant),
    /// The time of its quickest payment.
    least: Duration,
}

/// A payment of a batch, while it is under way.
pub(super) struct Begun<'a> {
    backlog: &'a Backlog,
    member: IsdAs,
    at: Instant,
    /// Whether its member has given a verdict since.
    pub is_decided: bool,
}

/// Leaves the line when it is dropped.
struct Waiting<'a>(&'a AtomicU64, u64);

impl Backlog {
    /// Whether a batch is worth reading.
    pub fn check(&self) -> Result<(), Refusal> {
        (self.ahead_of(self.joined.load(Relaxed)) < MOST_WAITING).then_some(()).ok_or_else(refusal)
    }

    /// Waits until a batch of so many `payments` may be begun.
    pub async fn turn(&self, payments: u64) -> Result<(), Refusal> {
        let place = self.joined.fetch_add(payments, Relaxed);
        let _waiting = Waiting(&self.left, payments);
        let turn = async {
            while let excess @ 1.0.. = self.queued() + self.ahead_of(place) as f64 - MOST_QUEUED {
                sleep(LEAST_GAP.mul_f64(excess)).await;
            }
        };
        timeout(MOST_WAIT, turn).await.map_err(|_| refusal())
    }

    pub fn begin(&self, member: IsdAs) -> Begun<'_> {
        let at = Instant::now();
        let new = Flow { under_way: 0, decided: (0.0, at), least: Duration::MAX };
        self.flows().entry(member).or_insert(new).under_way += 1;
        Begun { backlog: self, member, at, is_decided: false }
    }

    fn ahead_of(&self, place: u64) -> u64 {
        place.saturating_sub(self.left.load(Relaxed))
    }

    fn queued(&self) -> f64 {
        let (now, mut queued) = (Instant::now(), 0.0);
        self.flows().retain(|_, flow| {
            let decided = flow.decided(now);
            let on_their_way = decided * flow.least.div_duration_f64(OF_LATE);
            queued += (flow.under_way as f64 - on_their_way).clamp(0.0, decided);
            flow.under_way > 0 || decided >= 1.0
        });
        queued
    }

    fn flows(&self) -> MutexGuard<'_, HashMap<IsdAs, Flow>> {
        self.flows.lock().expect("nothing panics while it holds the flows")
    }
}

impl Flow {
    fn decided(&self, now: Instant) -> f64 {
        self.decided.0 * (-(now - self.decided.1).div_duration_f64(OF_LATE)).exp()
    }
}

impl Drop for Begun<'_> {
    fn drop(&mut self) {
        let (now, mut flows) = (Instant::now(), self.backlog.flows());
        let flow = flows.get_mut(&self.member).expect("it has a payment under way");
        flow.under_way -= 1;
        if self.is_decided {
            flow.decided = (flow.decided(now) + 1.0, now.max(flow.decided.1));
            flow.least = flow.least.min(now - self.at);
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(self.1, Relaxed);
    }
}

fn refusal() -> Refusal {
    Refusal::no_room("the gateway is offered more batches than it can carry; repeat this one later")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    const BATCH: u32 = 100;
    const SECONDS: u32 = 4;
    /// What the gateway can carry in a second.
    const CAPACITY: u32 = 100_000;

    /// What a member is offered and can decide in a second, and how far it is in milliseconds.
    type Member = (u32, u32, u64);

    /// For each member: how many a second it has decided in the second half of the time, the longest that one of those
    /// took once it was begun, and how many batches were refused.
    async fn offer(members: &[Member]) -> Vec<(u32, Duration, u32)> {
        let (backlog, start, second) =
            (&Backlog::default(), Instant::now(), Duration::from_secs(1));
        let judged = &(start + second * SECONDS / 2..start + second * SECONDS);
        let carried_at = &Cell::new(start);
        let to = |(member, &(offered, capacity, distance)): (usize, &Member)| async move {
            let (free_at, ends) = (&Cell::new(start), &Cell::new((0, Duration::ZERO, 0)));
            let batch = |number| async move {
                sleep_until(start + second * BATCH * number / offered).await;
                if backlog.check().is_err() || backlog.turn(BATCH.into()).await.is_err() {
                    return ends.update(|it| (it.0, it.1, it.2 + 1));
                }
                let begun = Vec::from_iter((0..BATCH).map(|_| backlog.begin(IsdAs(member as u64))));
                let began = Instant::now();
                carried_at.update(|it| it.max(began) + second * BATCH / CAPACITY);
                free_at.update(|it| it.max(carried_at.get()) + second * BATCH / capacity);
                sleep_until(free_at.get() + Duration::from_millis(distance)).await;
                begun.into_iter().for_each(|mut it| it.is_decided = true);
                if judged.contains(&Instant::now()) {
                    ends.update(|it| (it.0 + BATCH * 2 / SECONDS, it.1.max(began.elapsed()), it.2));
                }
            };
            join_all((0..offered * SECONDS / BATCH).map(batch)).await;
            ends.get()
        };
        join_all(members.iter().enumerate().map(to)).await
    }

    #[tokio::test(start_paused = true)]
    async fn however_much_is_offered_all_that_can_be_is_decided_and_soon() {
        // First one member is the limit, and then the gateway.
        for (members, offered, capacity) in
            [(1, 60_000, 50_000), (1, 200_000, 50_000), (10, 30_000, CAPACITY)]
        {
            let ends = offer(&vec![(offered, capacity, 5); members]).await;
            let decided: u32 = ends.iter().map(|it| it.0).sum();
            assert!(decided >= capacity * 9 / 10 && ends.iter().any(|it| it.2 > 0), "{ends:?}");
            assert!(ends.iter().all(|it| it.1 < Duration::from_millis(200)), "{ends:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_on_a_busy_thread_holds_up_none_behind_it() {
        let backlog = Backlog::default();
        let begin = || Vec::from_iter((0..5000).map(|_| backlog.begin(IsdAs(1))));
        begin().into_iter().for_each(|mut it| it.is_decided = true);
        let (queue, mut first) = (begin(), Box::pin(backlog.turn(100)));
        assert!(first.as_mut().now_or_never().is_none());
        drop(queue);
        assert!(backlog.turn(100).now_or_never().is_some_and(|it| it.is_ok()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_that_is_far_gets_all_that_it_can_decide() {
        let (decided, ..) = offer(&[(50_000, 60_000, 300)]).await[0];
        assert!(decided >= 49_000, "{decided}");
    }

    #[tokio::test(start_paused = true)]
    async fn members_that_are_down_or_slow_hold_up_no_other() {
        let members = [(40_000, 50_000, 5), (20_000, 50_000, 60_000), (20_000, 2000, 100)];
        let (decided, _, refused) = offer(&members).await[0];
        assert!(decided >= 39_000 && refused == 0, "{decided}, {refused}");
    }
}
