//! The file in `/dev/shm` in which release 0.3 kept the paths of the messages under way, a page for each.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{SHA256, digest};
use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use serde::Deserialize;
use tessa_endpoint::IsdAs;

use super::wal::{id_of, pieces};

const PAGE: usize = 4096;
/// What the first record of a sent message says in place of its paths. No string holds it, since
/// JSON escapes quotes.
const NO_PATHS: &str = r#""networks":null"#;

/// Where the trails of the audit file at `audit` are. Containers may share `/dev/shm` and have different
/// folders of one name, so the folder is known by its inode.
pub(in crate::audit) fn path_of(audit: &Path) -> io::Result<PathBuf> {
    let audit = std::path::absolute(audit)?;
    let folder = fs::metadata(audit.parent().unwrap_or(&audit))?;
    let name = digest(&SHA256, audit.file_name().unwrap_or_default().as_bytes());
    let name = hex::encode(&name.as_ref()[..8]);
    Ok(format!("/dev/shm/tessa-audit-{}-{}-{name}", folder.dev(), folder.ino()).into())
}

#[derive(Deserialize)]
struct Page {
    id: String,
    networks: Vec<IsdAs>,
    paths: Vec<String>,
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
