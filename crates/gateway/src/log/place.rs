//! Which of the logs in a host's folder is a gateway's.
//!
//! Several gateways may run from one folder. One that took another's log would have forgotten its own
//! keys, so each log remembers the addresses at which clients and peers last found it.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::disk::{FILE_MODE, if_found};
use super::{Disk, Folder, LogError};

/// Under `data`, which exports and backups of a host's folder leave alone.
const LOGS: &str = "data/payments";
const NAME: &str = "owner";
/// How long a gateway that has closed its listener may take to end: 32 s for its clients, 62 s for its
/// tries, and 20 s for its files.
const LONGEST_STOP: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_millis(20);

/// Where a gateway is found. Each address is noted as fixed unless the system picked it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub listen: SocketAddr,
    pub is_listen_fixed: bool,
    /// The socket of its Tessa address.
    pub bind: SocketAddr,
    pub is_bind_fixed: bool,
}

/// How well an owner fits, best first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Both,
    Listen,
    Bind,
    /// Neither has a fixed address.
    Neither,
}

impl Owner {
    /// Notes in a folder that it has taken over from `last`.
    pub fn claim(self, folder: &Folder, last: Option<Owner>) -> Result<(), LogError> {
        if last == Some(self) {
            return Ok(());
        }
        let file = folder.path().join(NAME);
        let text = serde_json::to_string(&self).expect("an owner is plain data") + "\n";
        match tessa_disk::replace(&file, text.as_bytes(), FILE_MODE) {
            // A full disk must not keep a gateway from its log, if it will find that again.
            Err(_) if last.is_some_and(|last| self.fit(&last).is_some()) => Ok(()),
            written => written.map_err(|cause| LogError::Io { file, cause }),
        }
    }

    fn of(folder: &Path) -> Result<Option<Owner>, LogError> {
        let file = folder.join(NAME);
        match if_found(fs::read(&file)) {
            Ok(None) => Ok(None),
            Ok(Some(text)) => {
                serde_json::from_slice(&text).map_err(|_| LogError::Damaged { file, at: 0 })
            }
            Err(cause) => Err(LogError::Io { file, cause }),
        }
    }

    fn fit(&self, last: &Owner) -> Option<Fit> {
        let is_loose = |it: &Owner| !it.is_listen_fixed && !it.is_bind_fixed;
        let listen = self.is_listen_fixed && self.listen == last.listen;
        match (listen, self.is_bind_fixed && self.bind == last.bind) {
            (true, true) => Some(Fit::Both),
            (true, false) => Some(Fit::Listen),
            (false, true) => Some(Fit::Bind),
            (false, false) => (is_loose(self) && is_loose(last)).then_some(Fit::Neither),
        }
    }

    /// Takes the folder, after the gateway that it succeeds if that is still stopping.
    fn wait_for(&self, folder: &Path) -> Result<Folder, LogError> {
        let began = Instant::now();
        let first = Folder::lock(folder);
        let fit = Owner::of(folder).ok().flatten().and_then(|last| self.fit(&last));
        if !matches!(first, Err(LogError::InUse(_))) || fit.is_none_or(|fit| fit == Fit::Neither) {
            return first;
        }
        tracing::warn!(folder = %folder.display(), "waiting for the last gateway to leave the log");
        loop {
            std::thread::sleep(GLANCE);
            match Folder::lock(folder) {
                Err(LogError::InUse(_)) if began.elapsed() < LONGEST_STOP => {}
                taken => return taken,
            }
        }
    }

    fn choose(&self, host: &Path) -> Result<Folder, LogError> {
        let folders = default_folders(host)?;
        let mut fitting = Vec::new();
        for folder in &folders {
            let last = Owner::of(folder)?;
            fitting.extend(last.and_then(|last| Some((self.fit(&last)?, folder, last))));
        }
        fitting.sort_by(|one, other| one.0.cmp(&other.0));
        for (fit, folder, last) in fitting {
            // The same address in another network namespace, if both run.
            let may_be_another = fit == Fit::Listen && self.is_bind_fixed && last.is_bind_fixed;
            match if may_be_another { Folder::lock(folder) } else { self.wait_for(folder) } {
                Err(LogError::InUse(_)) if may_be_another || fit == Fit::Neither => {}
                taken => return taken,
            }
        }
        if !folders.is_empty() {
            tracing::warn!(
                "no log in the host's folder was last used at these addresses, so this gateway \
                 begins one; to go on with another's keys, name its folder with --state"
            );
        }
        for number in 1.. {
            let folder = host.join(LOGS).join(number.to_string());
            match Folder::lock(&folder) {
                Ok(taken) if !folder.join(NAME).exists() && !folder.join("head").exists() => {
                    return Ok(taken);
                }
                Ok(_) | Err(LogError::InUse(_)) => {}
                Err(error) => return Err(error),
            }
        }
        unreachable!("some number is free")
    }
}

/// Takes the folder `state` for `owner`, or else its own in the folder of its `host`. Returns its last
/// owner too.
pub fn take_folder(
    host: &Path,
    state: Option<&Path>,
    owner: Owner,
) -> Result<(Folder, Option<Owner>), LogError> {
    let folder = state.map_or_else(|| owner.choose(host), |state| owner.wait_for(state))?;
    let last = Owner::of(folder.path()).ok().flatten();
    Ok((folder, last))
}

/// The logs in a host's folder, oldest first.
pub fn default_folders(host: &Path) -> Result<Vec<PathBuf>, LogError> {
    let logs = host.join(LOGS);
    let list = || {
        let mut numbers = Vec::<u32>::new();
        for entry in if_found(fs::read_dir(&logs))?.into_iter().flatten() {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u32>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers.iter().map(|number| logs.join(number.to_string())).collect())
    };
    list().map_err(|cause| LogError::Io { file: logs.clone(), cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A port under 100 is one that the system picked.
    fn take(host: &Path, listen: u16, bind: u16) -> (u32, Folder) {
        let (is_listen_fixed, is_bind_fixed) = (listen >= 100, bind >= 100);
        let [listen, bind] = [listen, bind].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let owner = Owner { listen, is_listen_fixed, bind, is_bind_fixed };
        let (folder, last) = take_folder(host, None, owner).unwrap();
        owner.claim(&folder, last).unwrap();
        (folder.path().file_name().unwrap().to_str().unwrap().parse().unwrap(), folder)
    }

    #[test]
    fn each_gateway_finds_its_own_log_in_whatever_order_they_start() {
        let host = tempfile::tempdir().unwrap();
        let numbers = |ports: [(u16, u16); 5]| {
            ports.map(|(listen, bind)| take(host.path(), listen, bind)).map(|(number, _)| number)
        };
        assert_eq!(numbers([(8001, 1), (8002, 2), (3, 4000), (4, 5), (6, 7)]), [1, 2, 3, 4, 5]);
        assert_eq!(
            numbers([(8, 9), (8002, 1), (8003, 4000), (8004, 2), (8001, 3)]),
            [4, 2, 3, 6, 1]
        );
    }

    #[test]
    fn a_successor_waits_for_its_log() {
        let host = tempfile::tempdir().unwrap();
        let last = take(host.path(), 8001, 1);
        std::thread::spawn(move || (std::thread::sleep(5 * GLANCE), drop(last)));
        assert_eq!(take(host.path(), 8001, 2).0, 1);
    }
}
