//! The file `owner`: what a log's last gateway was known by.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::LogError;
use super::disk::{FILE_MODE, if_found, is_full};

pub(super) const NAME: &str = "owner";

/// Where a gateway is found, and whom it pays. Each address is noted as fixed unless the system picked it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    pub listen: SocketAddr,
    is_listen_fixed: bool,
    /// The socket of its Tessa address.
    pub bind: SocketAddr,
    is_bind_fixed: bool,
    /// A digest, since a URL may hold a secret. The oldest files have neither this nor a checksum.
    application: Option<String>,
    /// Only in the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    checksum: Option<u32>,
}

/// How well a gateway fits a log's last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    Not,
    Partly,
    Wholly,
}

impl Owner {
    /// A gateway with these options.
    pub fn new(listen: SocketAddr, bind: Option<SocketAddr>, deliver_to: Option<&str>) -> Owner {
        let bind = bind.unwrap_or(SocketAddr::from(([0; 4], 0)));
        let application = digest(&SHA256, deliver_to.unwrap_or_default().as_bytes());
        Owner {
            listen,
            is_listen_fixed: listen.port() != 0,
            bind,
            is_bind_fixed: bind.port() != 0,
            application: Some(hex::encode(&application.as_ref()[..16])),
            checksum: None,
        }
    }

    /// Notes in a folder that it has taken over from `last`.
    pub fn claim(&self, folder: &Path, last: Option<&Owner>) -> Result<(), LogError> {
        if last == Some(self) {
            return Ok(());
        }
        let file = folder.join(NAME);
        let text = Owner { checksum: Some(self.sum()), ..self.clone() }.text() + "\n";
        match tessa_disk::replace(&file, text.as_bytes(), FILE_MODE) {
            // A full disk must not keep a gateway from its log, if it will find that again.
            Err(error) if is_full(&error) && last.is_some_and(|it| self.fit(it) > Fit::Not) => {
                Ok(())
            }
            written => written.map_err(|cause| LogError::Io { file, cause }),
        }
    }

    /// `None` if the file is missing or damaged.
    pub(super) fn of(folder: &Path) -> Result<Option<Owner>, LogError> {
        let file = folder.join(NAME);
        let text = if_found(fs::read(&file)).map_err(|cause| LogError::Io { file, cause })?;
        let checked = |mut it: Owner| {
            let checksum = it.checksum.take();
            (checksum == it.application.is_some().then(|| it.sum())).then_some(it)
        };
        Ok(text.and_then(|text| serde_json::from_slice(&text).ok()).and_then(checked))
    }

    /// Whether the system picks both of its addresses, so that only its application tells it from others.
    pub(super) fn is_loose(&self) -> bool {
        !self.is_listen_fixed && !self.is_bind_fixed
    }

    pub(super) fn fit(&self, last: &Owner) -> Fit {
        if self.is_loose() && last.is_loose() {
            return match &last.application {
                None => Fit::Partly,
                same if *same == self.application => Fit::Wholly,
                Some(_) => Fit::Not,
            };
        }
        let listen = self.is_listen_fixed && self.listen == last.listen;
        match (listen, self.is_bind_fixed && self.bind == last.bind) {
            (true, true) => Fit::Wholly,
            (false, false) => Fit::Not,
            _ => Fit::Partly,
        }
    }

    fn text(&self) -> String {
        serde_json::to_string(self).expect("an owner is plain data")
    }

    fn sum(&self) -> u32 {
        crc32fast::hash(self.text().as_bytes())
    }
}
