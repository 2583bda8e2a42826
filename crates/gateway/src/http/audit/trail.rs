//! The paths of the messages under way, in memory that outlives the process.
//!
//! A failover cannot wait for a disk, so the log has a message's paths only once that has ended. Until
//! then they are in a file in `/dev/shm`, which a kill leaves whole and a restart of the machine removes.
//! Each message has a page of it, which is written whole before a packet takes a new path. So a
//! page that names a message has all of its networks.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use aws_lc_rs::digest::{SHA256, digest};
use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use serde::{Deserialize, Serialize};
use tessa_endpoint::{IsdAs, SharedPath, Witness};

use super::disk::{Disk, Real, if_found};
use super::log::{id_of, pieces};
use super::writer::lock;
use crate::http::send::note;

/// A kill cannot tear a write that stays within a page.
const PAGE: usize = 4096;
/// What the first record of a sent message says in place of its paths. No string holds it, since
/// JSON escapes quotes.
const NO_PATHS: &str = r#""networks":null"#;

/// Where the trails of the audit file at `audit` are. Containers may share `/dev/shm` and have different
/// folders of one name, so the folder is known by its inode.
pub(super) fn path_of(audit: &Path) -> io::Result<PathBuf> {
    let audit = std::path::absolute(audit)?;
    let folder = fs::metadata(audit.parent().unwrap_or(&audit))?;
    let name = digest(&SHA256, audit.file_name().unwrap_or_default().as_bytes());
    let name = hex::encode(&name.as_ref()[..8]);
    Ok(format!("/dev/shm/tessa-audit-{}-{}-{name}", folder.dev(), folder.ino()).into())
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Page {
    id: String,
    networks: Vec<IsdAs>,
    paths: Vec<String>,
}

/// The file, and which of its pages are in use.
#[derive(Debug)]
pub(super) struct Trails {
    file: File,
    path: PathBuf,
    pages: Mutex<Pages>,
}

#[derive(Debug, Default)]
struct Pages {
    made: u64,
    free: Vec<u64>,
}

impl Trails {
    /// Replaces the last gateway's. Payments go on without one.
    pub fn create(path: PathBuf) -> Option<Arc<Trails>> {
        let create = |_| OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let file = if_found(fs::remove_file(&path)).and_then(create).inspect_err(|error| {
            tracing::warn!(%error, file = %path.display(), "a crash will leave audit lines without networks");
        });
        Some(Arc::new(Trails { file: file.ok()?, path, pages: Mutex::default() }))
    }

    /// Gives the message `id` a page, for as long as the witness lives.
    pub fn begin(self: &Arc<Trails>, id: &str) -> Arc<dyn Witness> {
        let mut pages = lock(&self.pages);
        let number = pages.free.pop().unwrap_or(pages.made);
        pages.made = pages.made.max(number + 1);
        drop(pages);
        let page = Page { id: id.to_owned(), ..Page::default() };
        self.write(number, &page);
        Arc::new(Trail { trails: Arc::clone(self), number, page: Mutex::new(page) })
    }

    /// A list that does not fit is left out whole: first the paths, then the message with its networks.
    fn write(&self, number: u64, page: &Page) {
        let fitting = |page: &Page| serde_json::to_vec(page).ok().filter(|it| it.len() < PAGE);
        let brief = || fitting(&Page { paths: Vec::new(), ..page.clone() });
        let mut line = fitting(page).or_else(brief).unwrap_or_default();
        line.push(b'\n');
        if self.file.write_all_at(&line, number * PAGE as u64).is_err() {
            let _ = self.file.set_len(0);
        }
    }

    /// For a stop that has left no message under way.
    pub fn remove(&self) {
        if Real.names(&self.path, &self.file).is_ok_and(|is_ours| is_ours) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

#[derive(Debug)]
struct Trail {
    trails: Arc<Trails>,
    number: u64,
    page: Mutex<Page>,
}

impl Witness for Trail {
    fn before(&self, path: &SharedPath) {
        let page = &mut *lock(&self.page);
        note(path, &mut page.paths, &mut page.networks);
        self.trails.write(self.number, page);
    }
}

impl Drop for Trail {
    fn drop(&mut self) {
        lock(&self.trails.pages).free.push(self.number);
    }
}

/// Gives those of `lines` their networks and paths that the file at `path` has a page for.
pub(super) fn complete(lines: Vec<u8>, path: &Path) -> Vec<u8> {
    let text = read_own(path).unwrap_or_default();
    let pages = text.chunks(PAGE).filter_map(|it| serde_json::from_slice(pieces(it).next()?).ok());
    let pages: HashMap<_, _> = pages.map(|page: Page| (page.id.clone(), page)).collect();
    let completed = |line: &[u8]| {
        let Page { networks, paths, .. } = pages.get(&id_of(line)?)?;
        let mut known = format!(r#""networks":{}"#, serde_json::json!(networks));
        if !paths.is_empty() {
            known += &format!(r#","paths":{}"#, serde_json::json!(paths));
        }
        Some(str::from_utf8(line).ok()?.replacen(NO_PATHS, &known, 1).into_bytes())
    };
    pieces(&lines).flat_map(|line| completed(line).unwrap_or_else(|| line.to_vec())).collect()
}

/// Any user can make a file there, so another's is not believed.
fn read_own(path: &Path) -> io::Result<Vec<u8>> {
    let mut file =
        OpenOptions::new().read(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path)?;
    let mut text = Vec::new();
    if file.metadata()?.uid() == nix::unistd::geteuid().as_raw() {
        file.read_to_end(&mut text)?;
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(id: &str, known: &str) -> String {
        format!(r#"{{"id":"{id}","key":"\"networks\":null",{known},"ask_after":1}}"#) + "\n"
    }

    fn page(id: &str, paths: usize) -> Page {
        let networks = vec!["1-1".parse().unwrap()];
        Page { id: id.to_owned(), networks, paths: vec!["1-1 2>1".to_owned(); paths] }
    }

    #[test]
    fn a_line_gets_all_of_its_paths_or_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("trails");
        let trails = Trails::create(path.clone()).unwrap();
        let _under_way = ["moved", "far", "waits"].map(|id| trails.begin(id));
        drop(trails.begin("ended long ago"));
        drop(trails.begin("ended"));
        trails.write(0, &page("moved", 1));
        trails.write(1, &page("far", 1));
        trails.write(1, &page("far", PAGE));
        let cases = [
            ("moved", NO_PATHS, r#""networks":["1-1"],"paths":["1-1 2>1"]"#),
            ("far", NO_PATHS, r#""networks":["1-1"]"#),
            ("waits", NO_PATHS, r#""networks":[]"#),
            ("ended long ago", NO_PATHS, NO_PATHS),
            ("ended", r#""networks":["1-2"]"#, r#""networks":["1-2"]"#),
        ];
        let lines = cases.map(|(id, logged, _)| line(id, logged)).concat().into_bytes();
        let expected = cases.map(|(id, _, known)| line(id, known)).concat();
        assert_eq!(String::from_utf8(complete(lines.clone(), &path)).unwrap(), expected);

        trails.remove();
        assert_eq!(complete(lines.clone(), &path), lines, "after a restart of the machine");
    }
}
