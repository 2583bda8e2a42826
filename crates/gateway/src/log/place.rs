//! Which of the logs in a host's folder is a gateway's.
//!
//! Several gateways may run from one folder. One that took another's log would have forgotten its own
//! keys, and so would one that began an empty log beside its own. So it takes the one log that fits it,
//! waits while that is busy, and refuses to start if it cannot tell. It begins a log only if each that
//! might be its own has another gateway.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::disk::if_found;
use super::elsewhere::if_permitted;
use super::head::Head;
use super::owner::{self, Fit, Owner};
use super::{Disk, Folder, LogError, LogId, elsewhere, segment};

/// Under `data`, which exports and backups of a host's folder leave alone.
const LOGS: &str = "data/payments";
/// How long a successor waits. A stop takes longer only while an application still answers: 32 s for its
/// clients, 62 s for its tries, and 20 s for its files.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_millis(20);

/// Where a gateway's options say that its log is.
pub struct Place<'a> {
    /// The folder of its host.
    pub host: &'a Path,
    /// That of the log, if the operator names it.
    pub state: Option<&'a Path>,
    /// Whether the operator has asked for an empty log there.
    pub is_new: bool,
    /// Whether the log is to take a new id.
    pub is_copy: bool,
}

/// Lets gateways that start know that the log in `folder` is about to have none, until this process ends.
pub fn announce_leaving(folder: &Path) {
    std::mem::forget(File::open(folder.join(owner::NAME)).inspect(|file| drop(file.lock())));
}

