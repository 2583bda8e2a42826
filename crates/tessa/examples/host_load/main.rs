//! One host, such as a clearing house's, that exchanges messages with thousands of peers.
//!
//! ```sh
//! cargo build --release --bin tessa --example host_load
//! target/release/examples/host_load --out 600000 --threads 4
//! ```
//!
//! The host is a [`Host`] with one endpoint, under a Tokio application that starts a task for each message.
//! The two have cores of their own. Each peer is an endpoint of another member, two real routers away.
//! The load is open: a message's delay runs from when it was due until it is acknowledged.

#![allow(clippy::print_stdout)]

mod book;
#[path = "../common/mod.rs"]
mod common;
mod peers;
mod source;

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use tessa_endpoint::{Address, Driver, Endpoint, Host, HostOptions};
use tessa_ops::Heap;
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use crate::book::Book;
use crate::common::{Network, cpu_s, summary, workers};
use crate::peers::{Peer, Run};
use crate::source::{RAMP_S, Score, Source};

const HUB: &str = "1-1";
const APPLICATION: &str = "application";
/// A member's traffic falls with this power of its rank, as in the main job.
const SKEW: f64 = 0.7;

#[derive(Parser)]
struct Args {
    /// Messages a second that the host sends.
    #[arg(long, default_value_t = 0)]
    out: u32,
    /// Messages a second that it is sent.
    #[arg(long, default_value_t = 0)]
    r#in: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u16,
    /// The most threads of the host. By default, as in any program.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Start them before the load, and not when it needs them.
    #[arg(long)]
    spread: bool,
    /// Use the C library's allocator, and not mimalloc.
    #[arg(long)]
    c_heap: bool,
    /// Cores for the host and its application, which has half as many threads.
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// The other members. Each has one host.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=200))]
    members: u16,
    /// The endpoints of all those hosts.
    #[arg(long, default_value_t = 6000, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    /// The routers of the host's member. In a lab each has one thread.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    routers: u16,
}

fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(args.out > 0 || args.r#in > 0, "give a rate with --out, --in or both");
    if !args.c_heap {
        Heap::suit_messages();
    }
    tessa_ops::raise_file_limit()?;
    // The other nodes share cores, so they wait for batches. The host has the defaults, and does not.
    let network = Network::up(&topology(&args), &["--batch-wait-ms", "1"], &[args.cores])?;
    let mut member = tessa_config::Member::load(network.folder(HUB))?;
    (member.settings.batch_wait_ms, member.settings.batch_wait_grows) = Default::default();
    member.save()?;
    let runtime = Builder::new_current_thread().build()?;
    let (workers, host) = network.on_cores(0, || {
        let workers = workers(APPLICATION, args.cores.div_ceil(2))?;
        let options = HostOptions { threads: args.threads, ..Default::default() };
        Ok((workers, Host::open_with(network.folder(HUB), options)?))
    })?;
    let hub: &Endpoint = Box::leak(runtime.block_on(host.endpoint(Default::default()))?.into());
    if args.spread {
        runtime.block_on(host.spread())?;
    }

    let (seconds, rate) = (f64::from(args.seconds), f64::from(args.out) + f64::from(args.r#in));
    let book = Book::new(Source::count(rate, seconds) + 1);
    let run: &Run =
        Box::leak(Run { book, began: Default::default(), is_over: false.into() }.into());
    let weights = (1..=args.members).map(|rank| f64::from(rank).powf(-SKEW));
    let (all, mut next) = (weights.clone().sum::<f64>(), 0);
    let mut source = |total: u32, weight: f64| {
        let (per_s, first) = (f64::from(total) * weight / all, next);
        next += Source::count(per_s, seconds);
        let numbers = first..next;
        move |began| Source::new(numbers, per_s, began)
    };
    let ((scored, scores), mut members, mut weighed) = (mpsc::channel(), Vec::new(), 0.0);
    let own_sources =
        Vec::from_iter(workers.iter().map(|_| source(args.out, all / workers.len() as f64)));
    for (member, weight) in (2..).zip(weights) {
        let mut driver = Driver::open(network.folder(&format!("1-{member}")), Default::default())?;
        let endpoints = args.peers.div_ceil(args.members);
        let addresses = (0..endpoints).map(|_| driver.add_endpoint(Default::default()));
        weighed += weight;
        members.push((addresses.collect::<Result<Vec<_>, _>>()?, weighed / all));
        let peer = Peer { run, driver, endpoints, hub: hub.address() };
        let (source, scored) = (source(args.r#in, weight), scored.clone());
        std::thread::spawn(move || peer.play(source, &scored).or_else(|it| scored.send(Err(it))));
    }
    let peers_scores = || scores.iter().take(args.members.into()).collect::<Result<Vec<_>>>();
    for &to in members.iter().flat_map(|(addresses, _)| addresses) {
        runtime.block_on(hub.connect(to, Duration::from_secs(30)))?;
    }
    peers_scores()?;

    let began = *run.began.get_or_init(Instant::now);
    for worker in &workers {
        worker.spawn(async move {
            while let Ok(message) = hub.recv().await {
                run.book.check(&message.message.body);
                message.acknowledge();
            }
        });
    }
    let mut sending = Vec::new();
    for (worker, source) in workers.iter().zip(own_sources) {
        sending.push(worker.spawn(send(hub, members.clone(), source(began), &run.book)));
    }
    let [before, after] = [RAMP_S, RAMP_S + seconds].map(|time_s| {
        std::thread::sleep(Duration::from_secs_f64(time_s).saturating_sub(began.elapsed()));
        Ok::<_, anyhow::Error>([threads_cpu_s("tessa-host")?, threads_cpu_s(APPLICATION)?])
    });
    let sent = sending.into_iter().map(|task| runtime.block_on(task)).collect::<Result<_, _>>()?;
    let both = [("out", sent), ("in", peers_scores()?)];
    // A backlog that is worked off after the load has ended counts against the rate.
    let took_s = began.elapsed().as_secs_f64() - RAMP_S;
    let status = runtime.block_on(host.status())?;
    run.is_over.store(true, Relaxed);

    let (mut acknowledged, mut failed) = (0, BTreeMap::<_, usize>::new());
    for (direction, scores) in both {
        for (why, count) in scores.iter().flat_map(|it: &Score| &it.failed) {
            *failed.entry(why.clone()).or_default() += count;
        }
        let mut delays = Vec::from_iter(scores.into_iter().flat_map(|it| it.delays));
        delays.sort_unstable();
        acknowledged += delays.len();
        if !delays.is_empty() {
            println!("{direction}: {}", summary(&delays));
        }
    }
    let (before, after) = (before?, after?);
    let [own, application] = [0, 1].map(|it| (after[it] - before[it]) / seconds);
    println!(
        "cores: {own:.2} in the host's {} threads, {application:.2} in its application; {} timeouts",
        status.threads, status.stats.timeouts
    );
    println!("{:.0} messages/s acknowledged", acknowledged as f64 / took_s);
    ensure!(failed.is_empty(), "not every message was acknowledged: {failed:?}");
    Ok(())
}

/// A star, with the measured host's member in the middle.
fn topology(args: &Args) -> String {
    let (mut members, mut links) = (format!("{HUB}: {{core: true}}"), Vec::new());
    for asn in 2..2 + args.members {
        members += &format!(", 1-{asn}: {{replicas: 1}}");
        let end = format!("{HUB}-R{}#{asn}", asn % args.routers);
        links.push(format!("{{a: {end}, b: 1-{asn}#1, linkAtoB: CHILD, latency_ms: 0}}"));
    }
    format!("ASes: {{{members}}}\nlinks: [{}]", links.join(", "))
}

/// Sends one thread's messages. Each of the `members` has its peers, and the share of all up to it.
async fn send(
    hub: &'static Endpoint,
    members: Vec<(Vec<Address>, f64)>,
    mut source: Source,
    book: &'static Book,
) -> Score {
    let (mut sends, mut score) = (JoinSet::new(), Score::default());
    while let Some(due) = source.next_due() {
        tokio::time::sleep_until(due.into()).await;
        let now = Instant::now();
        while let Some(number) = source.take_due(now) {
            let draw = fastrand::f64();
            let (to, _) = &members[members.partition_point(|it| it.1 <= draw)];
            let to = to[fastrand::usize(..to.len())];
            sends.spawn(async move {
                let sent = hub.send(to, book.write(number)).await;
                let sent = sent.inspect(|_| book.check_acknowledged(number));
                (number, sent.map(|_| Instant::now()).map_err(|it| it.to_string()))
            });
        }
        while let Some(ended) = sends.try_join_next() {
            let (number, at) = ended.expect("no send panics");
            source.note(number, at, &mut score);
        }
    }
    sends.join_all().await.into_iter().for_each(|(number, at)| source.note(number, at, &mut score));
    score
}

/// The processor time of this process's threads whose names begin so.
fn threads_cpu_s(name: &str) -> Result<f64> {
    let mut sum = 0.0;
    for thread in fs::read_dir("/proc/self/task")? {
        let folder = thread?.path();
        if fs::read_to_string(folder.join("comm"))?.starts_with(name) {
            sum += cpu_s(folder)?;
        }
    }
    Ok(sum)
}
