//! One thread's share of the open load.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinSet;

use crate::ends::Client;

/// The load rises evenly for so long before it is measured.
pub const RAMP_S: f64 = 2.0;

pub struct Load {
    pub began: Instant,
    /// Each thread's requests a second, which come at random.
    pub rate: f64,
    /// Payments in each.
    pub per_request: u64,
    pub seconds: f64,
    pub next_number: AtomicU64,
}

impl Load {
    /// Returns the requests' delays after the ramp, and how many failed. Tokio's timers have a grain of 1 ms,
    /// which counts as delay.
    pub async fn offer(self: Arc<Self>, client: Arc<Client>) -> (Vec<Duration>, usize) {
        let (mut payments, mut time_s) = (JoinSet::new(), 0.0f64);
        let (mut delays, mut failed) = (Vec::new(), 0);
        let mut note = |(is_measured, result): (bool, Result<Duration>)| match result {
            Ok(delay) => delays.extend(is_measured.then_some(delay)),
            Err(error) => {
                failed += 1;
                (failed == 1).then(|| eprintln!("{error:#}"));
            }
        };
        loop {
            time_s -=
                (1.0 - fastrand::f64()).ln() / (self.rate * (time_s / RAMP_S).clamp(0.01, 1.0));
            if time_s >= RAMP_S + self.seconds {
                break;
            }
            let (due, client) = (self.began + Duration::from_secs_f64(time_s), Arc::clone(&client));
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            let (first, count) =
                (self.next_number.fetch_add(self.per_request, Relaxed), self.per_request);
            payments.spawn(async move {
                let paid = match count {
                    1 => client.pay(first).await,
                    _ => client.pay_together(first..first + count).await,
                };
                (time_s >= RAMP_S, paid.map(|()| due.elapsed()))
            });
            std::iter::from_fn(|| payments.try_join_next()).flatten().for_each(&mut note);
        }
        payments.join_all().await.into_iter().for_each(note);
        (delays, failed)
    }
}
