//! The log's readers, for a fuzzer.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;

use super::disk::Access;
use super::sim::SimDisk;
use super::*;

/// Reads `bytes` as a frame's body and as a record. Then writes them over a part of a small log, at
/// a place that they choose, if the first is 0: it must refuse, or else give every key its own entry.
pub(crate) fn read_as_each_file(bytes: &[u8]) {
    let entry = |number: u8, record: &[u8]| Entry {
        kept_since: None,
        key: Key { from: None, text: vec![number].into() },
        member: IsdAs::default(),
        deadline: UNIX_EPOCH,
        stage: if number == 0 { Stage::Open } else { Stage::Ended },
        record: Bytes::copy_from_slice(record),
    };
    _ = Stored::decode(1, Bytes::copy_from_slice(bytes));
    _ = crate::audit::record_of(1, &entry(0, bytes));

    let [0, file, high, low, damage @ ..] = bytes else { return };
    let (disk, entries) = (SimDisk::new(1), [0, 1, 2, 3].map(|it| entry(it, &[it; 2000])));
    let (log, mut writer) = Log::open(disk.clone(), Setup::seeded(1)).expect("the disk is empty");
    for (entry, minutes) in entries.iter().zip(1..) {
        log.put(entry.clone());
        writer.step(Now { running: Duration::from_secs(60 * minutes), wall: UNIX_EPOCH });
    }
    let names = disk.list().expect("the disk is sound");
    let file = disk.open(&names[usize::from(*file) % names.len()], Access::Write);
    let at = u64::from(u16::from_be_bytes([*high, *low]));
    file.and_then(|file| file.write(at % file.size()?, damage)).expect("the disk is sound");
    if let Ok((log, _)) = Log::open(disk.clone(), Setup::seeded(1)) {
        for entry in entries {
            assert!(
                log.get(&entry.key).map_or(true, |found| found.is_some_and(|it| it.0 == entry))
            );
        }
    }
    if let Ok(mut history) = History::of_folder(disk) {
        while let Ok(Some(_)) = history.read() {}
    }
}
