//! Batches, and what they do to single payments.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::ends::{Client, Ledger};
use crate::{SINGLES, summary};

/// A batch is POSTed over so many connections.
const CONNECTIONS: u64 = 256;
/// A chain moves one payment a round trip, so it has one for so many of a batch.
const CHAIN_SHARE: u64 = 100;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Way {
    Plain,
    Bulk,
    /// As bulk. All are stored before the first is forwarded.
    Stored,
    /// Stored, each after the last.
    Chain,
}

pub async fn run(
    client: &Arc<Client>,
    ledger: &Arc<Ledger>,
    count: u64,
    ways: &[Way],
) -> Result<()> {
    let deadline = SystemTime::now() + Duration::from_secs(3600);
    let stored = move || format!("deadline={}&wait=0", humantime::format_rfc3339(deadline));
    let mut next = ledger.booked();
    for &way in ways {
        let count = if way == Way::Chain { count.div_ceil(CHAIN_SHARE) } else { count };
        // What is stored follows this payment.
        let (gate, numbers) = (next, next + 1..next + 1 + count);
        let terms = move |number: u64| match way {
            Way::Plain => "timeout=60".to_owned(),
            Way::Bulk => "timeout=60&priority=bulk".to_owned(),
            Way::Stored => format!("{}&after={gate}&priority=bulk", stored()),
            Way::Chain => format!("{}&after={}", stored(), number - 1),
        };
        next = numbers.end;
        let name = ["plain", "bulk", "storing", "storing a chain"][way as usize];
        let posting = post_all(Arc::clone(client), numbers.clone(), terms);
        beside(client, &mut next, name, count, posting).await?;
        client.pay(gate).await?;
        if matches!(way, Way::Stored | Way::Chain) {
            let ledger = Arc::clone(ledger);
            let arriving = async move {
                for number in numbers {
                    while !ledger.has(number) {
                        sleep(Duration::from_millis(1)).await;
                    }
                }
                Ok(())
            };
            beside(client, &mut next, "forwarding that", count, arriving).await?;
        }
    }
    ledger.check(next)
}

async fn post_all(
    client: Arc<Client>,
    numbers: Range<u64>,
    terms: impl Fn(u64) -> String + Copy + Send + 'static,
) -> Result<()> {
    let post = |first| {
        let (client, numbers) = (Arc::clone(&client), numbers.clone());
        async move {
            for number in numbers.skip(first as usize).step_by(CONNECTIONS as usize) {
                let terms = terms(number);
                client.pay_with(number, &terms).await?;
            }
            Ok(())
        }
    };
    (0..CONNECTIONS).map(post).collect::<JoinSet<_>>().join_all().await.into_iter().collect()
}

/// Times single payments, from the `next` number on, while `work` is done on `count` others.
async fn beside(
    client: &Client,
    next: &mut u64,
    name: &str,
    count: u64,
    work: impl Future<Output = Result<()>> + Send + 'static,
) -> Result<()> {
    let (began, mut delays) = (Instant::now(), Vec::new());
    let work = tokio::spawn(async move { work.await.map(|()| began.elapsed().as_secs_f64()) });
    while !work.is_finished() {
        let began = Instant::now();
        client.pay(*next).await?;
        delays.push(began.elapsed());
        *next += 1;
        sleep(SINGLES.1).await;
    }
    delays.sort();
    let took_s = work.await??;
    let rate = count as f64 / took_s;
    println!("{name}: {count} in {took_s:.2} s, {rate:.0}/s; beside it {}", summary(&delays));
    Ok(())
}