impl Place<'_> {
    /// Takes the log of `owner`, once the gateway that it succeeds has left it. Returns its last owner too, or
    /// `None` if a folder is to be begun.
    pub async fn find(&self, owner: &Owner) -> Result<Option<(Folder, Option<Owner>)>, LogError> {
        let path = match self.state {
            None => choose(self.host, owner)?,
            Some(state) if state.exists() && is_used(&Folder::unlocked(state)?)? => {
                if self.is_new {
                    return Err(LogError::NotNew(state.to_owned()));
                }
                Some(state.to_owned())
            }
            Some(_) => None,
        };
        let Some(path) = path else { return Ok(None) };
        self.check_latest(&path, owner)?;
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

    /// Takes a new folder, for a gateway that has [found](Self::find) none, and has got its sockets.
    pub fn begin(&self, owner: &Owner) -> Result<Folder, LogError> {
        self.check_first(owner)?;
        if let Some(state) = self.state {
            return Folder::lock(state);
        }
        for number in 1.. {
            let folder = self.host.join(LOGS).join(number.to_string());
            match Folder::lock(&folder) {
                Ok(taken) if !is_used(&taken)? => {
                    if number > 1 {
                        tracing::warn!(
                            "each log in the host's folder has another gateway, so this one begins its own; \
                             to succeed one of them, name its folder with --state"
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

    /// Notes that `owner` has taken the log in `folder` over from `last`.
    pub fn claim(
        &self,
        folder: &Path,
        owner: &Owner,
        last: Option<&Owner>,
    ) -> Result<(), LogError> {
        owner.claim(folder, last)?;
        if let Some(Err(error)) = self.state.map(|_| elsewhere::note(self.host, folder, owner)) {
            let warning = "the host's folder has no note of this log, so an empty --state would be taken for a new one";
            tracing::warn!(%error, "{warning}");
        }
        Ok(())
    }

    /// Checks that a gateway which has found no log has never had one.
    fn check_first(&self, owner: &Owner) -> Result<(), LogError> {
        if self.is_new {
            return Ok(());
        } else if self.is_copy {
            return Err(LogError::NoCopy(self.state.map_or(self.host.join(LOGS), Path::to_owned)));
        }
        if let Some(state) = self.state {
            let absent = |why: &str| LogError::Absent { folder: state.into(), why: why.into() };
            let named = elsewhere::spelled_out(state)?;
            if elsewhere::logs(self.host)?.iter().any(|(folder, _)| *folder == named) {
                return Err(absent("it had one before"));
            } else if self.host.is_dir() && elsewhere::prepare(self.host).is_err() {
                return Err(absent(
                    "a host's folder that cannot be written does not tell if it had one",
                ));
            }
        }
        let fitting = self.fitting(owner)?.pop().filter(|_| !owner.is_loose());
        fitting.map_or(Ok(()), |folder| Err(LogError::Elsewhere(folder)))
    }

    /// Checks that no log has taken the place of the one in `folder`.
    fn check_latest(&self, folder: &Path, owner: &Owner) -> Result<(), LogError> {
        let Some(own) = head_in(folder).filter(|_| !self.is_copy) else { return Ok(()) };
        let is_later = |it: &PathBuf| head_in(it).is_some_and(|it| it.has_replaced(&own));
        if let Some(later) = self.fitting(owner)?.into_iter().find(is_later) {
            return Err(LogError::Replaced { folder: folder.to_owned(), later });
        } else if self.state.is_some() || owner.is_loose() {
            return Ok(());
        }
        // A named log does not say that it is the later if an earlier release began it, or its disk is not mounted.
        let fit = |last: Option<Owner>| last.map(|it| owner.fit(&it));
        for (other, last) in elsewhere::logs(self.host)? {
            let is_rival =
                head_in(&other).is_none_or(|it| it.id != own.id && !own.has_replaced(&it));
            if is_rival && last.is_some() && fit(last) >= fit(Owner::of(folder)?) {
                let why = format!("{} fits as well", other.display());
                return Err(LogError::Unsure { folder: folder.to_owned(), why });
            }
        }
        Ok(())
    }

    /// The logs that the one in `folder` replaces, if it is begun or renamed now.
    pub fn predecessors(&self, folder: &Path, owner: &Owner) -> Result<Vec<LogId>, LogError> {
        let (own, mut ids) = (head_in(folder), Vec::new());
        for other in self.fitting(owner)? {
            let Some(head) = head_in(&other) else { continue };
            let is_replaced = match &own {
                // The operator goes back to it.
                Some(own) => head.has_replaced(own),
                None => !owner.is_loose() && !has_gateway(&other)?,
            };
            ids.extend(is_replaced.then_some(head.id));
        }
        Ok(ids)
    }

    /// The logs that the host's folder knows of, and whose last gateways were like this one.
    fn fitting(&self, owner: &Owner) -> Result<Vec<PathBuf>, LogError> {
        let mut known = elsewhere::logs(self.host)?;
        for folder in if_permitted(default_folders(self.host))? {
            known.push((folder.clone(), if_permitted(Owner::of(&folder))?));
        }
        known.retain(|(_, last)| last.as_ref().is_some_and(|it| owner.fit(it) > Fit::Not));
        Ok(known.into_iter().map(|(folder, _)| folder).collect())
    }
}

fn choose(host: &Path, owner: &Owner) -> Result<Option<PathBuf>, LogError> {
    let unsure =
        |folder: &Path, why: &str| LogError::Unsure { folder: folder.into(), why: why.into() };
    let mut logs = Vec::new();
    for folder in default_folders(host)? {
        // In this order, since a gateway that is beginning it writes its owner first.
        let has_records = !segment::list(&Folder::unlocked(&folder)?)?.is_empty();
        match Owner::of(&folder)? {
            Some(last) => logs.push((owner.fit(&last), folder)),
            None if has_records => {
                return Err(unsure(&folder, "its file `owner` is missing or damaged"));
            }
            None => {}
        }
    }
    let best = logs.iter().map(|(fit, ..)| *fit).max().filter(|&fit| fit > Fit::Not);
    let mut fitting = logs.iter().filter(|(fit, ..)| Some(*fit) == best).map(|(_, it)| it);
    match (fitting.next(), fitting.next()) {
        (Some(only), None) => return Ok(Some(only.clone())),
        (Some(one), Some(other)) => {
            return Err(unsure(one, &format!("{} fits as well", other.display())));
        }
        (None, _) => {}
    }
    // One that no gateway has may be this one's, from before its options changed.
    for (_, folder) in &logs {
        if !has_gateway(folder)? {
            return Err(unsure(folder, "its last gateway had other options, and has stopped"));
        }
    }
    Ok(None)
}

/// One that cannot be read is refused when it is opened.
fn head_in(folder: &Path) -> Option<Head> {
    Head::read(&Folder::unlocked(folder).ok()?).ok()?
}

/// Whether one runs on the log, and is not [leaving](announce_leaving) it.
fn has_gateway(folder: &Path) -> Result<bool, LogError> {
    Ok(!is_locked(&folder.join(owner::NAME))? && is_locked(folder)?)
}

/// It asks with a shared lock, so two that ask at once do not take each other for a holder.
fn is_locked(file: &Path) -> Result<bool, LogError> {
    let failed = |cause| LogError::Io { file: file.to_owned(), cause };
    match if_found(File::open(file)).map_err(failed)?.map(|it| it.try_lock_shared()) {
        Some(Err(TryLockError::WouldBlock)) => Ok(true),
        Some(Err(TryLockError::Error(cause))) => Err(failed(cause)),
        Some(Ok(())) | None => Ok(false),
    }
}

fn is_used(folder: &Folder) -> Result<bool, LogError> {
    Ok(names(folder)?.iter().any(|name| name == owner::NAME) || !segment::list(folder)?.is_empty())
}

fn names(folder: &dyn Disk) -> Result<Vec<String>, LogError> {
    folder.list().map_err(folder.failed(""))
}

/// All logs that a host's folder knows of: those in it, and then those that `--state` has named.
pub fn known_folders(host: &Path) -> Result<Vec<PathBuf>, LogError> {
    let mut named = Vec::from_iter(elsewhere::logs(host)?.into_iter().map(|(folder, _)| folder));
    named.sort();
    Ok([default_folders(host)?, named].concat())
}

/// The logs in a host's folder, oldest first.
fn default_folders(host: &Path) -> Result<Vec<PathBuf>, LogError> {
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
    async fn take_at(
        place: Place<'_>,
        (listen, bind, url): (u16, u16, &str),
    ) -> Result<Folder, LogError> {
        let [listen, bind] = [listen, bind].map(|port| ([127, 0, 0, 1], port).into());
        let owner = Owner::new(listen, Some(bind), Some(url));
        let (folder, last) = match place.find(&owner).await? {
            Some(found) => found,
            None => (place.begin(&owner)?, None),
        };
        place.claim(folder.path(), &owner, last.as_ref())?;
        fs::write(folder.path().join(segment::name(1)), "").unwrap();
        Ok(folder)
    }

    async fn take(host: &Path, gateway: (u16, u16, &str)) -> Result<(u32, Folder), LogError> {
        let folder =
            take_at(Place { host, state: None, is_new: false, is_copy: false }, gateway).await?;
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
            (8001, 0, ""),
            (0, 0, "a"),
            (8004, 0, ""),
        ];
        assert_eq!(numbers(host.path(), &next).await, [5, 2, 3, 1, 4, 6]);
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
        assert!(is_refused(host, (8003, 4003, "")).await);
    }

    #[tokio::test]
    async fn no_log_is_begun_beside_one_whose_gateway_is_stopping() {
        let host = tempfile::tempdir().unwrap();
        let (_, last) = take(host.path(), (8001, 4001, "")).await.unwrap();
        announce_leaving(last.path());
        assert!(is_refused(host.path(), (8002, 4002, "")).await);
    }

    #[tokio::test]
    async fn a_named_log_that_is_not_there_is_replaced_only_on_request() {
        let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (host, gateway) = (host.path(), (8001, 0, ""));
        let start = async |name, is_new, gateway| {
            let state = disk.path().join(name);
            take_at(Place { host, state: Some(&state), is_new, is_copy: false }, gateway)
                .await
                .map(drop)
        };
        start("log", false, gateway).await.unwrap();
        assert!(matches!(start("typo", false, gateway).await, Err(LogError::Elsewhere(_))));
        assert!(is_refused(host, gateway).await);
        fs::remove_dir_all(disk.path().join("log")).unwrap();
        assert!(matches!(start("log", false, gateway).await, Err(LogError::Absent { .. })));
        fs::create_dir(disk.path().join("log")).unwrap();
        assert!(matches!(start("./log/", false, (0, 0, "")).await, Err(LogError::Absent { .. })));
        start("other", false, (8002, 0, "")).await.unwrap();
        start("log", true, gateway).await.unwrap();
        assert!(matches!(start("log", true, gateway).await, Err(LogError::NotNew(_))));
        start("log", false, gateway).await.unwrap();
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
