//! Measures one router alone: ours, or the one in the folder that `TESSA_SCION_BIN` names.
//!
//! ```text
//! cargo build --release --bin tessa --example router_load
//! target/release/examples/router_load --sizes 172 [--stock] [--cores 4]
//! ```
//!
//! The router is held to the first `--cores` cores, and the load runs on the others. Each lane
//! sends transit packets in by one link, keeps a window of them in flight, and compares every
//! packet that comes out of another link with what it must be.

#![allow(clippy::print_stdout)]

mod lane;
mod subject;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use clap::{Parser, ValueEnum};

use crate::lane::{Counts, Lane};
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
    /// Pairs of links, each with a thread of load.
    #[arg(long, default_value_t = 8)]
    lanes: u16,
    /// Flows that share each lane.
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
    let mut lanes =
        (0..args.lanes).map(|_| Lane::new(args.neighbours)).collect::<Result<Vec<_>>>()?;
    let router = Subject::start(&args, &lanes)?;
    let (counts, stop) = (Counts::default(), AtomicBool::new(false));
    thread::scope(|scope| {
        for (lane, transit) in lanes.iter_mut().zip(&router.transits) {
            scope.spawn(|| lane.run(transit, &args, &counts, &stop));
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
