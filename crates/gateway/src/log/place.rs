//! Where a gateway's log is, and when an empty one may be begun.
//!
//! The log is in `--state`, or else in the one default folder. A disk that is not mounted and a mistyped path both look
//! like a folder that was never used, so a host's folder begins only its first log unasked. It notes each log that
//! `--state` names, and the default serves only while it knows of no other. A log that has [ended](super::ended) is not
//! taken again.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use tokio::time::{Instant, sleep};

use super::disk::{FILE_MODE, if_found};
use super::head::Head;
use super::{Folder, Log, LogError, LogId, Owner, ended, head, segment};

/// Under `data`, which exports and backups of a host's folder leave alone.
const LOGS: &str = "data/payments";
const DEFAULT: &str = "data/payments/1";
/// It has a folder for each log that `--state` has named, whose file [`PATH`] says where that is.
const NOTES: &str = "data/payments/elsewhere";
const PATH: &str = "path";
/// An empty file that says that the folder has had a log. It is outside `data`, which may be on a disk of its own.
const SIGN: &str = "had-log";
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
    /// Whether it is a seat's that may be empty, since it is then filled from the other seats and begins no log.
    pub is_joining: bool,
}

impl Place<'_> {
    pub fn folder(&self) -> PathBuf {
        self.state.map_or_else(|| self.host.join(DEFAULT), Path::to_owned)
    }

    /// Takes the log, once the last gateway has left it. `None` if one is to be [begun](Self::begin).
    pub async fn find(&self) -> Result<Option<Folder>, LogError> {
        let folder = self.folder();
        if self.state.is_none() {
            let logs = known_folders(self.host)?;
            if logs.iter().any(|it| !self.is_default(it)) {
                return Err(LogError::Unnamed { host: self.host.to_owned(), logs });
            }
        }
        match has_log(&folder)? {
            true if self.is_new => return Err(LogError::NotNew(folder)),
            true => {}
            false if self.is_copy => return Err(LogError::NoCopy(folder)),
            false if self.is_new || self.is_joining || !self.has_had_log() => return Ok(None),
            false => {
                let why = format!("{} has had one before", self.host.display());
                return Err(LogError::Absent { folder, why });
            }
        }
        let (began, mut taken) = (Instant::now(), Folder::lock(&folder));
        if matches!(taken, Err(LogError::InUse(_))) {
            let warning = "waiting for the last gateway to leave the log; one that is to run beside it needs a --state of its own";
            tracing::warn!(folder = %folder.display(), "{warning}");
        }
        while matches!(taken, Err(LogError::InUse(_))) && began.elapsed() < LONGEST_WAIT {
            sleep(GLANCE).await;
            taken = Folder::lock(&folder);
        }
        let taken = taken?;
        // A head that cannot be read is refused when the log is opened.
        if let (Ok(Some(head)), false) = (Head::read(&taken), self.is_copy) {
            ended::check(self.host, head.id, &folder)?;
        }
        Ok(Some(taken))
    }

    fn has_had_log(&self) -> bool {
        [SIGN, LOGS].iter().any(|it| self.host.join(it).exists())
    }

    /// Takes the folder for a new log. Unless that was asked for, the next start must be able to tell that it had one.
    pub fn begin(&self) -> Result<Folder, LogError> {
        let taken = Folder::lock(&self.folder())?;
        match self.note() {
            Err(error) if !self.is_new && !self.is_joining => {
                let why =
                    format!("{} cannot note whether it had one: {error}", self.host.display());
                Err(LogError::Absent { folder: self.folder(), why })
            }
            _ => Ok(taken),
        }
    }

    /// The log's last gateway, if it has had one. A damaged note of that is refused, unless the operator has given the
    /// address that it would tell.
    pub fn last_owner(&self, has_address: bool) -> Result<Option<Owner>, LogError> {
        match Owner::of(&self.folder()) {
            Err(LogError::DamagedOwner(file)) if has_address => {
                tracing::warn!(file = %file.display(), "writing a damaged file anew");
                Ok(None)
            }
            last => last,
        }
    }

    /// Notes that the log is in use by `owner`.
    pub fn claim(&self, owner: Owner) -> Result<(), LogError> {
        if let Err(error) = self.note() {
            tracing::warn!(%error, "the host's folder has no note of this log");
        }
        owner.write(&self.folder())
    }

    /// Notes the end of the logs for which this gateway answers: the one that its `own` has replaced, and the `lost`.
    pub fn end_others(&self, own: Option<&Log>, lost: &[LogId]) {
        let (host, folder) = (self.host, self.folder());
        let is_own = |id: &LogId| own.is_some_and(|own| own.id().is_same_log(*id));
        let replace = |own: &Log| Some(ended::replace(host, own.replaced()?, own.id(), &folder));
        let declare = |lost: &LogId| ended::declare_lost(host, *lost, &folder);
        let declared = lost.iter().filter(|it| !is_own(it)).map(declare);
        for error in own.and_then(replace).into_iter().chain(declared).filter_map(Result::err) {
            tracing::warn!(%error, "the host's folder cannot note that another log must not run again");
        }
    }

    fn note(&self) -> io::Result<()> {
        let (noted, sign) = (self.note_state(), self.host.join(SIGN));
        if sign.exists() { noted } else { noted.and(tessa_disk::replace(&sign, &[], FILE_MODE)) }
    }

    fn note_state(&self) -> io::Result<()> {
        let Some(state) = self.state.filter(|it| !self.is_default(it)) else { return Ok(()) };
        // Links are not followed, since they may lead nowhere next time.
        let state = PathBuf::from_iter(std::path::absolute(state)?.components());
        let path = state.as_os_str().as_bytes();
        let name = hex::encode(&digest(&SHA256, path).as_ref()[..8]);
        let file = self.host.join(NOTES).join(name).join(PATH);
        if file.exists() { Ok(()) } else { tessa_disk::replace(&file, path, FILE_MODE) }
    }

    fn is_default(&self, folder: &Path) -> bool {
        let real = |path: &Path| fs::canonicalize(path).ok();
        real(folder).is_some_and(|it| Some(it) == real(&self.host.join(DEFAULT)))
    }
}

