//! Measures one router alone: ours, or the one in the folder that `TESSA_SCION_BIN` names.
//!
//! ```text
//! cargo build --release --bin tessa --example router_load
//! target/release/examples/router_load --sizes 172 [--stock] [--cores 4]
//! ```
//!
//! The router is held to the first `--cores` cores, and the load runs on the others. Each stream
//! sends transit packets in by one link, keeps a window of them in flight, and compares every
//! packet that comes out of another link with what it must be. With `--one-link` there are two routers
//! of so many cores, and all streams go from hosts of the first to hosts of the second.

#![allow(clippy::print_stdout)]

mod stream;
mod subject;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use clap::{Parser, ValueEnum};

use crate::stream::{Counts, Stream};
use crate::subject::Subject;

#[derive(Parser)]
struct Args {
    /// Measure the stock router.
    #[arg(long)]
    stock: bool,
    /// Packet sizes, each drawn with equal chance.
    #[arg(long, value_delimiter = ',', default_value = "172")]
    sizes: Vec<usize>,
    /// Cores for the router.
    #[arg(long, default_value_t = 1)]
    cores: usize,
    /// Measure the link between two routers.
    #[arg(long)]
    one_link: bool,
    /// The second router: `stock`, or another build of `tessa`.
    #[arg(long, requires = "one_link")]
    far_end: Option<PathBuf>,
    /// Threads of load, each with a pair of links or of hosts.
    #[arg(long, alias = "lanes", default_value_t = 8)]
    streams: u16,
    /// Flows that share each stream.
    #[arg(long, default_value_t = 16)]
    flows: u32,
    /// How the router's neighbours send and receive.
    #[arg(long, value_enum, default_value_t = Neighbours::Single)]
    neighbours: Neighbours,
    /// How long to measure, after a second of warming up.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Neighbours {
    /// Plain SCION, with no offload: the router's socket gets each datagram on its own.
    Single,
    /// Plain SCION, with GSO and GRO.
    Offload,
    /// Bundles, in datagrams of 1,500 bytes.
    Bundles,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut streams =
        (0..args.streams).map(|_| Stream::new(args.neighbours)).collect::<Result<Vec<_>>>()?;
    let router = Subject::start(&args, &streams)?;
    let (counts, stop) = (Counts::default(), AtomicBool::new(false));
    thread::scope(|scope| {
        for (stream, transit) in streams.iter_mut().zip(&router.transits) {
            scope.spawn(|| stream.run(transit, &args, &counts, &stop));
        }
        let result = measure(&args, &router, &counts);
        stop.store(true, Relaxed);
        result
    })
}

fn measure(args: &Args, router: &Subject, counts: &Counts) -> Result<()> {
    let mut tries = 0..100;
    while counts.right.load(Relaxed) == 0 {
        tries.next().ok_or_else(|| anyhow!("the router forwards nothing"))?;
        thread::sleep(Duration::from_millis(100));
    }
    thread::sleep(Duration::from_secs(1));
    let (began, cpu, before) = (Instant::now(), router.cpu_seconds()?, counts.right.load(Relaxed));
    let stalls = counts.stalls.load(Relaxed);
    thread::sleep(Duration::from_secs(args.seconds));
    let packets = (counts.right.load(Relaxed) - before) as f64;
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), router.cpu_seconds()? - cpu);
    ensure!(counts.wrong.load(Relaxed) == 0, "{:?} packets came out wrong", counts.wrong);
    println!(
        "{:.0} packets/s on {:.2} cores: {:.0} packets/s per core ({} stalls)",
        packets / seconds,
        cpu / seconds,
        packets / cpu,
        counts.stalls.load(Relaxed) - stalls,
    );
    Ok(())
}
