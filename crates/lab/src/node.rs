//! One node of a lab: a real router, replica or host, with the emulation wrapped round it.

use anyhow::{Result, ensure};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use nix::unistd::getppid;

use crate::LabDir;

/// Runs the node called `name`, as a child of the process `keeper`, until either is stopped.
pub fn run(dir: &LabDir, name: &str, keeper: i32) -> Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(getppid().as_raw() == keeper, "the lab was stopped");
    tessa_ops::init_logs();
    let spec = dir.spec(name)?;
    anyhow::bail!("{}", spec.node.name)
}
