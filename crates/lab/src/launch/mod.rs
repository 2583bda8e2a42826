//! Bringing a lab up: routers first, then replicas, then waiting until beaconing has gone quiet.

mod advance;
mod memory;
mod progress;
mod ready;

use std::path::Path;

pub(crate) use advance::{Advance, PATIENCE};
use anyhow::{Context, Result, bail, ensure};
pub use memory::ensure_room;
pub use progress::Progress;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::keeper::{Keeper, State, Tether};
use crate::layout::{Role, Underlay};
use crate::measure::Meter;
use crate::{LabDir, Layout, Scenario, provision};

/// This machine's part of a lab, with its keeper running.
pub struct Lab {
    /// Its folder.
    pub dir: LabDir,
    /// All of its nodes, on every machine.
    pub layout: Layout,
    /// Which machine this is.
    pub machine: usize,
    /// The parent of its nodes.
    pub keeper: Keeper,
    /// Present if this process started the lab, which then ends with it.
    tether: Option<Tether>,
}

/// Starts routers and replicas, and waits until paths are ready.
pub fn up(scenario: &Scenario, dir: &Path, underlay: Underlay, progress: &Progress) -> Result<Lab> {
    let lab = Lab::create(scenario, Some(dir), underlay, progress)?;
    lab.start_routers(None, progress)?;
    lab.start_replicas(&Meter::new(&lab.layout, &lab.keeper), None, progress)?;
    lab.keeper.save_disks(lab.nodes(Role::Control))?;
    Ok(lab)
}

impl Lab {
    /// The lab that is up in `dir`.
    pub fn attach(dir: &Path) -> Result<Lab> {
        let dir = LabDir::new(dir)?;
        let keeper = Keeper::connect(&dir)?;
        let machine = keeper.status()?.machine;
        Ok(Lab { layout: dir.layout()?, dir, machine, keeper, tether: None })
    }

    /// Provisions a new lab on loopback, in `dir` or in a temporary folder. No node runs yet.
    pub(crate) fn create(
        scenario: &Scenario,
        dir: Option<&Path>,
        underlay: Underlay,
        progress: &Progress,
    ) -> Result<Lab> {
        if let Some(Ok(earlier)) = dir.map(|dir| LabDir::new(dir)?.layout()) {
            ensure!(
                !earlier.is_plan(),
                "that folder holds a plan; run it with --machine, or use another"
            );
        }
        let layout = Layout::local(scenario, underlay)?;
        let path = match dir {
            Some(dir) => dir.to_owned(),
            None => tempfile::Builder::new().prefix("tessa-lab-").tempdir()?.keep(),
        };
        let lab = Lab::claim(LabDir::new(&path)?, dir.is_none(), layout, 0)?;
        let topology = &lab.layout.topology;
        progress.say(format_args!(
            "making keys for {} networks in {} domains, with {} links",
            topology.networks.len(),
            topology.domains().len(),
            topology.links.len()
        ));
        provision::create(&lab.dir, &lab.layout, scenario)?;
        lab.prepare()?;
        Ok(lab)
    }

    /// Starts the keeper, which locks the folder against other labs.
    pub(crate) fn claim(
        dir: LabDir,
        temporary: bool,
        layout: Layout,
        machine: usize,
    ) -> Result<Lab> {
        let path = dir.path();
        std::fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
        let (keeper, tether) = Keeper::spawn(&dir, temporary)?;
        let stopper = Keeper::connect(&dir)?;
        on_interrupt(move || drop(stopper.down()))?;
        Ok(Lab { dir, layout, machine, keeper, tether: Some(tether) })
    }

    /// Gives this machine's nodes empty disks.
    pub(crate) fn prepare(&self) -> Result<()> {
        provision::prepare_machine(&self.dir, &self.layout, self.machine)?;
        self.keeper.open(self.machine)
    }

    /// Whether this process started the lab.
    pub(crate) fn is_own(&self) -> bool {
        self.tether.is_some()
    }

    /// Lets the lab outlive this process.
    pub fn release(&mut self) -> Result<()> {
        self.tether.take().map_or(Ok(()), |tether| self.keeper.release(tether))
    }

    /// The indices of this machine's nodes of one role.
    pub(crate) fn nodes(&self, role: Role) -> Vec<usize> {
        self.layout.nodes_on(self.machine, role).map(|(index, _)| index).collect()
    }

    /// Starts a node again that was killed. Returns false if it is running already.
    pub fn start_node(&self, name: &str) -> Result<bool> {
        let Some(index) = self.layout.place_of(name) else {
            let hint = crate::input::likely(name, self.layout.nodes.iter().map(|node| &node.name));
            bail!("the lab has no node {name:?}{hint}");
        };
        let node = &self.layout.nodes[index];
        if node.machine != self.machine {
            bail!("{name} runs on {}; start it there", self.layout.machines[node.machine].name);
        }
        // A signal sent just now may not have taken effect yet.
        for _ in 0..50 {
            if self.keeper.status()?.nodes[index].pid().is_none() {
                return self.keeper.start(vec![index]).map(|()| true);
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        Ok(false)
    }

    /// The nodes that ended on their own or by a signal from outside, each with its last words.
    pub(crate) fn deaths(&self, roles: &[Role]) -> Result<Vec<String>> {
        let status = self.keeper.status()?;
        let nodes = self.layout.nodes.iter().zip(status.nodes);
        let deaths =
            nodes.filter(|(node, _)| roles.contains(&node.role)).filter_map(|(node, state)| {
                let State::Died(how) = state else { return None };
                let log = std::fs::read_to_string(self.dir.log(node)).unwrap_or_default();
                let last: Vec<_> = log.lines().rev().take(4).collect();
                let words: String = last.iter().rev().map(|line| format!("\n    {line}")).collect();
                Some(format!("{} ended with {how}{words}", node.name))
            });
        Ok(deaths.collect())
    }

    /// Fails if a node with one of these roles has died.
    pub(crate) fn ensure_alive(&self, roles: &[Role]) -> Result<()> {
        match &self.deaths(roles)?[..] {
            [] => Ok(()),
            [only] => bail!("the lab did not start: {only}"),
            [first, more @ ..] => {
                bail!("the lab did not start: {first}\nand so did {} more", more.len())
            }
        }
    }
}

/// On Ctrl-C or SIGTERM, this process ends only once it has done that `chore`.
pub(crate) fn on_interrupt(chore: impl FnOnce() + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            chore();
            let _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(())
}
