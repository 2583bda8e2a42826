//! Which of the logs in a host's folder is a gateway's.
//!
//! Several gateways may run from one folder. One that took another's log would have forgotten its own
//! keys, and so would one that began an empty log beside its own. So it takes the one log that fits it,
//! waits while that is busy, and refuses to start if it cannot tell.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::disk::if_found;
use super::owner::{self, Fit, Owner};
use super::{Disk, Folder, LogError, segment};

/// Under `data`, which exports and backups of a host's folder leave alone.
const LOGS: &str = "data/payments";
/// How long a successor waits. A stop takes longer only while an application still answers: 32 s for its
/// clients, 62 s for its tries, and 20 s for its files.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_millis(20);

/// Takes the folder `state`, or else the log of `owner` in the folder of its `host`, once the gateway that
/// it succeeds has left it. Returns its last owner too, or `None` if a folder is to be begun.
pub async fn find_folder(
    host: &Path,
    state: Option<&Path>,
    owner: &Owner,
) -> Result<Option<(Folder, Option<Owner>)>, LogError> {
    let path = match state {
        Some(state) => state.exists().then(|| state.to_owned()),
        None => choose(host, owner)?,
    };
    let Some(path) = path else { return Ok(None) };
    let (began, mut taken) = (Instant::now(), Folder::lock(&path));
    if matches!(taken, Err(LogError::InUse(_))) {
        let warning = "waiting for the last gateway to leave the log; one that is to run beside it needs a --state of its own";
        tracing::warn!(folder = %path.display(), "{warning}");
    }
    while matches!(taken, Err(LogError::InUse(_))) && began.elapsed() < LONGEST_WAIT {
        sleep(GLANCE).await;
        taken = Folder::lock(&path);
    }
    Ok(Some((taken?, Owner::of(&path)?)))
}

/// Takes a new folder, for a gateway that has [found](find_folder) none.
pub fn begin_folder(host: &Path, state: Option<&Path>) -> Result<Folder, LogError> {
    if let Some(state) = state {
        return Folder::lock(state);
    }
    for number in 1.. {
        let folder = host.join(LOGS).join(number.to_string());
        match Folder::lock(&folder) {
            Ok(taken) if !is_used(&taken)? => {
                if number > 1 {
                    tracing::warn!(
                        "no log in the host's folder was last used at these addresses, so this gateway \
                         begins one; to go on with another's keys, name its folder with --state"
                    );
                }
                return Ok(taken);
            }
            Ok(_) | Err(LogError::InUse(_)) => {}
            Err(error) => return Err(error),
        }
    }
    unreachable!("some number is free")
}

fn choose(host: &Path, owner: &Owner) -> Result<Option<PathBuf>, LogError> {
    let unsure =
        |folder: &Path, why: &str| LogError::Unsure { folder: folder.into(), why: why.into() };
    let mut logs = Vec::new();
    for folder in default_folders(host)? {
        // In this order, since a gateway that is beginning it writes its owner first.
        let has_records = !segment::list(&Folder::unlocked(&folder)?)?.is_empty();
        match Owner::of(&folder)? {
            Some(last) => logs.push((owner.fit(&last), folder, last)),
            None if has_records => {
                return Err(unsure(&folder, "its file `owner` is missing or damaged"));
            }
            None => {}
        }
    }
    let best = logs.iter().map(|(fit, ..)| *fit).max().filter(|&fit| fit > Fit::Not);
    let mut fitting = logs.iter().filter(|(fit, ..)| Some(*fit) == best).map(|(_, it, _)| it);
    match (fitting.next(), fitting.next()) {
        (Some(only), None) => return Ok(Some(only.clone())),
        (Some(one), Some(other)) => {
            return Err(unsure(one, &format!("{} fits as well", other.display())));
        }
        (None, _) => {}
    }
    // One that no gateway has may be this one's, from before its options changed.
    for (_, folder, last) in &logs {
        let idle = match Folder::lock(folder) {
            Err(LogError::InUse(_)) => continue,
            taken => taken?,
        };
        if owner.is_loose() && last.is_loose() {
            return Err(unsure(folder, "only its --deliver-to was another"));
        }
        if names(&idle)?.iter().any(|name| name.ends_with(".outbox")) {
            return Err(unsure(
                folder,
                "it had other addresses, but has stored messages and no gateway",
            ));
        }
    }
    Ok(None)
}

