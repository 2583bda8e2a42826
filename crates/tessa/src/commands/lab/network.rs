//! `tessa lab up`, `status`, `fault`, `start` and `down`: a lab that stays up between commands.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use tessa_lab::keeper::{Keeper, State};
use tessa_lab::launch::{self, Lab, Progress};
use tessa_lab::layout::Role;
use tessa_lab::scenario::Event;
use tessa_lab::{LabDir, events};

use super::{Dir, Ui, UnderlayArgs, workloads};
use crate::commands::print;

#[derive(clap::Args)]
pub struct UpArgs {
    /// A .topo file, a scenario that names one, or a workload from `tessa lab list`.
    #[arg(value_name = "TOPOLOGY_OR_SCENARIO")]
    file: PathBuf,
    #[command(flatten)]
    dir: Dir,
    #[command(flatten)]
    underlay: UnderlayArgs,
    #[command(flatten)]
    ui: Ui,
    /// Do not return: stop the lab on Ctrl-C, or when standard input closes.
    #[arg(long)]
    hold: bool,
    /// Start even if the lab is not expected to fit this machine's memory.
    #[arg(long)]
    ignore_memory: bool,
}

pub fn up(args: UpArgs) -> Result<()> {
    let progress = Progress::start();
    let scenario = workloads::find(&args.file)?.either()?;
    if !args.ignore_memory {
        launch::ensure_room(&scenario, &[Role::Router, Role::Control])?;
    }
    let door = args.ui.open()?;
    let mut lab = launch::up(
        &scenario,
        &args.dir.path,
        args.underlay.underlay().unwrap_or_default(),
        &progress,
    )?;
    if !args.hold && door.is_none() {
        lab.release()?;
    }
    writeln!(
        tessa_ops::stdout(),
        "The lab is up. {} lists what runs.",
        lab.dir.manifest().display()
    )?;
    let live = door.map(|door| door.serve(lab.dir.path())).transpose()?;
    if let Some(live) = &live {
        writeln!(tessa_ops::stdout(), "Its map is at {} until Ctrl-C stops the lab.", live.url())?;
    }
    if args.hold {
        io::copy(&mut io::stdin(), &mut io::sink())?;
    } else if let Some(live) = live {
        live.await_end();
    }
    Ok(())
}

pub fn status(dir: &Path) -> Result<()> {
    let lab = Lab::attach(dir)?;
    let nodes = lab.layout.nodes.iter().zip(lab.keeper.status()?.nodes);
    let width = lab.layout.nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    let mut text = format!("{:width$}  {:8} {:>8}  ADDRESS\n", "NODE", "STATE", "PID");
    for (node, state) in nodes.filter(|(node, _)| node.machine == lab.machine) {
        let pid = state.pid().map_or("-".to_owned(), |pid| pid.to_string());
        let (word, cause) = match state {
            State::Stopped => ("stopped", String::new()),
            State::Running(_) => ("running", String::new()),
            State::Paused(_) => ("paused", String::new()),
            State::Killed => ("dead", "  (a kill event)".to_owned()),
            State::Died(how) => ("dead", format!("  ({how})")),
        };
        text += &format!("{:width$}  {word:8} {pid:>8}  {}{cause}\n", node.name, node.addr);
    }
    Ok(print(&text)?)
}

pub fn fault(event: &str, dir: &Path) -> Result<()> {
    let lab = Lab::attach(dir)?;
    let event = Event::parse(event, &lab.layout.topology)?;
    Ok(writeln!(tessa_ops::stdout(), "{}", events::play_now(&lab, &event)?)?)
}

pub fn start(node: &str, dir: &Path) -> Result<()> {
    if !Lab::attach(dir)?.start_node(node)? {
        tessa_ops::note!("{node} is running already");
    }
    Ok(())
}

pub fn down(dir: &Path) -> Result<()> {
    let dir = LabDir::new(dir)?;
    if Keeper::is_up(&dir) {
        return Keeper::connect(&dir)?.down();
    }
    dir.layout()?;
    tessa_ops::note!("the lab is down already");
    Ok(())
}
