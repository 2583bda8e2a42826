//! Measures lookups in a lab that is up (`tessa lab up`).
//!
//! ```text
//! cargo run --release --example lookup_load -- --dir DIR grpc --stock SCION_BINARIES
//! cargo run --release --example lookup_load -- --dir DIR overload
//! cargo run --release --example lookup_load -- --dir DIR breadth
//! ```

#![allow(clippy::print_stdout)]

mod breadth;
mod grpc;
mod overload;
mod stock;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use nix::unistd::{SysconfVar, sysconf};
use tessa_config::Member;
use tessa_lab::layout::Role;
use tessa_lab::{LabDir, Layout};
use tessa_wire::IsdAs;

#[derive(Parser)]
struct Args {
    /// The lab's folder.
    #[arg(long)]
    dir: PathBuf,
    #[command(subcommand)]
    measure: Measure,
}

#[derive(clap::Subcommand)]
enum Measure {
    /// Answers per second of CPU to SCION's gRPC lookups, at the first core.
    Grpc(grpc::Args),
    /// What one replica answers when it is offered more than it can.
    Overload(overload::Args),
    /// What a narrow answer saves, and what its paths lose against all segments.
    Breadth(breadth::Args),
}

struct Lab {
    dir: LabDir,
    layout: Layout,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let dir = LabDir::new(&args.dir)?;
    let lab = Lab { layout: dir.layout()?, dir };
    match args.measure {
        Measure::Grpc(args) => grpc::run(&lab, &args),
        Measure::Overload(args) => overload::run(&lab, &args),
        Measure::Breadth(args) => breadth::run(&lab, &args),
    }
}

impl Lab {
    fn networks(&self, core: bool) -> Vec<IsdAs> {
        let networks = self.layout.topology.networks.iter();
        networks.filter(|network| network.core == core).map(|network| network.isd_as).collect()
    }

    fn member(&self, isd_as: IsdAs) -> Result<Member> {
        Ok(Member::load(self.dir.network(isd_as))?)
    }

    fn replica_pids(&self, isd_as: IsdAs) -> Result<Vec<u32>> {
        let nodes = self.layout.nodes.iter();
        let replicas = nodes.filter(|node| node.network == isd_as && node.role == Role::Control);
        replicas
            .map(|node| Ok(fs::read_to_string(self.dir.pid_file(node))?.trim().parse()?))
            .collect()
    }
}

/// The CPU seconds that these processes have used.
fn cpu_seconds(pids: &[u32]) -> Result<f64> {
    let mut ticks = 0.0;
    for pid in pids {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, fields) = stat.rsplit_once(')').context("no fields in stat")?;
        ticks +=
            fields.split_whitespace().skip(11).take(2).flat_map(str::parse::<f64>).sum::<f64>();
    }
    Ok(ticks / sysconf(SysconfVar::CLK_TCK)?.context("no clock tick")? as f64)
}

/// The value below which this share of `values` lies.
fn quantile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values
        .get((values.len().saturating_sub(1) as f64 * share) as usize)
        .copied()
        .unwrap_or(f64::NAN)
}

/// One of `items`, the earlier ones much more often.
fn skewed<'a, T>(items: &'a [T], rng: &mut fastrand::Rng) -> &'a T {
    &items[(rng.f64().powi(3) * items.len() as f64) as usize]
}
