//! What a name on the command line stands for.

use std::fmt;
use std::path::{Path, PathBuf};

use super::{Scenario, Shipped, shipped};
use crate::input::InputError;

/// Where a scenario or topology comes from.
pub enum Origin {
    /// The user's own file.
    File(PathBuf),
    /// A workload that comes with the lab.
    Shipped(Shipped),
}

impl Origin {
    /// A file wins over a shipped workload, be it named with its ending or without. A folder does
    /// not, since people call a lab's folder after its scenario.
    pub fn of(name: &Path) -> Result<Origin, InputError> {
        // Pipes count, and so do broken links, which reading then reports.
        let is_file = |path: &&Path| path.symlink_metadata().is_ok() && !path.is_dir();
        match Shipped::find(name) {
            Some(shipped) => Ok([name, shipped.file()]
                .into_iter()
                .find(is_file)
                .map_or(Origin::Shipped(shipped), |file| Origin::File(file.to_owned()))),
            None if matches!(name.try_exists(), Ok(false)) => {
                Err(shipped::unknown(name, "no such file, and no workload has this name"))
            }
            None => Ok(Origin::File(name.to_owned())),
        }
    }

    /// Reads and checks the scenario.
    pub fn scenario(&self) -> Result<Scenario, InputError> {
        match self {
            Origin::File(path) => Scenario::load(path),
            Origin::Shipped(shipped) => shipped.scenario(),
        }
    }

    /// Reads a scenario, or a topology as a scenario in which nothing happens.
    pub fn either(&self) -> Result<Scenario, InputError> {
        match self {
            Origin::File(path) => Scenario::load_either(path),
            Origin::Shipped(shipped) if shipped.is_scenario() => shipped.scenario(),
            Origin::Shipped(shipped) => shipped.topology().map(Scenario::idle),
        }
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Origin::File(path) => write!(f, "the file {}", path.display()),
            Origin::Shipped(shipped) => write!(f, "the shipped workload {}", shipped.name()),
        }
    }
}
