//! The layout of a member's folder, and its symmetric keys.

use std::fmt;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::files::{Error, read_text, write_private};

/// A member's folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetDir(PathBuf);

impl NetDir {
    /// The folder at `root`, which need not exist yet.
    pub fn new(root: impl Into<PathBuf>) -> NetDir {
        NetDir(root.into())
    }

    /// The folder itself.
    pub fn root(&self) -> &Path {
        &self.0
    }

    /// SCION's `topology.json`.
    pub fn topology(&self) -> PathBuf {
        self.0.join("topology.json")
    }

    /// Our `tessa.json`.
    pub fn settings(&self) -> PathBuf {
        self.0.join("tessa.json")
    }

    /// The folder of TRCs.
    pub fn certs(&self) -> PathBuf {
        self.0.join("certs")
    }

    /// The file of the forwarding key that new hop fields are made with.
    pub fn master0_path(&self) -> PathBuf {
        self.0.join("keys/master0.key")
    }

    /// The file of the forwarding key that routers accept as well.
    pub fn master1_path(&self) -> PathBuf {
        self.0.join("keys/master1.key")
    }

    /// The file of the secret that the member's routers and replicas share.
    pub fn internal_key_path(&self) -> PathBuf {
        self.0.join("keys/internal.key")
    }

    /// Reads `keys/master0.key`.
    pub fn master0(&self) -> Result<Secret, Error> {
        Secret::read(&self.master0_path())
    }

    /// Reads `keys/master1.key`, if there is one.
    pub fn master1(&self) -> Result<Option<Secret>, Error> {
        let path = self.master1_path();
        path.exists().then(|| Secret::read(&path)).transpose()
    }

    /// Reads `keys/internal.key`.
    pub fn internal_key(&self) -> Result<Secret, Error> {
        Secret::read(&self.internal_key_path())
    }
}

/// A symmetric key of at least 16 bytes, stored in base64.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(Vec<u8>);

impl Secret {
    const MIN_BYTES: usize = 16;

    /// A new random key.
    pub fn generate() -> Secret {
        let mut bytes = vec![0; Secret::MIN_BYTES];
        aws_lc_rs::rand::fill(&mut bytes).expect("the operating system gives random bytes");
        Secret(bytes)
    }

    /// A key that is given, as in a simulation.
    pub fn from_bytes(bytes: [u8; Secret::MIN_BYTES]) -> Secret {
        Secret(bytes.to_vec())
    }

    /// Reads a key file.
    pub fn read(path: &Path) -> Result<Secret, Error> {
        let bytes = STANDARD
            .decode(read_text(path)?.trim())
            .map_err(|_| Error::invalid(path, "is not a key in base64"))?;
        if bytes.len() < Secret::MIN_BYTES {
            let problem = format!("holds {} bytes; a key needs {}", bytes.len(), Secret::MIN_BYTES);
            return Err(Error::invalid(path, problem));
        }
        Ok(Secret(bytes))
    }

    /// Writes a key file that only its owner may read.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        write_private(path, STANDARD.encode(&self.0).as_bytes())
    }

    /// The same, for a key that need not outlast a power cut.
    pub fn write_scratch(&self, path: &Path) -> Result<(), Error> {
        let text = STANDARD.encode(&self.0);
        tessa_disk::replace_scratch(path, text.as_bytes(), tessa_disk::PRIVATE)
            .map_err(Error::io(path))
    }

    /// The key.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
