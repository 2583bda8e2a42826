//! Which signatures a replica has found good, kept across a restart: those on segments in
//! `signatures.memo`, and those on lasting trust material in `trust.memo`.
//!
//! Each file is a header (`tessa-memo\n`, then a version byte), an HMAC-SHA-256 of the rest, and
//! fingerprints. It is only a shortcut: it is never synced, and one that is missing, torn, foreign
//! or of another version counts as empty.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use aws_lc_rs::hmac;
use tessa_clock::Mono;
use tessa_path::Verifier;
use tessa_trust::lasting;

use crate::seal::derive_key;

const HEADER: &[u8] = b"tessa-memo\n\x01";
const TAG_BYTES: usize = 32;
/// More than a verifier remembers.
const MAX_BYTES: u64 = 4 << 20;

/// The file is rewritten at most this often, and only for one new signature per so many bytes.
const SAVE_GAP: Duration = Duration::from_secs(5);
const BYTES_PER_NEW_SIGNATURE: u64 = 1_024;

/// Keeps one memory of good signatures in a replica's data folder.
pub struct Memo {
    path: PathBuf,
    key: hmac::Key,
    /// The count of signature checks that makes the next save worthwhile.
    worthwhile: u64,
    not_before: Mono,
    writer: Option<JoinHandle<()>>,
}

/// What a [`Memo`] keeps.
pub trait Remembers {
    /// Its file, and the purpose of that file's key.
    const NAMES: (&str, &[u8]);

    /// How many signatures it has had to check.
    fn checked(&self) -> u64;

    /// The fingerprints of the good ones.
    fn remembered(&self) -> Vec<u8>;

    /// Takes those back.
    fn recall(&mut self, remembered: &[u8]);
}

impl Remembers for Verifier {
    const NAMES: (&str, &[u8]) = ("signatures.memo", b"tessa memo seal 1");

    fn checked(&self) -> u64 {
        self.signatures_checked()
    }

    fn remembered(&self) -> Vec<u8> {
        Verifier::remembered(self)
    }

    fn recall(&mut self, remembered: &[u8]) {
        Verifier::recall(self, remembered);
    }
}

/// The process's memory of [`lasting`] signatures.
pub struct Lasting;

impl Remembers for Lasting {
    const NAMES: (&str, &[u8]) = ("trust.memo", b"tessa trust memo seal 1");

    fn checked(&self) -> u64 {
        lasting::checked()
    }

    fn remembered(&self) -> Vec<u8> {
        lasting::remembered()
    }

    fn recall(&mut self, remembered: &[u8]) {
        lasting::recall(remembered);
    }
}

impl Memo {
    /// Opens the memo of the replica with this number, and gives `memory` what it holds.
    pub fn open<M: Remembers>(
        dir: &Path,
        secret: &[u8],
        replica: u8,
        memory: &mut M,
        now: Mono,
    ) -> Memo {
        let (name, purpose) = M::NAMES;
        let (path, key) = (dir.join(name), derive_key(secret, purpose, replica));
        let remembered = read(&path, &key).unwrap_or_default();
        memory.recall(&remembered);
        let worthwhile = worthwhile(memory, &remembered);
        Memo { path, key, worthwhile, not_before: now + SAVE_GAP, writer: None }
    }

    /// Starts a save on a thread of its own, if one is due. It needs no wake-up: call it when awake.
    pub fn keep_up(&mut self, memory: &impl Remembers, now: Mono) {
        if now < self.not_before
            || memory.checked() < self.worthwhile
            || self.writer.as_ref().is_some_and(|writer| !writer.is_finished())
        {
            return;
        }
        let (path, key, remembered) = (self.path.clone(), self.key.clone(), memory.remembered());
        (self.worthwhile, self.not_before) = (worthwhile(memory, &remembered), now + SAVE_GAP);
        let save = move || {
            if let Err(error) = write(&path, &key, &remembered) {
                tracing::debug!(%error, "the memo of good signatures was not saved");
            }
        };
        self.writer = thread::Builder::new().name("memo".into()).spawn(save).ok();
    }
}

impl Drop for Memo {
    fn drop(&mut self) {
        self.writer.take().map(JoinHandle::join);
    }
}

fn worthwhile(memory: &impl Remembers, saved: &[u8]) -> u64 {
    memory.checked() + 1 + saved.len() as u64 / BYTES_PER_NEW_SIGNATURE
}

fn read(path: &Path, key: &hmac::Key) -> Option<Vec<u8>> {
    let mut file = Vec::new();
    File::open(path).ok()?.take(MAX_BYTES).read_to_end(&mut file).ok()?;
    let (tag, remembered) = file.strip_prefix(HEADER)?.split_at_checked(TAG_BYTES)?;
    hmac::verify(key, remembered, tag).ok().map(|()| remembered.to_vec())
}

/// In place, since a file system flushes a file that replaces another.
fn write(path: &Path, key: &hmac::Key, remembered: &[u8]) -> io::Result<()> {
    let contents = [HEADER, hmac::sign(key, remembered).as_ref(), remembered].concat();
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&contents, 0)?;
    file.set_len(contents.len() as u64)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use proptest::prelude::*;
    use tessa_path::Segment;
    use tessa_path::testing::{Link, Net, ia};

    use super::*;

    #[test]
    fn only_the_replica_that_wrote_it_is_spared_the_checks() {
        let (dir, route) = (tempfile::tempdir().unwrap(), [ia("1-1"), ia("1-2")]);
        let mut net = Net::new(&[Link::child(route[0], route[1])]);
        let segment = Segment::clone(&net.segment(&route));
        let checks_in_one_run = |secret: &[u8], replica| {
            let mut verifier = Verifier::new();
            let mut memo = Memo::open(dir.path(), secret, replica, &mut verifier, Mono(0));
            verifier.verify(&net.trust, segment.clone(), net.now).unwrap();
            memo.keep_up(&verifier, Mono(0) + SAVE_GAP);
            verifier.signatures_checked()
        };
        let runs = [(b"a", 0), (b"a", 0), (b"a", 1), (b"b", 1), (b"b", 1)];
        assert_eq!(
            runs.map(|(secret, replica)| checks_in_one_run(secret, replica)),
            [2, 0, 2, 2, 0]
        );
    }

    proptest! {
        #[test]
        fn a_cut_or_altered_file_counts_as_empty(remembered: Vec<u8>, at: prop::sample::Index, bit in 0..8u8) {
            let (dir, key) = (tempfile::tempdir().unwrap(), derive_key(b"secret", b"test", 0));
            let path = dir.path().join("memo");
            write(&path, &key, &[7; 200]).unwrap();
            write(&path, &key, &remembered).unwrap();
            prop_assert_eq!(read(&path, &key), Some(remembered));
            let mut file = fs::read(&path).unwrap();
            let at = at.index(file.len());
            file[at] ^= 1 << bit;
            for damaged in [&file[..], &file[..at]] {
                fs::write(&path, damaged).unwrap();
                prop_assert_eq!(read(&path, &key), None);
            }
        }
    }
}
