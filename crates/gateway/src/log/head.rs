//! The file `head`: which log this is, and which of its segments must be there.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessa_endpoint::IsdAs;

use super::ahead::Ahead;
use super::disk::{Access, Disk, Stamp, if_found};
use super::tag::{FOLDER as TAG, Tag};
use super::{LogError, Seq};

/// Of the folder as a whole. Version 1 had no tag, and its readers do not know the records of version 2.
pub(super) const VERSION: u32 = 2;
/// That of a seat, which no gateway may run alone.
pub(super) const SEAT_VERSION: u32 = 3;
pub(super) const NAME: &str = "head";

/// The name of a log, which no other has, and no copy of it keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for LogId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<LogId, Self::Err> {
        hex::FromHex::from_hex(text).map(LogId)
    }
}

impl LogId {
    /// Whether both name one log. Clients get the first half of its id, and then a number for the run that gives it out.
    pub fn is_same_log(self, other: LogId) -> bool {
        self.name() == other.name()
    }

    /// The half that all its runs share.
    pub(super) fn name(self) -> [u8; 8] {
        *self.0.first_chunk().expect("it has 16 bytes")
    }

    pub(super) fn with_run(mut self, run: u64) -> LogId {
        self.0[8..].copy_from_slice(&run.to_be_bytes());
        self
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub version: u32,
    pub id: LogId,
    /// Since when it has had that id, in milliseconds. Zero in the oldest heads.
    #[serde(default)]
    pub since: u64,
    /// Its former ids. Release 0.4 added those of the logs in whose place it was begun.
    #[serde(default)]
    pub replaces: Vec<LogId>,
    /// Whether it has taken the place of the last of those, and is not only tried out.
    #[serde(default)]
    pub has_taken_over: bool,
    /// Whether it was begun in place of one that was lost, whose id nobody knows.
    #[serde(default)]
    pub replaces_lost: bool,
    /// Keeps the hashes of keys and the checksums of frames from those who choose keys.
    #[serde(with = "hex")]
    pub secret: [u8; 16],
    /// Of the folder, and of this file.
    pub stamps: [Stamp; 2],
    /// Up to this age of the log, in seconds, no key's retention has begun.
    #[serde(default)]
    pub kept_since: u64,
    /// The keys of the records before it are forgotten.
    pub remembered_from: Seq,
    /// Of those keys.
    pub horizons: Vec<(Option<IsdAs>, u64)>,
    #[serde(default, skip_serializing_if = "Ahead::is_empty")]
    pub ahead: Ahead,
    /// The log has at least the records up to this one.
    pub durable: Seq,
    /// The records up to this one were written under another id.
    pub inherited: Seq,
    /// Whose keys these are. The oldest heads lack this, and what follows.
    #[serde(default)]
    pub member: Option<IsdAs>,
    /// Whether the log must have a tag.
    #[serde(default)]
    pub is_tagged: bool,
    /// Whether the last start gave it its id.
    #[serde(default)]
    pub is_renamed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Membership>,
}

/// What all seats of a group have in their heads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Membership {
    /// Random. A log that is founded twice has two.
    pub id: LogId,
    /// The log's id for the records before each of these.
    pub earlier_ids: Vec<(Seq, LogId)>,
}

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

impl Head {
    pub fn new(id: LogId, secret: [u8; 16]) -> Head {
        let (version, stamps) = (VERSION, Default::default());
        let (remembered_from, horizons, durable, inherited) = (1, Vec::new(), 0, 0);
        Head {
            version,
            id,
            since: 0,
            replaces: Vec::new(),
            has_taken_over: false,
            replaces_lost: false,
            kept_since: 0,
            secret,
            stamps,
            remembered_from,
            horizons,
            ahead: Ahead::default(),
            durable,
            inherited,
            member: None,
            is_tagged: false,
            is_renamed: false,
            group: None,
        }
    }

    pub fn read(disk: &dyn Disk) -> Result<Option<Head>, LogError> {
        let Some(text) = if_found(disk.read_whole(NAME)).map_err(disk.failed(NAME))? else {
            return Ok(None);
        };
        let file = disk.path().join(NAME);
        let line = text.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        if let Ok(Versioned { version }) = serde_json::from_slice(line)
            && version > SEAT_VERSION
        {
            return Err(LogError::Newer { file, version });
        }
        let head = serde_json::from_slice(line).ok().filter(|_| text == with_checksum(line));
        head.map(Some).ok_or(LogError::Damaged { file, at: 0 })
    }

    pub fn earlier_ids(&self) -> &[(Seq, LogId)] {
        self.group.as_ref().map_or(&[], |it| &it.earlier_ids)
    }

    pub fn id_of(&self, seq: Seq) -> LogId {
        id_of(seq, self.earlier_ids(), self.id)
    }

    pub fn has_predecessor(&self) -> bool {
        self.replaces_lost || !self.replaces.is_empty() || self.inherited > 0
    }

    /// Whether this is the very file that was written, in the very folder. Each write makes a new
    /// file, so an old head that is copied over it is noticed too.
    pub fn is_original(&self, disk: &dyn Disk) -> Result<bool, LogError> {
        let stamps = || Ok([disk.stamp()?, disk.open(NAME, Access::Read)?.stamp()?]);
        let ([folder, own], [was, own_was]) = (stamps().map_err(disk.failed(NAME))?, self.stamps);
        // An overlay may number its folders anew at each mount, so the birth decides where there is one.
        Ok(own == own_was && folder[1] == was[1] && (folder[1] != 0 || folder[0] == was[0]))
    }

    /// The record that its tag calls durable, or `None` if the tag is not the one that was set.
    pub fn tagged(&self, disk: &dyn Disk) -> Result<Option<Seq>, LogError> {
        Ok(match self.own_tags(disk)?[..] {
            [] if !self.is_tagged => Some(0),
            [(durable, true)] => durable,
            _ => None,
        })
    }

    /// The last record that a copy's original is known to have had.
    pub fn reached(&self, disk: &dyn Disk) -> Result<Seq, LogError> {
        // A later tag is left from the state over which it was restored.
        let tagged = self.own_tags(disk)?.into_iter().filter_map(|it| it.0).min();
        Ok(self.durable.max(tagged.unwrap_or(0)))
    }

    /// The record that each tag of this log names, and whether that is the very file which was set.
    fn own_tags(&self, disk: &dyn Disk) -> Result<Vec<(Option<Seq>, bool)>, LogError> {
        let (tags, start) = (disk.tags().map_err(disk.failed(TAG))?, format!("{}.", self.id));
        let read = |it: &Tag| Some((it.text.strip_prefix(&start)?.parse().ok(), it.is_original));
        Ok(tags.iter().filter_map(read).collect())
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<(), LogError> {
        let text = |own| {
            let mut line =
                serde_json::to_vec(&Head { stamps: [disk.stamp()?, own], ..self.clone() })?;
            line.push(b'\n');
            Ok(with_checksum(&line))
        };
        disk.replace(NAME, text).map_err(disk.failed(NAME))
    }
}

/// The id under which a record was first written.
pub(super) fn id_of(seq: Seq, earlier: &[(Seq, LogId)], present: LogId) -> LogId {
    earlier.iter().find(|(before, _)| seq < *before).map_or(present, |it| it.1)
}

/// The text of the tag that says how far a log is durable.
pub(super) fn tag(id: LogId, durable: Seq) -> String {
    format!("{id}.{durable}")
}

fn with_checksum(line: &[u8]) -> Vec<u8> {
    [line, format!("{:08x}\n", crc32fast::hash(line)).as_bytes()].concat()
}
