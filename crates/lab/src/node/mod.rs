//! One node of a lab: a real router, replica or host, with the emulation wrapped round it.

#[allow(unsafe_code)]
mod rank;
#[allow(unsafe_code)]
mod replica;
mod stopwatch;

use anyhow::{Result, ensure};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use nix::unistd::getppid;
use tessa_config::Member;

use self::replica::Watched;
use self::stopwatch::Stopwatch;
use crate::LabDir;
use crate::emulate::{FaultTable, Links, MachineTable, Port};
use crate::events::lie::Liar;
use crate::huge_pages;
use crate::layout::Role;
use crate::load::{self, Tap};

/// Runs the node called `name`, as a child of the process `keeper`, until either is stopped.
pub fn run(dir: &LabDir, name: &str, keeper: i32) -> Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(getppid().as_raw() == keeper, "the lab was stopped");
    tessa_ops::init_logs();
    let spec = dir.spec(name)?;
    huge_pages::collapse_code();
    let table = FaultTable::open(&dir.faults())?;
    rank::take(&spec)?;
    let clock = table.clock(spec.index);
    let netdir = dir.network(spec.node.network);
    match spec.node.role {
        Role::Router => {
            let member = Member::load(netdir)?;
            let port = spec.site.as_ref().map(|site| {
                let table = MachineTable::open(&dir.machines());
                table.map(|table| Port::new(table, spec.index, spec.node.network, site))
            });
            let links = Links::new(
                table,
                &spec,
                &member.topology,
                Some(Box::new(Tap::open(dir, &spec.node)?)),
            )
            .behind(port.transpose()?);
            tessa_router::run(
                member,
                spec.node.local_name(),
                clock,
                tessa_router::Reloader::new()?,
                Some(Box::new(links)),
            )?;
        }
        Role::Control => {
            let liar = Liar::new(netdir.clone(), clock.clone());
            let interfaces = Member::load(&netdir)?.topology.interfaces().count();
            let tap = Tap::open(dir, &spec.node)?;
            let (node, network) = (spec.index, spec.node.network);
            let faults = FaultTable::open(&dir.faults())?;
            let is_isolated = Box::new(move || faults.is_isolated(node));
            let (name, stopwatch) = (spec.node.name.clone(), Stopwatch::default());
            let witness = Watched { table, node, name, network, liar, tap, stopwatch, interfaces };
            tessa_control::run_witnessed(
                &netdir,
                spec.node.local_name(),
                clock,
                witness,
                is_isolated,
            )?;
        }
        Role::Host => load::host::run(dir, &spec, clock)?,
    }
    Ok(())
}
