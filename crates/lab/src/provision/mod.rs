//! Writing a lab's folder: keys, each member's configuration, and what one machine needs to start.

mod credentials;
mod manifest;
mod member;
pub(crate) mod roots;

use std::fs;

use anyhow::Result;

pub(crate) use self::credentials::found;
pub(crate) use self::member::all as members;
use crate::layout;
use crate::{LabDir, Layout, Scenario, parallel};

/// Replaces whatever lab is in `dir` by a new one, with new keys.
pub fn create(dir: &LabDir, layout: &Layout, scenario: &Scenario) -> Result<()> {
    dir.reset()?;
    dir.save_layout(layout)?;
    dir.save_scenario(scenario)?;
    configure(dir, layout)?;
    credentials::issue(dir, scenario)
}

/// Writes every member's `topology.json` and `tessa.json`.
pub fn configure(dir: &LabDir, layout: &Layout) -> Result<()> {
    let members = member::all(dir, layout);
    Ok(parallel::map(&members, |member| member.save_scratch())
        .into_iter()
        .collect::<Result<_, _>>()?)
}

/// Gives one machine's nodes empty disks and a clean fault table, and writes `lab.json`.
pub fn prepare_machine(dir: &LabDir, layout: &Layout, machine: usize) -> Result<()> {
    layout::remove(&dir.path().join("nodes"))?;
    let mut specs = layout.specs();
    specs.retain(|spec| spec.node.machine == machine);
    let prepare = |spec: &layout::NodeSpec| {
        fs::create_dir_all(dir.data(&spec.node))?;
        dir.save_spec(spec)
    };
    parallel::map(&specs, prepare).into_iter().collect::<Result<()>>()?;
    fs::create_dir_all(dir.run())?;
    crate::emulate::FaultTable::create(&dir.faults(), layout.end_addrs.len(), layout.nodes.len())?;
    if !layout.emulated.is_empty() {
        crate::emulate::MachineTable::create(
            &dir.machines(),
            &layout.emulated,
            layout.nodes.len(),
        )?;
    }
    manifest::write(dir, layout)
}