/// All logs that a host's folder knows of: those in it, and then those that `--state` has named. Release 0.4 numbered
/// further ones on from the default. A note that cannot be read, such as another user's, stands for its log.
pub fn known_folders(host: &Path) -> Result<Vec<PathBuf>, LogError> {
    let number = |folder: &PathBuf| folder.file_name()?.to_str()?.parse::<u32>().ok();
    let mut logs = entries(&host.join(LOGS))?;
    logs.retain(|it| number(it).is_some());
    logs.sort_by_key(number);
    for note in entries(&host.join(NOTES))? {
        logs.extend(match if_found(fs::read(note.join(PATH))) {
            Ok(path) => path.map(|it| std::ffi::OsString::from_vec(it).into()),
            Err(_) => Some(note),
        });
    }
    let mut seen = HashSet::new();
    logs.retain(|it| seen.insert(fs::canonicalize(it).unwrap_or_else(|_| it.clone())));
    Ok(logs)
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>, LogError> {
    let list =
        || if_found(fs::read_dir(folder))?.into_iter().flatten().map(|it| Ok(it?.path())).collect();
    let listed: io::Result<Vec<_>> = list();
    let mut paths = listed.map_err(failed(folder))?;
    paths.sort();
    Ok(paths)
}

fn has_log(folder: &Path) -> Result<bool, LogError> {
    Ok(folder.join(head::NAME).exists()
        || folder.exists() && !segment::list(&Folder::unlocked(folder)?)?.is_empty())
}

fn failed(file: &Path) -> impl FnOnce(io::Error) -> LogError {
    move |cause| LogError::Io { file: file.to_owned(), cause }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Setup;

    async fn start(host: &Path, state: Option<&Path>, is_new: bool) -> Result<LogId, LogError> {
        run(Place { host, state, is_new, is_copy: false, is_joining: false }, 4000, &[]).await
    }

    /// Starts a gateway whose addresses both have this `port`.
    async fn run(place: Place<'_>, port: u16, lost: &[LogId]) -> Result<LogId, LogError> {
        let folder = place.find().await?.map_or_else(|| place.begin(), Ok)?;
        let bind = ([127, 0, 0, 1], port).into();
        let owner = Owner { listen: Some(bind), bind };
        let takes_over = owner.succeeds(place.last_owner(false)?);
        let setup = Setup { new_id: place.is_copy, takes_over, ..Setup::seeded(fastrand::u64(..)) };
        let (log, _writer) = Log::open(folder, setup)?;
        place.claim(owner)?;
        place.end_others(Some(&log), lost);
        Ok(log.id())
    }

    /// Copies a log that has no records, and starts on that with a new id.
    async fn copy(host: &Path, from: &Path, to: &Path, port: u16) -> LogId {
        fs::create_dir(to).unwrap();
        for name in ["head", "owner"] {
            fs::copy(from.join(name), to.join(name)).unwrap();
        }
        let place =
            Place { host, state: Some(to), is_new: false, is_copy: true, is_joining: false };
        run(place, port, &[]).await.unwrap()
    }

    async fn has_ended(host: &Path, log: &Path) -> bool {
        start(host, Some(log), false).await.is_err_and(|it| matches!(it, LogError::Ended { .. }))
    }

    #[tokio::test]
    async fn only_the_last_copy_to_take_a_logs_place_runs() {
        let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (host, [a, b, c, d]) =
            (host.path(), ["a", "b", "c", "d"].map(|it| disk.path().join(it)));
        start(host, Some(&a), false).await.unwrap();
        copy(host, &a, &b, 4000).await;
        let said = start(host, Some(&a), false).await.unwrap_err().to_string();
        assert!(said.contains(b.to_str().unwrap()), "{said}");
        let third = copy(host, &b, &c, 4000).await;
        assert_eq!(start(host, Some(&c), false).await.unwrap(), third);
        // The operator goes back to the first.
        let last = copy(host, &a, &d, 4000).await;
        for log in [a, b, c] {
            assert!(has_ended(host, &log).await, "{log:?}");
        }
        assert_eq!(start(host, Some(&d), false).await.unwrap(), last);
    }

    #[tokio::test]
    async fn a_copy_that_is_tried_out_replaces_no_log() {
        let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (host, [a, b, c]) = (host.path(), ["a", "b", "c"].map(|it| disk.path().join(it)));
        start(host, Some(&a), false).await.unwrap();
        let live = copy(host, &a, &b, 4000).await;
        copy(host, &b, &c, 5000).await;
        assert_eq!(start(host, Some(&b), false).await.unwrap(), live);
    }

    #[tokio::test]
    async fn a_log_that_is_declared_lost_runs_only_under_a_new_id() {
        let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (host, [a, b, c]) = (host.path(), ["a", "b", "c"].map(|it| disk.path().join(it)));
        let lost = start(host, Some(&a), false).await.unwrap().with_run(7);
        let place =
            Place { host, state: Some(&b), is_new: true, is_copy: false, is_joining: false };
        let other = run(place, 5000, &[lost]).await.unwrap();
        assert!(has_ended(host, &a).await);
        copy(host, &a, &c, 4000).await;
        assert_eq!(start(host, Some(&b), false).await.unwrap(), other);
    }

    #[tokio::test]
    async fn no_log_is_begun_unasked_while_all_of_data_is_missing() {
        let host = tempfile::tempdir().unwrap();
        let (host, away) = (host.path(), host.path().join("away"));
        let first = start(host, None, false).await.unwrap();
        fs::rename(host.join("data"), &away).unwrap();
        assert!(matches!(start(host, None, false).await, Err(LogError::Absent { .. })));
        fs::rename(away, host.join("data")).unwrap();
        assert_eq!(start(host, None, false).await.unwrap(), first);
    }

    #[tokio::test]
    async fn only_the_first_log_of_a_hosts_folder_is_begun_unasked() {
        for is_named in [false, true] {
            let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [named, typo] = ["log", "lgo"].map(|it| disk.path().join(it));
            let (host, state) = (host.path(), is_named.then_some(&*named));
            let first = start(host, state, false).await.unwrap();
            assert_eq!(start(host, state, false).await.unwrap(), first);
            assert!(matches!(start(host, Some(&typo), false).await, Err(LogError::Absent { .. })));

            let folder = if is_named { named.clone() } else { host.join(DEFAULT) };
            fs::remove_dir_all(&folder).unwrap();
            assert!(matches!(start(host, state, false).await, Err(LogError::Absent { .. })));
            fs::create_dir(&folder).unwrap();
            assert!(matches!(start(host, state, false).await, Err(LogError::Absent { .. })));

            let second = start(host, state, true).await.unwrap();
            assert!(matches!(start(host, state, true).await, Err(LogError::NotNew(_))));
            assert!(second != first && start(host, state, false).await.unwrap() == second);
        }
    }

    #[tokio::test]
    async fn the_default_serves_only_while_the_folder_knows_no_other_log() {
        let [host, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (host, default) = (host.path(), host.path().join(DEFAULT));
        let first = start(host, None, false).await.unwrap();
        assert_eq!(start(host, Some(&default), false).await.unwrap(), first);
        assert_eq!(start(host, None, false).await.unwrap(), first);

        start(host, Some(disk.path()), true).await.unwrap();
        for is_new in [false, true] {
            let said = start(host, None, is_new).await.unwrap_err().to_string();
            assert!([&default, disk.path()].iter().all(|it| said.contains(it.to_str().unwrap())));
        }
        assert_eq!(start(host, Some(&default), false).await.unwrap(), first);
    }

    #[tokio::test]
    async fn no_log_that_release_0_4_numbered_is_passed_over() {
        let host = tempfile::tempdir().unwrap();
        let (host, second) = (host.path(), host.path().join(LOGS).join("2"));
        let id = start(host, None, false).await.unwrap();
        fs::rename(host.join(DEFAULT), &second).unwrap();
        let said = start(host, None, false).await.unwrap_err().to_string();
        assert!(said.contains("--state") && said.contains(second.to_str().unwrap()), "{said}");
        assert_eq!(start(host, Some(&second), false).await.unwrap(), id);
    }

    #[tokio::test]
    async fn a_successor_waits_for_its_log() {
        let host = tempfile::tempdir().unwrap();
        let first = start(host.path(), None, false).await.unwrap();
        let held = Folder::lock(&host.path().join(DEFAULT)).unwrap();
        tokio::spawn(async move { (sleep(5 * GLANCE).await, drop(held)) });
        assert_eq!(start(host.path(), None, false).await.unwrap(), first);
    }
}
