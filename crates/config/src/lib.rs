//! A member's folder: topology, settings, and where keys lie.
//!
//! ```text
//! NETDIR/
//!   topology.json        SCION's description of this network
//!   tessa.json           our settings (optional)
//!   certs/               TRCs
//!   crypto/as/           the member's key and certificate chain
//!   keys/master0.key     the forwarding key
//!   keys/master1.key     a second forwarding key that routers accept (optional)
//!   keys/internal.key    the secret by which the member's own processes know each other
//! ```

mod bic;
mod files;
mod netdir;
mod ports;
mod settings;
mod topology;
mod unique;
mod zone;

use std::path::{Path, PathBuf};

pub use bic::{BadBic, Bic};
pub use files::{
    Error, MAX_TEXT_BYTES, read_json, read_text, write_private, write_public, write_scratch,
};
pub use netdir::{NetDir, Secret};
pub use ports::PortRange;
pub use settings::{NodeSettings, Settings};
pub use topology::{Bfd, Interface, Router, Service, Topology};

/// One member's configuration.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// Where its files lie.
    pub dir: NetDir,
    /// Its routers, replicas and links.
    pub topology: Topology,
    /// What SCION's topology has no place for.
    pub settings: Settings,
}

impl Member {
    /// Reads and checks `topology.json` and, if there is one, `tessa.json`.
    pub fn load(dir: impl AsRef<Path>) -> Result<Member, Error> {
        let dir = NetDir::new(dir.as_ref());
        let path = dir.topology();
        let topology: Topology = read_json(&path)?;
        topology.check_ports().map_err(|problem| Error::Invalid { path, problem })?;
        let path = dir.settings();
        let settings = if path.exists() { read_json(&path)? } else { Settings::default() };
        settings.check(&topology).map_err(|problem| Error::Invalid { path, problem })?;
        Ok(Member { dir, topology, settings })
    }

    /// Writes both files, creating the folder if need be.
    pub fn save(&self) -> Result<(), Error> {
        self.save_with(write_public)
    }

    /// The same, for a folder that need not outlast a power cut.
    pub fn save_scratch(&self) -> Result<(), Error> {
        self.save_with(write_scratch)
    }

    fn save_with(&self, write: fn(&Path, &[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let (topology, settings) = (self.dir.topology(), self.dir.settings());
        write(&topology, &files::to_json(&topology, &self.topology)?)?;
        write(&settings, &files::to_json(&settings, &self.settings)?)
    }

    /// Where the node called `name` keeps its data: `data/NAME` unless the settings name a folder.
    pub fn data_dir(&self, name: &str) -> PathBuf {
        let chosen = self.settings.nodes.get(name).and_then(|node| node.data_dir.clone());
        self.dir.root().join(chosen.unwrap_or_else(|| Path::new("data").join(name)))
    }

    /// Where the node called `name` serves metrics, health and status.
    pub fn metrics_addr(&self, name: &str) -> Option<std::net::SocketAddr> {
        self.settings.nodes.get(name)?.metrics
    }
}
