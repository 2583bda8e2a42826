//! What the log holds, and its bytes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Buf, BufMut, Bytes};
use tessa_endpoint::IsdAs;

use super::index::KeyId;

/// The longest record. The paths of a try take a few hundred bytes.
pub const MAX_RECORD_BYTES: usize = 60 << 10;
/// The longest text of a key, with room for what a gateway adds to a client's 255 bytes.
pub const MAX_KEY_BYTES: usize = 1 << 10;
/// The longest that a try is offered: 60 s, and 2 s for clocks that differ.
pub(super) const LONGEST_TRY: Duration = Duration::from_secs(62);

/// What a payment takes of the disk in all, with one path and no answer.
const BYTES_OF_A_KEY: u64 = 700;

const ENTRY: u8 = 1;
const REFUSALS: u8 = 2;

/// A record's number. The first is 1, and none is skipped.
pub type Seq = u64;

/// For each [`Key::from`], the latest deadline among some keys, in milliseconds. Deadlines are their
/// senders' word, so no member's counts for another.
pub(super) type Horizons = BTreeMap<Option<IsdAs>, u64>;

/// A payment's name at one end.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    /// The member that sent it, or `None` if this gateway did.
    pub from: Option<IsdAs>,
    pub text: Bytes,
}

/// A key's whole state. The last entry of a key replaces the earlier ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: Key,
    /// Whose share of the log it counts against.
    pub member: IsdAs,
    /// An open try is overdue after it, and a final one raises the horizon to it once it is forgotten.
    /// A sent key is not forgotten before it. It is stored in milliseconds.
    pub deadline: SystemTime,
    pub stage: Stage,
    /// The log's [age](super::Log::age) from which its retention counts, unless that is the end of its segment.
    pub kept_since: Option<Duration>,
    /// The log does not look inside.
    pub record: Bytes,
}

/// How far a key has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It stays in memory, and is never forgotten.
    Open,
    /// It is final, and this entry ends a try.
    Ended,
    /// It is final, and no try ends here.
    Noted,
}

/// Whether the audit has been told that an open try has outlasted its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overdue {
    No,
    /// By this item.
    Now,
    Earlier,
}

/// What one frame holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    Entry(Entry, Overdue),
    /// How many requests were refused with each HTTP status since the last such item.
    Refusals(Vec<(u16, u64)>),
}

/// An item as it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    pub seq: Seq,
    pub written: SystemTime,
    pub item: Item,
}

impl Entry {
    /// The same in memory of its own. One that was read keeps all that was read with it.
    pub fn detached(self) -> Entry {
        let [text, record] = [self.key.text, self.record].map(|it| Bytes::copy_from_slice(&it));
        Entry { key: Key { from: self.key.from, text }, record, ..self }
    }

    /// The deadline of an open try that is not overdue however long it takes.
    pub fn no_deadline() -> SystemTime {
        time(LAST_MILLIS)
    }

    pub(super) fn can_be_overdue(&self) -> bool {
        self.stage != Stage::Open || self.deadline != Entry::no_deadline()
    }

    /// About what its key takes of the disk, if it is final.
    pub(super) fn bytes_of_key(&self) -> u64 {
        BYTES_OF_A_KEY.max(self.record.len() as u64)
    }

    /// When the try is over, if the entry dates from `written`. A deadline may be any time, and
    /// one that is far off only names its try.
    pub(super) fn over_by(&self, written: SystemTime) -> SystemTime {
        self.deadline.min(written + LONGEST_TRY)
    }
}

impl Item {
    /// What its frame takes at most.
    pub(super) fn most_bytes(&self) -> usize {
        64 + match self {
            Item::Entry(entry, _) => entry.key.text.len() + entry.record.len(),
            Item::Refusals(counts) => 10 * counts.len(),
        }
    }

    pub(super) fn encode(&self, written: SystemTime, out: &mut Vec<u8>) {
        out.put_u64(millis(written));
        match self {
            Item::Entry(Entry { key, member, deadline, stage, kept_since, record }, overdue) => {
                let flags = u8::from(key.from.is_some()) | u8::from(kept_since.is_some()) << 1;
                out.put_slice(&[ENTRY, *stage as u8, *overdue as u8, flags]);
                key.from.iter().for_each(|from| out.put_u64(from.0));
                kept_since.iter().for_each(|age| out.put_u64(age.as_millis() as u64));
                out.put_u64(member.0);
                out.put_u64(millis(*deadline));
                out.put_u16(key.text.len() as u16);
                out.put_slice(&key.text);
                out.put_slice(record);
            }
            Item::Refusals(counts) => {
                out.put_u8(REFUSALS);
                for &(status, count) in counts {
                    out.put_u16(status);
                    out.put_u64(count);
                }
            }
        }
    }
}

impl Stored {
    pub(super) fn key_id(&self, secret: &[u8; 16]) -> Option<KeyId> {
        if let Item::Entry(entry, _) = &self.item {
            Some(KeyId::of(&entry.key, secret))
        } else {
            None
        }
    }

    /// The entry of a key that is final, if its retention may begin after its segment's end. Its client
    /// may repeat the request until the deadline.
    pub(super) fn early_final(&self) -> Option<&Entry> {
        let Item::Entry(entry, _) = &self.item else { return None };
        let is_far = entry.key.from.is_none() && entry.deadline > self.written + LONGEST_TRY;
        ((entry.kept_since.is_some() || is_far) && entry.stage != Stage::Open).then_some(entry)
    }

    pub(super) fn decode(seq: Seq, mut bytes: Bytes) -> Option<Stored> {
        let written = time(bytes.try_get_u64().ok()?);
        let item = match bytes.try_get_u8().ok()? {
            ENTRY => {
                let [stage, overdue, flags] = bytes.try_get_uint(3).map(low_bytes).ok()?;
                let stage = *[Stage::Open, Stage::Ended, Stage::Noted].get(stage)?;
                let overdue = *[Overdue::No, Overdue::Now, Overdue::Earlier].get(overdue)?;
                let mut number_if =
                    |flag: usize| (flags & flag != 0).then(|| bytes.try_get_u64()).transpose().ok();
                let (from, kept_since) = (number_if(1)?, number_if(2)?.map(Duration::from_millis));
                let member = IsdAs(bytes.try_get_u64().ok()?);
                let deadline = time(bytes.try_get_u64().ok()?);
                let len = usize::from(bytes.try_get_u16().ok()?);
                let text = (len <= bytes.len()).then(|| bytes.split_to(len))?;
                let key = Key { from: from.map(IsdAs), text };
                Item::Entry(
                    Entry { key, member, deadline, stage, kept_since, record: bytes },
                    overdue,
                )
            }
            REFUSALS => {
                let mut counts = Vec::new();
                while bytes.has_remaining() {
                    counts.push((bytes.try_get_u16().ok()?, bytes.try_get_u64().ok()?));
                }
                Item::Refusals(counts)
            }
            _ => return None,
        };
        Some(Stored { seq, written, item })
    }
}

fn low_bytes(number: u64) -> [usize; 3] {
    [16, 8, 0].map(|shift| (number >> shift & 0xff) as usize)
}

/// The last millisecond of the year 9999, after which RFC 3339 has no times.
const LAST_MILLIS: u64 = 253_402_300_799_999;

pub(super) fn raise(horizons: &mut Horizons, from: Option<IsdAs>, millis: u64) {
    let horizon = horizons.entry(from).or_default();
    *horizon = millis.max(*horizon);
}

pub(super) fn millis(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_millis().min(LAST_MILLIS.into()) as u64)
}

pub(super) fn time(millis: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(millis.min(LAST_MILLIS))
}
