//! `tessa lab`: whole networks for tests and measurements.

mod compare;
mod network;
mod run;
mod simulate;
mod topology;
mod what_if;
mod workloads;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tessa_lab::LabDir;
use tessa_lab::layout::Underlay;
use tessa_lab::live::Door;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a network, play a scenario on it, and check the promises.
    ///
    /// Exit code 0: every promise held; 1: one broke; 2: bad input or no start.
    Run(run::RunArgs),
    /// List the workloads that come with the lab.
    List,
    /// Write one of them out for editing, with its topology.
    Copy(workloads::CopyArgs),
    /// Start routers and replicas, and leave them running once paths are ready.
    Up(network::UpArgs),
    /// List the nodes.
    Status(Dir),
    /// Play one event now.
    Fault {
        /// As in a scenario, such as '{do: cut, link: "1-ff00:0:110#1", for_s: 10}'.
        event: String,
        #[command(flatten)]
        dir: Dir,
    },
    /// Start a node again that was killed from outside.
    Start {
        /// Its name, such as 1-ff00:0:110/control-1.
        node: String,
        #[command(flatten)]
        dir: Dir,
    },
    /// Stop every node.
    Down(Dir),
    /// Write keys, configuration and placement for many machines.
    Plan(run::PlanArgs),
    /// Merge the parts that the machines of a plan wrote, and check the promises.
    Report(run::ReportArgs),
    /// Run small networks through random faults in virtual time, and check the promises.
    Simulate(simulate::Args),
    /// Hold a history against the promises.
    ///
    /// Exit code 0: every promise held; 1: one broke; 2: bad input.
    Check {
        /// What `tessa lab run --history` wrote; of a run on many machines, every machine's.
        #[arg(value_name = "HISTORY", required = true)]
        histories: Vec<PathBuf>,
    },
    /// Set the reports of two builds or settings side by side, and mark what differs by more than their scatter.
    ///
    /// Exit code 0: nothing is worse in B; 1: something is; 2: bad input.
    Compare(compare::Args),
    /// Say who would lose every allowed path if some things failed, and who has no spare. It starts nothing.
    ///
    /// Exit code 0: --fail cuts off no pair; 1: it does, or may; 2: bad input.
    WhatIf(what_if::Args),
    /// Print a made-up topology.
    Topology(topology::Args),
    /// Be the parent of a lab's nodes.
    #[command(hide = true)]
    Keep {
        #[arg(long)]
        temporary: bool,
        #[command(flatten)]
        dir: Dir,
    },
    /// Be one node of a lab.
    #[command(hide = true)]
    Node {
        name: String,
        #[arg(long)]
        keeper: i32,
        #[command(flatten)]
        dir: Dir,
    },
}

#[derive(clap::Args)]
struct Dir {
    /// The lab's folder.
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

#[derive(clap::Args)]
struct Ui {
    /// Serve a live map on loopback, at that port or a free one, and print its address.
    #[arg(long, value_name = "PORT", num_args = 0..=1, require_equals = true, default_missing_value = "0")]
    ui: Option<u16>,
}

impl Ui {
    fn open(&self) -> Result<Option<Door>> {
        self.ui.map(Door::open).transpose()
    }
}

#[derive(clap::Args)]
struct UnderlayArgs {
    /// Send one SCION packet per datagram everywhere.
    #[arg(long)]
    plain: bool,
    /// The largest IP packet between nodes [default: 1500].
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(1500..))]
    underlay_mtu: Option<u16>,
    /// How long busy nodes let packets gather. Longer means fewer datagrams, and more delay.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u8).range(1..=i64::from(tessa_config::Settings::MOST_BATCH_WAIT_MS)))]
    batch_wait_ms: Option<u8>,
}

impl UnderlayArgs {
    /// What was asked for, if anything.
    fn underlay(&self) -> Option<Underlay> {
        let UnderlayArgs { plain, underlay_mtu, batch_wait_ms } = *self;
        let mtu = underlay_mtu.unwrap_or(Underlay::default().mtu);
        let is_asked = plain || underlay_mtu.is_some() || batch_wait_ms.is_some();
        is_asked.then_some(Underlay { plain, mtu, batch_wait_ms })
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Run(args) => return run::run(args),
        Command::Report(args) => return run::report(args),
        Command::Check { histories } => return run::check(&histories),
        Command::Compare(args) => return compare::run(args),
        Command::WhatIf(args) => return what_if::run(args),
        Command::Plan(args) => run::plan(args)?,
        Command::List => workloads::list()?,
        Command::Copy(args) => workloads::copy(args)?,
        Command::Up(args) => network::up(args)?,
        Command::Status(dir) => network::status(&dir.path)?,
        Command::Fault { event, dir } => network::fault(&event, &dir.path)?,
        Command::Start { node, dir } => network::start(&node, &dir.path)?,
        Command::Down(dir) => network::down(&dir.path)?,
        Command::Simulate(args) => return Ok(simulate::run(args)),
        Command::Topology(args) => topology::run(args)?,
        Command::Keep { temporary, dir } => {
            tessa_lab::keeper::serve(&LabDir::new(&dir.path)?, temporary)?
        }
        Command::Node { name, keeper, dir } => {
            tessa_lab::node::run(&LabDir::new(&dir.path)?, &name, keeper)?
        }
    }
    Ok(ExitCode::SUCCESS)
}
