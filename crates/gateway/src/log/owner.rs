//! The file `owner`: the addresses of a log's last gateway.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::LogError;
use super::disk::{FILE_MODE, if_found, is_full};

const NAME: &str = "owner";

/// Where a gateway is found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Owner {
    /// By its clients. Some builds before 0.5 did not note it.
    pub listen: Option<SocketAddr>,
    /// The socket of its Tessa address.
    pub bind: SocketAddr,
}

/// The file, as any release has written it. A name that is not known is a damaged one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "release 0.4 wrote those")]
struct Written {
    listen: Option<SocketAddr>,
    bind: SocketAddr,
    is_listen_fixed: Option<IgnoredAny>,
    is_bind_fixed: Option<IgnoredAny>,
    application: Option<IgnoredAny>,
    /// Of the object without it. It comes last.
    checksum: Option<u32>,
}

impl Owner {
    /// `None` if the log in `folder` has no such file.
    pub(super) fn of(folder: &Path) -> Result<Option<Owner>, LogError> {
        let file = folder.join(NAME);
        match if_found(fs::read(&file)) {
            Ok(None) => Ok(None),
            Ok(Some(text)) => Owner::parse(&text).map(Some).ok_or(LogError::DamagedOwner(file)),
            Err(cause) => Err(LogError::Io { file, cause }),
        }
    }

    fn parse(text: &[u8]) -> Option<Owner> {
        let Written { listen, bind, checksum, .. } = serde_json::from_slice(text).ok()?;
        if let Some(checksum) = checksum {
            let start = text.strip_suffix(ending(checksum).as_bytes())?;
            (crc32fast::hash(&[start, b"}"].concat()) == checksum).then_some(())?;
        }
        Some(Owner { listen, bind })
    }

    /// Notes this gateway in `folder`. A full disk must not keep it from its log.
    pub(super) fn write(&self, folder: &Path) -> Result<(), LogError> {
        let mut text = serde_json::to_string(self).expect("an owner is plain data");
        let checksum = crc32fast::hash(text.as_bytes());
        text.replace_range(text.len() - 1.., &ending(checksum));
        let file = folder.join(NAME);
        if fs::read(&file).is_ok_and(|it| it == text.as_bytes()) {
            return Ok(());
        }
        match tessa_disk::replace(&file, text.as_bytes(), FILE_MODE) {
            Err(cause) if !is_full(&cause) => Err(LogError::Io { file, cause }),
            _ => Ok(()),
        }
    }

    /// Whether this gateway is known to take the place of the `last`. One that only tries a copy out has addresses of its own.
    pub fn succeeds(&self, last: Option<Owner>) -> bool {
        // `127.0.0.1:8001` on another machine is another address.
        let is_listening_at =
            |it: Owner| (it.listen, it.bind.ip()) == (self.listen, self.bind.ip());
        last.is_some_and(|last| last.bind == self.bind || is_listening_at(last))
    }
}

fn ending(checksum: u32) -> String {
    format!(",\"checksum\":{checksum}}}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(listen: u16, bind: u16) -> Owner {
        let [listen, bind] = [listen, bind].map(|port| ([127, 0, 0, 1], port).into());
        Owner { listen: Some(listen), bind }
    }

    #[test]
    fn no_damage_to_the_file_goes_unnoticed() {
        let (folder, own) = (tempfile::tempdir().unwrap(), owner(22000, 22001));
        own.write(folder.path()).unwrap();
        let of_0_4 = include_bytes!("tests/7ac72b3e/payer/owner").to_vec();
        for text in [fs::read(folder.path().join(NAME)).unwrap(), of_0_4] {
            assert_eq!(Owner::parse(&text), Some(own));
            for bit in 0..8 * text.len() {
                let mut text = text.clone();
                text[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Owner::parse(&text), None, "bit {bit}");
            }
            assert!((0..text.len()).all(|len| Owner::parse(&text[..len]).is_none()));
        }
    }

    #[test]
    fn a_file_with_only_the_tessa_address_is_read() {
        let read = Owner::parse(b"{\"bind\":\"127.0.0.1:22001\"}\n");
        assert_eq!(read, Some(Owner { listen: None, ..owner(0, 22001) }));
    }

    #[test]
    fn a_gateway_with_either_address_of_the_last_succeeds_it() {
        let succeeds = |listen, bind| owner(listen, bind).succeeds(Some(owner(1, 2)));
        assert!(succeeds(1, 2) && succeeds(1, 4) && succeeds(3, 2) && !succeeds(3, 4));
        let elsewhere = Owner { bind: ([10, 0, 0, 1], 2).into(), ..owner(1, 2) };
        assert!(!elsewhere.succeeds(Some(owner(1, 2))) && !elsewhere.succeeds(None));
    }
}