fn is_used(folder: &Folder) -> Result<bool, LogError> {
    Ok(names(folder)?.iter().any(|name| name == owner::NAME) || !segment::list(folder)?.is_empty())
}

fn names(folder: &dyn Disk) -> Result<Vec<String>, LogError> {
    folder.list().map_err(folder.failed(""))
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

    /// Port 0 is one that the system picks.
    async fn take(
        host: &Path,
        (listen, bind, url): (u16, u16, &str),
    ) -> Result<(u32, Folder), LogError> {
        let [listen, bind] = [listen, bind].map(|port| ([127, 0, 0, 1], port).into());
        let owner = Owner::new(listen, Some(bind), Some(url));
        let (folder, last) = match find_folder(host, None, &owner).await? {
            Some(found) => found,
            None => (begin_folder(host, None)?, None),
        };
        owner.claim(folder.path(), last.as_ref())?;
        fs::write(folder.path().join(segment::name(1)), "").unwrap();
        Ok((folder.path().file_name().unwrap().to_str().unwrap().parse().unwrap(), folder))
    }

    /// The logs of gateways that run at once.
    async fn numbers(host: &Path, gateways: &[(u16, u16, &str)]) -> Vec<u32> {
        let mut taken = Vec::new();
        for &gateway in gateways {
            taken.push(take(host, gateway).await.unwrap());
        }
        taken.into_iter().map(|(number, _)| number).collect()
    }

    async fn is_refused(host: &Path, gateway: (u16, u16, &str)) -> bool {
        take(host, gateway).await.is_err_and(|error| error.to_string().contains("--state"))
    }

    #[tokio::test]
    async fn each_gateway_finds_its_own_log_in_whatever_order_they_start() {
        let host = tempfile::tempdir().unwrap();
        let first = [(8001, 0, ""), (8002, 0, ""), (0, 4000, ""), (0, 0, "a"), (0, 0, "b")];
        assert_eq!(numbers(host.path(), &first).await, [1, 2, 3, 4, 5]);
        let next = [
            (0, 0, "b"),
            (8002, 0, "new"),
            (8003, 4000, ""),
            (8004, 0, ""),
            (8001, 0, ""),
            (0, 0, "a"),
        ];
        assert_eq!(numbers(host.path(), &next).await, [5, 2, 3, 6, 1, 4]);
    }

    #[tokio::test]
    async fn a_successor_waits_for_its_log() {
        for (last, next) in [((8001, 0), (8001, 0)), ((8001, 4000), (8001, 4001)), ((0, 0), (0, 0))]
        {
            let host = tempfile::tempdir().unwrap();
            let last = take(host.path(), (last.0, last.1, "")).await.unwrap();
            tokio::spawn(async move { (sleep(5 * GLANCE).await, drop(last)) });
            assert_eq!(numbers(host.path(), &[(next.0, next.1, "")]).await, [1]);
        }
    }

    #[tokio::test]
    async fn a_gateway_that_cannot_tell_its_log_refuses() {
        let folder = tempfile::tempdir().unwrap();
        let host = folder.path();
        numbers(host, &[(8001, 4001, ""), (8002, 4002, ""), (0, 0, "a")]).await;
        assert!(is_refused(host, (8001, 4002, "")).await);
        assert!(is_refused(host, (0, 0, "b")).await);
        fs::write(host.join(LOGS).join("1/0000000001.outbox"), "").unwrap();
        assert!(is_refused(host, (8003, 4003, "")).await);
    }

    #[tokio::test]
    async fn no_damage_to_its_owner_hides_a_log() {
        let (host, gateway) = (tempfile::tempdir().unwrap(), (8001, 0, ""));
        numbers(host.path(), &[gateway]).await;
        let file = host.path().join(LOGS).join("1").join(owner::NAME);
        let text = fs::read(&file).unwrap();
        for bit in 0..8 * text.len() {
            let mut text = text.clone();
            text[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, text).unwrap();
            assert!(is_refused(host.path(), gateway).await, "bit {bit}");
            fs::remove_file(&file).unwrap();
        }
        assert!(is_refused(host.path(), gateway).await);
    }
}
