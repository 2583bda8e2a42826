//! The file systems that are allowed.
//!
//! Any that is not listed as local is refused, since other machines may mount it too. There a lock may stay on the
//! machine that took it, or be given to another once this one has been silent for a while, and its holder is not told.

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use nix::sys::statfs::fstatfs;

/// By their numbers in `statfs(2)`. These write in place, and give a file that is restored a new inode or birth time.
const FOR_LOGS: [(u32, &str); 4] =
    [(0xef53, "ext4"), (0x5846_5342, "XFS"), (0x794c_7630, "overlayfs"), (0x0102_1994, "tmpfs")];

/// The others that only one machine can have mounted.
const LOCAL: [(u32, &str); 14] = [
    (0x9123_683e, "btrfs"),
    (0x2fc1_2fc1, "ZFS"),
    (0xca45_1a4e, "bcachefs"),
    (0xf2f5_2010, "F2FS"),
    (0x3434, "NILFS"),
    (0x3153_464a, "JFS"),
    (0x5265_4973, "ReiserFS"),
    (0x2405_1905, "UBIFS"),
    (0x72b6, "JFFS2"),
    (0x8584_58f6, "ramfs"),
    (0x4d44, "FAT"),
    (0x2011_bab0, "exFAT"),
    (0x5346_544e, "NTFS"),
    (0x7366_746e, "NTFS"),
];

/// Only so that a refusal can name them.
const OTHERS: [(u32, &str); 11] = [
    (0x6969, "NFS"),
    (0x517b, "SMB"),
    (0xff53_4d42, "SMB"),
    (0xfe53_4d42, "SMB"),
    (0x6573_5546, "FUSE"),
    (0x0102_1997, "9P"),
    (0x00c3_6400, "CephFS"),
    (0x5346_414f, "AFS"),
    (0x6b41_4653, "AFS"),
    (0x7375_7245, "Coda"),
    (0xf15f, "eCryptfs"),
];

/// A kind of file system on which a lock keeps every other writer out.
#[derive(Clone, Copy, Debug)]
pub struct FileSystem(u32);

impl FileSystem {
    /// That of a folder. Any other kind is an error.
    pub fn of(folder: &Path) -> io::Result<FileSystem> {
        let kind = FileSystem(fstatfs(&File::open(folder)?)?.filesystem_type().0 as u32);
        if kind.suits_a_log() || kind.name_in(&LOCAL).is_some() {
            return Ok(kind);
        }
        let why = format!(
            "it is on {kind}, where a lock may not keep a second writer out; move it to a file system of this \
             machine's own, such as ext4 or XFS"
        );
        Err(io::Error::new(ErrorKind::Unsupported, why))
    }

    /// Whether room that is set aside in a file holds for every write to it, and a file that is restored is a new one.
    pub fn suits_a_log(self) -> bool {
        self.name_in(&FOR_LOGS).is_some()
    }

    fn name_in(self, list: &[(u32, &'static str)]) -> Option<&'static str> {
        list.iter().find(|it| it.0 == self.0).map(|it| it.1)
    }
}

impl fmt::Display for FileSystem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.name_in(&[&FOR_LOGS[..], &LOCAL, &OTHERS].concat()) {
            Some(name) => f.write_str(name),
            None => write!(f, "a file system of type {:#x}", self.0),
        }
    }
}
