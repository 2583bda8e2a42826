//! Payments through a pair of gateways: how many a second, and what they add to a single one.
//!
//! ```sh
//! cargo build --release --bin tessa --example gateway_load
//! target/release/examples/gateway_load --rate 50000
//! ```
//!
//! The gateways are in two members with a core between them, and each has cores of its own. The
//! load is open: a payment's delay runs from when it was due until its client has the reply. The
//! receiving application checks every payment's bytes and headers, and that it comes once. The client
//! checks every answer.

#![allow(clippy::print_stderr, clippy::print_stdout)]

mod batch;
#[path = "../common/mod.rs"]
mod common;
mod ends;
mod load;
mod setup;

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use tessa_endpoint::Host;
use tokio::task::JoinSet;

use crate::common::{Network, ms, summary, workers};
use crate::ends::{Client, Ledger};
use crate::load::{Load, RAMP_S};
use crate::setup::{PAYEE, PAYER};

/// How many single payments are timed, and the pause between them, in which everything goes idle.
const SINGLES: (u64, Duration) = (300, Duration::from_millis(10));

#[derive(Parser)]
struct Args {
    /// Payments a second.
    #[arg(long, default_value_t = 50_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// Payments in each of the clients' requests. With more than one, the application takes batches too.
    #[arg(long, default_value = "1")]
    per_request: NonZeroU64,
    /// Past so many connections, payments wait for one, and that counts as their delay.
    #[arg(long, default_value = "8192")]
    connections: NonZeroUsize,
    /// Make each end a group of three, in which this seat gets the load.
    #[arg(long)]
    groups: Option<setup::Seat>,
    /// Cores for each gateway, or for each group.
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// Each of the two links' delay, one way.
    #[arg(long, default_value_t = 0)]
    latency_ms: u32,
    /// In place of the load: so many payments as fast as they are taken, with single ones timed beside them.
    #[arg(long)]
    batch: Option<u64>,
    /// How those are sent. Each way has a batch of its own.
    #[arg(long, value_delimiter = ',', default_value = "plain,bulk,stored,chain")]
    ways: Vec<batch::Way>,
    /// The length of the application's answer to each payment.
    #[arg(long, default_value_t = 0)]
    answer_bytes: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    tessa_ops::Heap::suit_messages();
    tessa_ops::raise_file_limit()?;
    let network = setup::network(args.cores, args.latency_ms)?;
    // Clients that have fallen behind must not hold up the application, so each has threads of its own.
    let spare = std::thread::available_parallelism()?.get();
    let clients = workers("client", (spare / 2).clamp(1, 6))?;
    let application = workers("application", (spare / 4).clamp(1, 3))?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(6).enable_all().build()?.block_on(async {
        let (ledger, url) = Ledger::serve(args.answer_bytes, application).await?;
        let per_request = args.per_request.get();
        let delivery = if per_request > 1 { "--deliver-batches-to" } else { "--deliver-to" };
        let payee = network.end(1, PAYEE, &[delivery, &url], args.groups)?;
        let payer = network.end(0, PAYER, &[], args.groups)?;
        let new_client = |of| {
            Arc::new(Client::new(
                payer.listen(),
                &payee.to(),
                args.answer_bytes,
                args.connections.get().div_ceil(of),
            ))
        };
        let client = new_client(1);

        let direct = singly_without_gateways(&network).await?;
        let through = singly(async |number| client.pay(number).await).await?;
        println!("one payment, library alone:    {}", summary(&direct));
        println!("one payment, through gateways: {}", summary(&through));
        println!("added to the median: {:.3} ms", ms(&through, 0.5) - ms(&direct, 0.5));

        if let Some(count) = args.batch {
            return batch::run(&client, &ledger, count, &args.ways).await;
        }
        let (began, rate) =
            (Instant::now(), args.rate / (per_request * clients.len() as u64) as f64);
        let load = Arc::new(Load {
            began,
            rate,
            per_request,
            seconds: args.seconds,
            next_number: SINGLES.0.into(),
        });
        let mut offers = JoinSet::new();
        for thread in &clients {
            offers.spawn_on(Arc::clone(&load).offer(new_client(clients.len())), thread);
        }
        let cpu_at = async |time_s| {
            tokio::time::sleep_until((began + Duration::from_secs_f64(time_s)).into()).await;
            Ok::<_, anyhow::Error>([payer.cpu_s()?, payee.cpu_s()?])
        };
        let (before, after) = (cpu_at(RAMP_S).await?, cpu_at(RAMP_S + args.seconds).await?);
        let (delays, failed): (Vec<_>, Vec<_>) = offers.join_all().await.into_iter().unzip();
        let (mut delays, failed) = (delays.concat(), failed.iter().sum::<usize>());
        // A backlog that is worked off after the load has ended counts against the rate.
        let took_s = began.elapsed().as_secs_f64() - RAMP_S;
        delays.sort();
        let cores = [0, 1].map(|it| (after[it] - before[it]) / args.seconds);
        println!("under load: {}", summary(&delays));
        println!("cores: {:.2} sending, {:.2} receiving; {failed} failed", cores[0], cores[1]);
        println!(
            "{:.0} payments/s acknowledged",
            (per_request * delays.len() as u64) as f64 / took_s
        );
        ledger.check(load.next_number.load(Relaxed))?;
        ensure!(failed == 0, "not every payment was acknowledged");
        Ok(())
    })
}

async fn singly_without_gateways(network: &Network) -> Result<Vec<Duration>> {
    let payer = Host::open(network.folder(PAYER))?.endpoint(Default::default()).await?;
    let payee = Host::open(network.folder(PAYEE))?.endpoint(Default::default()).await?;
    let to = payee.address();
    let receiving = tokio::spawn(async move {
        while let Ok(pending) = payee.recv().await {
            pending.acknowledge();
        }
    });
    let delays =
        singly(async |number| Ok(payer.send(to, ends::body(number)).await.map(drop)?)).await;
    receiving.abort();
    delays
}

/// The sorted delays of payments that each have the network to themselves. The first, which finds
/// the paths, is left out.
async fn singly(pay: impl AsyncFn(u64) -> Result<()>) -> Result<Vec<Duration>> {
    let mut delays = Vec::new();
    for number in 0..SINGLES.0 {
        let began = Instant::now();
        pay(number).await?;
        delays.extend((number > 0).then(|| began.elapsed()));
        tokio::time::sleep(SINGLES.1).await;
    }
    delays.sort();
    Ok(delays)
}
