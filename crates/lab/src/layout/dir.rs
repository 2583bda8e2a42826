//! Where things lie in a lab's folder.
//!
//! ```text
//! lab.json                 what runs, for outside scripts
//! layout.json              the whole layout
//! scenario.json            the scenario being played
//! faults                   the fault table
//! keeper.sock, keeper.log  the process that starts and stops the nodes
//! networks/NETWORK/        each member's folder
//! nodes/NETWORK/NAME/      spec.json, pid, log, data/
//! nodes/machines           emulated machines' lines, and counts of traffic
//! run/                     what the load and its hosts exchange
//! ```
//!
//! Only `lab.json` holds absolute paths, and it is written again at each start, so the folder can
//! be copied to other machines.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessa_wire::IsdAs;

use super::{Layout, Node, NodeSpec};
use crate::scenario::Scenario;

/// The version of the folder's own JSON files.
const VERSION: u32 = 1;

/// What a lab makes in its folder, beside `layout.json`, which marks them as the lab's.
const OWN_NAMES: [&str; 6] = ["lab.json", "scenario.json", "faults", "networks", "nodes", "run"];

/// A lab's folder.
#[derive(Clone, Debug)]
pub struct LabDir(PathBuf);

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    content: T,
}

impl LabDir {
    /// The lab at `path`, which need not exist yet.
    pub fn new(path: &Path) -> Result<LabDir> {
        let absolute = std::path::absolute(path);
        absolute.map(LabDir).with_context(|| format!("{path:?} cannot be a lab's folder"))
    }

    /// The folder itself, as an absolute path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A member's folder.
    pub fn network(&self, isd_as: IsdAs) -> PathBuf {
        self.0.join("networks").join(folder_name(isd_as))
    }

    /// Emptied before each run; the load and its hosts keep their files here.
    pub fn run(&self) -> PathBuf {
        self.0.join("run")
    }

    /// The fault table.
    pub fn faults(&self) -> PathBuf {
        self.0.join("faults")
    }

    /// The table of emulated machines. It lies among the nodes' folders, and goes with them.
    pub fn machines(&self) -> PathBuf {
        self.0.join("nodes").join("machines")
    }

    /// A node's own folder.
    pub fn node(&self, node: &Node) -> PathBuf {
        self.0.join("nodes").join(folder_name(node.network)).join(node.local_name())
    }

    /// What a node keeps across restarts.
    pub fn data(&self, node: &Node) -> PathBuf {
        self.node(node).join("data")
    }

    /// Holds a node's process id while it runs.
    pub fn pid_file(&self, node: &Node) -> PathBuf {
        self.node(node).join("pid")
    }

    /// A node's standard output and error.
    pub fn log(&self, node: &Node) -> PathBuf {
        self.node(node).join("log")
    }

    /// A copy of a node's data as it was at time 0.
    pub fn old_data(&self, node: &Node) -> PathBuf {
        self.node(node).join("old-data")
    }

    /// The list of what runs, for outside scripts.
    pub fn manifest(&self) -> PathBuf {
        self.0.join("lab.json")
    }

    /// Makes the folder, or removes an earlier lab from it. Other files stay.
    pub fn reset(&self) -> Result<()> {
        fs::create_dir_all(&self.0).with_context(|| format!("cannot make {}", self.0.display()))?;
        let ours = self.0.join("layout.json").exists();
        for name in OWN_NAMES {
            let path = self.0.join(name);
            ensure!(
                ours || !path.exists(),
                "{} is in the way and was not made by a lab; choose an empty folder",
                path.display()
            );
            remove(&path)?;
        }
        Ok(())
    }

    /// Reads the layout.
    pub fn layout(&self) -> Result<Layout> {
        let path = self.0.join("layout.json");
        ensure!(path.exists(), "{} holds no lab; start one with `tessa lab up`", self.0.display());
        read(&path)
    }

    /// Writes the layout.
    pub fn save_layout(&self, layout: &Layout) -> Result<()> {
        write(&self.0.join("layout.json"), layout)
    }

    /// Writes a node's part of the layout.
    pub fn save_spec(&self, spec: &NodeSpec) -> Result<()> {
        write(&self.node(&spec.node).join("spec.json"), spec)
    }

    /// Reads the part of the layout of the node with this name.
    pub fn spec(&self, name: &str) -> Result<NodeSpec> {
        read(&self.0.join("nodes").join(name.replace(':', "_")).join("spec.json"))
    }

    /// Reads the scenario being played.
    pub fn scenario(&self) -> Result<Scenario> {
        read(&self.0.join("scenario.json"))
    }

    /// Writes the scenario to be played.
    pub fn save_scenario(&self, scenario: &Scenario) -> Result<()> {
        write(&self.0.join("scenario.json"), scenario)
    }
}

/// Removes a file or a folder, if it is there.
pub(crate) fn remove(path: &Path) -> Result<()> {
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    match removed {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        other => other.with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn folder_name(isd_as: IsdAs) -> String {
    isd_as.to_string().replace(':', "_")
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let file: Versioned<T> = serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is damaged, or from another version", path.display()))?;
    ensure!(file.version == VERSION, "{} has the unknown version {}", path.display(), file.version);
    Ok(file.content)
}

fn write<T: Serialize>(path: &Path, content: &T) -> Result<()> {
    let bytes = serde_json::to_vec(&Versioned { version: VERSION, content })?;
    Ok(tessa_config::write_scratch(path, &bytes)?)
}
